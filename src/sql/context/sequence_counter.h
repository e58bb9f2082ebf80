#pragma once

// The stored counter of a sequence, and the arithmetic on it.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "sql/catalog/catalog.h"
#include "txn/transaction.h"

namespace quorate {

// The parts of a sequence's definition that determine its values.
struct SequenceParameters {
  std::string counter_key;
  std::int64_t initial_value = 0;
  std::int64_t increment = 0;
  std::int64_t minimum = 0;
  std::int64_t maximum = 0;
  bool is_cyclic = false;
  // Absent if each session chooses the size of its ranges.
  std::optional<std::int64_t> cache_size;

  bool operator==(const SequenceParameters&) const = default;

  // Returns whether the sequence gives left before right.
  [[nodiscard]] bool is_before(std::int64_t left, std::int64_t right) const {
    return increment > 0 ? left < right : left > right;
  }
};

[[nodiscard]] SequenceParameters get_sequence_parameters(const Catalog& catalog,
                                                         const SequenceSchema& sequence);
// Returns nullopt if catalog has no such sequence.
[[nodiscard]] std::optional<SequenceParameters> find_sequence_parameters(const Catalog& catalog,
                                                                         ObjectId sequence_id);

// Returns parameters with bounds that fit each integer column whose default uses sequence.
Result<SequenceParameters> narrow_to_columns(const Catalog& catalog, const SequenceSchema& sequence,
                                             SequenceParameters parameters);

// The value of an entry of kSequenceTree, and so a stored format.
struct SequenceCounter {
  std::int64_t last_value = 0;
  // False if last_value has not been given out.
  bool is_called = false;
  // Each setval increments it.
  std::uint64_t generation = 0;

  // A generation with all these bits says that the values after last_value may be in use. The next
  // increment clears them.
  static constexpr std::uint64_t kUnknownPositionMask = (std::uint64_t{1} << 48U) - 1;

  bool operator==(const SequenceCounter&) const = default;

  void mark_position_unknown() { generation |= kUnknownPositionMask; }
  // For a setval that leaves last_value as it is: an unknown position stays unknown.
  void increment_generation() {
    const bool was_unknown = is_position_unknown();
    ++generation;
    if (was_unknown) mark_position_unknown();
  }
  [[nodiscard]] bool is_position_unknown() const {
    return (generation & kUnknownPositionMask) == kUnknownPositionMask;
  }
};

Result<SequenceCounter> read_counter(Transaction& transaction, const SequenceParameters& parameters,
                                     ReadMode mode = ReadMode::kSnapshot);
Result<void> write_counter(Transaction& transaction, const SequenceParameters& parameters,
                           const SequenceCounter& counter);

// Returns the value after counter. Fails with kSequenceLimitExceeded, or with
// kObjectNotInPrerequisiteState if its position is unknown.
Result<std::int64_t> get_next_value(const SequenceParameters& parameters,
                                    const SequenceCounter& counter, std::string_view sequence_name);

// Moves counter to the end of a range that starts at first_value. Returns the number of its values,
// which is less than max_count if the sequence ends before.
std::int64_t advance_counter(const SequenceParameters& parameters, std::int64_t first_value,
                             std::int64_t max_count, SequenceCounter& counter);

}  // namespace quorate
