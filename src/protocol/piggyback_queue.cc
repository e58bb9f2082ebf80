#include "protocol/piggyback_queue.h"

#include <algorithm>
#include <utility>

namespace quorate {

void PiggybackQueue::send(NodeId destination, std::string_view packet, Duration max_delay) {
  if (max_delay == Duration::zero()) {
    if (const auto queue = queues_.find(destination); queue != queues_.end()) flush_queue(queue);
    network_.send(destination, packet);
    return;
  }
  Queue& queue = queues_[destination];
  queue.packets.emplace_back(packet);
  queue.deadline = std::min(queue.deadline, loop_.get_time() + max_delay);
  start_timer(queue.deadline);
}

PiggybackQueue::Queues::iterator PiggybackQueue::flush_queue(Queues::iterator queue) {
  for (const std::string& packet : queue->second.packets) {
    network_.send(queue->first, packet);
  }
  return queues_.erase(queue);
}

void PiggybackQueue::flush_due_queues() {
  const MonotonicTime due_time = std::exchange(timer_deadline_, MonotonicTime::max());
  MonotonicTime next_deadline = MonotonicTime::max();
  for (auto queue = queues_.begin(); queue != queues_.end();) {
    if (queue->second.deadline <= due_time) {
      queue = flush_queue(queue);
    } else {
      next_deadline = std::min(next_deadline, (queue++)->second.deadline);
    }
  }
  start_timer(next_deadline);
}

void PiggybackQueue::start_timer(MonotonicTime deadline) {
  if (deadline >= timer_deadline_) return;
  timer_deadline_ = deadline;
  loop_.schedule(std::max(deadline - loop_.get_time(), Duration::zero()), [this, deadline] {
    if (deadline == timer_deadline_) flush_due_queues();
  });
}

}  // namespace quorate
