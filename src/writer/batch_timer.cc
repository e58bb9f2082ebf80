#include "writer/batch_timer.h"

#include <algorithm>

#include "base/probe.h"

namespace quorate {
namespace {

constexpr int kMaxBatchesPerRoundTrip = 4;
constexpr Duration kMaxInterval = std::chrono::milliseconds(4);
// The batch interval of a loaded writer is the round trip, up to this limit.
constexpr Duration kMaxLoadedInterval = std::chrono::milliseconds(2);
constexpr std::chrono::duration<double> kLoadDecayTime = std::chrono::milliseconds(50);
// A shorter wait saves less than its timer costs.
constexpr Duration kMinWait = std::chrono::microseconds(100);

}  // namespace

void BatchTimer::set_round_trip(Duration round_trip) {
  const MonotonicTime now = loop_.get_time();
  recent_attempt_count_ = get_recent_attempt_count(now) + 1;
  last_quorum_time_ = now;
  round_trip_ = round_trip;
  if (!std::exchange(has_accepted_attempt_, true) && !tasks_.empty()) request_check();
}

double BatchTimer::get_recent_attempt_count(MonotonicTime now) const {
  return recent_attempt_count_ * std::max(0.0, 1 - (now - last_quorum_time_) / kLoadDecayTime);
}

bool BatchTimer::is_loaded() const {
  if (!load_conditions_.is_cpu_bound()) return false;
  const double interval_share = std::min(round_trip_, kMaxLoadedInterval) / kLoadDecayTime;
  return get_recent_attempt_count(loop_.get_time()) * interval_share >=
         load_conditions_.min_attempt_count;
}

MonotonicTime BatchTimer::get_close_time() const {
  Duration interval = std::min(round_trip_ / kMaxBatchesPerRoundTrip, kMaxInterval);
  if (is_loaded()) {
    // The arrival of the votes closes the batch if their round trip is within 30% of the mean.
    const int percentage = has_accepted_attempt_ ? 70 : 130;
    interval = std::max(interval, std::min(round_trip_, kMaxLoadedInterval) * percentage / 100);
  }
  return last_close_time_ + interval;
}

void BatchTimer::defer_task(Task task) {
  tasks_.push_back(std::move(task));
  if (tasks_.size() == 1) request_check();
}

void BatchTimer::request_check() {
  if (std::exchange(is_check_requested_, true)) return;
  loop_.defer_until_idle([this] {
    is_check_requested_ = false;
    close_batch_when_due();
  });
}

void BatchTimer::close_batch_when_due() {
  if (tasks_.empty()) return;
  const MonotonicTime close_time = get_close_time();
  const Duration wait = close_time - loop_.get_time();
  if (wait < kMinWait) {
    close_batch();
  } else if (close_time < timer_deadline_) {
    timer_deadline_ = close_time;
    loop_.schedule(wait, [this, close_time] {
      if (timer_deadline_ != close_time) return;
      timer_deadline_ = MonotonicTime::max();
      close_batch_when_due();
    });
  }
}

void BatchTimer::close_batch() {
  if (tasks_.empty()) return;
  PROBE("batch.closed");
  if (is_loaded()) PROBE("batch.closed_under_load");
  last_close_time_ = loop_.get_time();
  has_accepted_attempt_ = false;
  for (Task& task : std::exchange(tasks_, {})) {
    task();
  }
}

void BatchedCall::request(bool is_urgent) {
  if (!std::exchange(is_in_batch_, true)) {
    timer_.defer_task([this] {
      is_in_batch_ = false;
      function_();
    });
  }
  if (is_urgent) timer_.expedite_batch();
}

}  // namespace quorate
