#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <string>

#include "base/mutex.h"
#include "runtime/event_loop.h"
#include "sql/context/sequence_counter.h"

namespace quorate {

// Adjacent ranges of a sequence, which one session has reserved for the column defaults of its
// writer's other sessions. Those then need no commit, and their first keys go to the same index
// leaves instead of the last one, which all writers share. Thread-safe.
// See journal/decisions/new-connections.md.
class SpareSequenceRanges {
 public:
  static constexpr std::int64_t kRangeSize = 8192;
  static constexpr std::int64_t kRangeCount = 256;
  // The reservations of the writer must reach this cost within kLifetime of a collision. One
  // without a collision costs 1, and kMinCollisionCount collisions suffice.
  static constexpr int kMinCost = 16;
  static constexpr int kMinCollisionCount = 4;
  // If no session takes a range for this long, the remaining ranges are lost, and new sessions
  // continue after all reserved values.
  static constexpr Duration kLifetime = std::chrono::seconds(1);

  // The start of one or more ranges.
  struct Start {
    std::int64_t first_value = 0;
    // SequenceCounter::generation and the schema version, as of the reservation.
    std::uint64_t generation = 0;
    std::uint64_t schema_version = 0;
  };

  // Call when a reservation starts, and again with has_collided when it first loses to another one.
  // If this returns true, the caller should reserve kRangeCount ranges and call add_ranges.
  [[nodiscard]] bool record_reservation(const SequenceParameters& parameters, bool has_collided,
                                        MonotonicTime now);

  // Requires that the reservation has committed.
  void add_ranges(const SequenceParameters& parameters, Start start);

  // Returns no range that starts at or before previous_counter, the end of the session's last one.
  [[nodiscard]] std::optional<Start> take_range(
      const SequenceParameters& parameters, const std::optional<SequenceCounter>& previous_counter,
      MonotonicTime now);

 private:
  // Erased when its last range is taken.
  struct Entry {
    MonotonicTime expiry_time;
    int cost = 0;
    SequenceParameters parameters;
    Start next;
    std::int64_t range_count = 0;
  };

  Mutex mutex_;
  // By SequenceParameters::counter_key.
  absl::flat_hash_map<std::string, Entry> entries_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace quorate
