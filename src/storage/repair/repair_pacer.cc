#include "storage/repair/repair_pacer.h"

#include <algorithm>

#include "base/probe.h"

namespace quorate {
namespace {

// The pause after a request, divided by the duration of that request.
constexpr int kPauseFactor = 3;
// A longer duration is a stall of the source, which a pause would not relieve.
constexpr Duration kMaxWorkDuration = std::chrono::milliseconds(50);

}  // namespace

void RepairPacer::record_reply(NodeId source, MonotonicTime send_time) {
  extend_pause(source_pause_end_times_[source],
               context_.get_time() - send_time - ranking_.get_round_trip(source));
}

MonotonicTime RepairPacer::get_next_request_time(NodeId source) const {
  const MonotonicTime time = std::max({context_.get_time(), pause_end_time_, rate_limit_time_});
  const auto pause = source_pause_end_times_.find(source);
  return pause == source_pause_end_times_.end() ? time : std::max(time, pause->second);
}

void RepairPacer::extend_pause(MonotonicTime& end_time, Duration work_duration) const {
  if (context_.get_tick_count() >= yield_end_tick_) return;
  PROBE("repair.yielded_to_commits");
  end_time = std::max(end_time, context_.get_time()) +
             kPauseFactor * std::clamp(work_duration, Duration::zero(), kMaxWorkDuration);
}

void RepairPacer::record_bytes(std::uint64_t byte_count, MonotonicTime start_time) {
  rate_limit_time_ = std::max(rate_limit_time_, start_time) +
                     Duration(std::chrono::seconds(1)) * byte_count / bytes_per_second_;
}

}  // namespace quorate
