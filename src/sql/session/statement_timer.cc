#include "sql/session/statement_timer.h"

#include <utility>

namespace quorate {

StatementTimer::StatementTimer(EventLoop& loop, std::function<void()> on_expiry)
    : state_(std::make_shared<State>(State{.loop = loop, .on_expiry = std::move(on_expiry)})) {}

void StatementTimer::start(Duration timeout) {
  if (timeout == Duration::zero()) {
    stop();
    return;
  }
  is_started_ = true;
  state_->deadline = state_->loop.get_time() + timeout;
  if (!state_->wake_time || state_->deadline < state_->wake_time) schedule_task(state_);
}

void StatementTimer::schedule_task(const std::shared_ptr<State>& state) {
  const MonotonicTime wake_time = state->wake_time.emplace(*state->deadline);
  state->loop.schedule(wake_time - state->loop.get_time(),
                       [weak_state = std::weak_ptr(state), wake_time] {
                         const std::shared_ptr<State> current = weak_state.lock();
                         if (!current || current->wake_time != wake_time) return;
                         current->wake_time.reset();
                         if (current->deadline > wake_time) {
                           schedule_task(current);
                         } else if (std::exchange(current->deadline, std::nullopt)) {
                           current->on_expiry();
                         }
                       });
}

}  // namespace quorate
