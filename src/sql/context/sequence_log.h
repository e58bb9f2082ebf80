#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "sql/catalog/catalog.h"

namespace quorate {

// The arguments of the setval call that reproduces the state of a sequence.
struct SequencePosition {
  std::int64_t last_value = 0;
  bool is_called = false;

  bool operator==(const SequencePosition&) const = default;
};

// The calls of nextval and setval that one transaction has made on one stored counter. They have
// taken effect outside the transaction, so a re-execution repeats their results without making them
// again: a second setval would give out values twice.
class CounterLog {
 public:
  // The generation of the counter from which a value comes, as of schema_version.
  struct Origin {
    std::uint64_t generation = 0;
    std::uint64_t schema_version = 0;
  };

  // Returns nullopt if this call of nextval is new. Fails with kSerializationFailure if it is new
  // and precedes a setval that has taken effect.
  Result<std::optional<std::int64_t>> repeat_value();
  void record_value(std::int64_t value, Origin origin);

  // Returns the oldest origin of the values after the last setval. Returns nullptr unless
  // repeat_value would give one of them.
  [[nodiscard]] Origin* find_pending_origin() {
    return has_pending_assignment() || next_value_index_ == values_.size() ? nullptr : &origin_;
  }

  // Returns false if this call of setval is new. Fails with kSerializationFailure if it has taken
  // effect with another position.
  Result<bool> repeat_assignment(SequencePosition position);
  // generation is the one that the call has written.
  void record_assignment(SequencePosition position, std::uint64_t generation);
  // Returns the origin of the last setval. Returns nullptr unless it has yet to be repeated.
  [[nodiscard]] Origin* find_pending_assignment_origin() {
    return has_pending_assignment() ? &assignment_origin_ : nullptr;
  }

  [[nodiscard]] bool has_pending_assignment() const {
    return next_assignment_index_ < assignments_.size();
  }

  // Returns whether a call of nextval has preceded the next setval. Requires
  // has_pending_assignment.
  [[nodiscard]] bool has_value_before_pending_assignment() const {
    return assignments_[next_assignment_index_].preceding_value_count > 0;
  }

  // Returns the values that the next calls of repeat_value would give, once in each re-execution.
  // Returns none before the last setval has been repeated.
  std::span<const std::int64_t> take_unchecked_values();
  // Makes the next calls of nextval new ones.
  void discard_pending_values() { values_.resize(next_value_index_); }

  // Makes the calls of nextval since the last setval new ones in the next execution.
  void discard_values_after_assignment() {
    next_value_index_ = count_values_before_assignment();
    discard_pending_values();
  }

  void rewind() {
    next_value_index_ = next_assignment_index_ = 0;
    has_unchecked_values_ = true;
  }

  // Call before each repeat_value of a waiting statement whose next execution must repeat the
  // value, because the following one can be in use.
  void record_statement_start() {
    if (!statement_start_index_) statement_start_index_ = next_value_index_;
  }
  // Starts another execution of that statement, which has not called setval.
  void rewind_statement();
  void end_statement();

 private:
  struct Assignment {
    SequencePosition position;
    std::size_t preceding_value_count = 0;
  };

  [[nodiscard]] std::size_t count_values_before_assignment() const {
    return assignments_.empty() ? 0 : assignments_.back().preceding_value_count;
  }

  std::vector<std::int64_t> values_;
  // That of the first value after the last assignment.
  Origin origin_;
  std::vector<Assignment> assignments_;
  Origin assignment_origin_;
  std::size_t next_value_index_ = 0;
  std::size_t next_assignment_index_ = 0;
  std::optional<std::size_t> statement_start_index_;
  bool has_unchecked_values_ = false;
};

// The CounterLogs of one transaction.
class SequenceLog {
 public:
  // Creates the log on first use. The reference is valid until the next call.
  CounterLog& get_counter_log(ObjectId sequence_id, std::string_view counter_key);

  // Starts another execution.
  void rewind();
  // See those of CounterLog.
  void rewind_statement();
  void end_statement();

  // Fails with kSerializationFailure if the current execution has omitted a setval that an earlier
  // one made on a counter of catalog.
  [[nodiscard]] Result<void> check_assignments_are_repeated(const Catalog& catalog) const;

 private:
  struct Entry {
    ObjectId sequence_id = 0;
    std::string counter_key;
    CounterLog log;
  };

  // Sorted by counter_key.
  std::vector<Entry> entries_;
};

}  // namespace quorate
