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

void RepairPacer::record_work(Duration duration) {
  if (context_.get_tick_count() >= yield_end_tick_) return;
  PROBE("repair.yielded_to_commits");
  pause_end_time_ = std::max(pause_end_time_, context_.get_time()) +
                    kPauseFactor * std::clamp(duration, Duration::zero(), kMaxWorkDuration);
}

void RepairPacer::record_bytes(std::uint64_t byte_count, MonotonicTime start_time) {
  rate_limit_time_ = std::max(rate_limit_time_, start_time) +
                     Duration(std::chrono::seconds(1)) * byte_count / bytes_per_second_;
}

}  // namespace quorate
