#include "sql/context/spare_sequence_ranges.h"

namespace quorate {

// Once the other writers have spare ranges, the reservations of the last one no longer collide. So
// those after a collision count too.
bool SpareSequenceRanges::record_reservation(const SequenceParameters& parameters,
                                             bool has_collided, MonotonicTime now) {
  const MutexLock lock(mutex_);
  absl::erase_if(entries_, [&](const auto& item) { return item.second.expiry_time <= now; });
  if (!has_collided && !entries_.contains(parameters.counter_key)) return false;
  Entry& entry = entries_[parameters.counter_key];
  if (entry.cost >= kMinCost) return false;
  if (entry.cost == 0) entry.expiry_time = now + kLifetime;
  entry.cost += has_collided ? kMinCost / kMinCollisionCount : 1;
  if (entry.cost < kMinCost) return false;
  entry.expiry_time = now + kLifetime;
  return true;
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
  entry.expiry_time = now + kLifetime;
  entry.next.first_value += kRangeSize * parameters.increment;
  if (--entry.range_count == 0) entries_.erase(item);
  return start;
}

}  // namespace quorate
