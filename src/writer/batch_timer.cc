#include "writer/batch_timer.h"

#include <algorithm>

namespace quorate {
namespace {

constexpr int kBatchesPerRoundTrip = 4;
constexpr Duration kMaxInterval = std::chrono::milliseconds(4);
// A shorter wait saves less than its timer costs.
constexpr Duration kMinWait = std::chrono::microseconds(100);

}  // namespace

void BatchTimer::set_round_trip(Duration round_trip) {
  interval_ = std::min(round_trip / kBatchesPerRoundTrip, kMaxInterval);
}

void BatchTimer::defer_task(Task task) {
  tasks_.push_back(std::move(task));
  if (tasks_.size() == 1) loop_.defer_until_idle([this] { close_batch_when_due(); });
}

void BatchTimer::close_batch_when_due() {
  const Duration wait = last_close_time_ + interval_ - loop_.get_time();
  if (wait < kMinWait) {
    close_batch();
  } else {
    loop_.schedule(wait, [this] { close_batch(); });
  }
}

void BatchTimer::close_batch() {
  last_close_time_ = loop_.get_time();
  for (Task& task : std::exchange(tasks_, {})) {
    task();
  }
}

void BatchedCall::request(bool is_urgent) {
  if (is_urgent) {
    urgent_call_.request();
  } else if (!std::exchange(is_in_batch_, true)) {
    timer_.defer_task([this] {
      is_in_batch_ = false;
      function_();
    });
  }
}

}  // namespace quorate
