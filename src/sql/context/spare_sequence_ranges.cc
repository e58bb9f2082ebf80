#include "sql/context/spare_sequence_ranges.h"

namespace quorate {

bool SpareSequenceRanges::record_collision(const SequenceParameters& parameters,
                                           MonotonicTime now) {
  const MutexLock lock(mutex_);
  absl::erase_if(entries_, [&](const auto& item) { return item.second.expiry_time <= now; });
  Entry& entry = entries_[parameters.counter_key];
  ++entry.collision_count;
  if (entry.collision_count == 1 || entry.collision_count == kMinCollisionCount)
    entry.expiry_time = now + kLifetime;
  return entry.collision_count == kMinCollisionCount;
}

void SpareSequenceRanges::add_ranges(const SequenceParameters& parameters, Start start) {
  const MutexLock lock(mutex_);
  const auto item = entries_.find(parameters.counter_key);
  if (item == entries_.end()) return;
  item->second.parameters = parameters;
  item->second.next = start;
  item->second.range_count = kRangeCount;
}

std::optional<SpareSequenceRanges::Start> SpareSequenceRanges::take_range(
    const SequenceParameters& parameters, const std::optional<SequenceCounter>& previous_counter,
    MonotonicTime now) {
  const MutexLock lock(mutex_);
  const auto item = entries_.find(parameters.counter_key);
  if (item == entries_.end()) return std::nullopt;
  Entry& entry = item->second;
  const Start start = entry.next;
  if (entry.range_count == 0 || entry.expiry_time <= now || entry.parameters != parameters ||
      (previous_counter &&
       !parameters.is_before(previous_counter->last_value, start.first_value))) {
    return std::nullopt;
  }
  entry.next.first_value += kRangeSize * parameters.increment;
  if (--entry.range_count == 0) entries_.erase(item);
  return start;
}

}  // namespace quorate
