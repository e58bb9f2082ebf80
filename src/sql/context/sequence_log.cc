#include "sql/context/sequence_log.h"

#include <algorithm>

namespace quorate {
namespace {

// Bounds the memory that lets a re-execution repeat values. New values would be as unique.
constexpr std::size_t kMaxRepeatedValues = std::size_t{1} << 20U;

Failure make_divergence_error() {
  Failure failure =
      make_error(ErrorCode::kSerializationFailure,
                 "could not serialize access due to a concurrent update after setval");
  failure.value()->detail =
      "The transaction was executed again, but its calls of setval, or those of nextval before "
      "them, have changed.";
  return failure;
}

}  // namespace

Result<std::optional<std::int64_t>> CounterLog::repeat_value() {
  if (has_pending_assignment() &&
      next_value_index_ == assignments_[next_assignment_index_].preceding_value_count) {
    return make_divergence_error();
  }
  if (next_value_index_ == values_.size()) return std::nullopt;
  return values_[next_value_index_++];
}

void CounterLog::record_value(std::int64_t value, Origin origin) {
  if (values_.size() == kMaxRepeatedValues) return;
  if (values_.size() == count_values_before_assignment()) origin_ = origin;
  values_.push_back(value);
  ++next_value_index_;
}

std::span<const std::int64_t> CounterLog::take_unchecked_values() {
  if (has_pending_assignment() || !std::exchange(has_unchecked_values_, false)) return {};
  return std::span(values_).subspan(next_value_index_);
}

Result<bool> CounterLog::repeat_assignment(SequencePosition position) {
  if (!has_pending_assignment()) return false;
  const Assignment& assignment = assignments_[next_assignment_index_];
  if (assignment.position != position) return make_divergence_error();
  next_value_index_ = assignment.preceding_value_count;
  ++next_assignment_index_;
  return true;
}

void CounterLog::record_assignment(SequencePosition position, std::uint64_t generation) {
  assignment_origin_ = {.generation = generation};
  // The further values of an earlier execution do not follow position.
  discard_pending_values();
  assignments_.push_back({position, next_value_index_});
  ++next_assignment_index_;
}

void CounterLog::rewind_statement() {
  if (!statement_start_index_) return;
  next_value_index_ = *statement_start_index_;
  has_unchecked_values_ = true;
}

void CounterLog::end_statement() {
  if (std::exchange(statement_start_index_, std::nullopt)) discard_pending_values();
}

CounterLog& SequenceLog::get_counter_log(ObjectId sequence_id, std::string_view counter_key) {
  auto entry = std::ranges::lower_bound(entries_, counter_key, {}, &Entry::counter_key);
  if (entry == entries_.end() || entry->counter_key != counter_key) {
    entry = entries_.insert(entry,
                            {.sequence_id = sequence_id, .counter_key = std::string(counter_key)});
  }
  return entry->log;
}

void SequenceLog::rewind() {
  for (Entry& entry : entries_) {
    entry.log.rewind();
  }
}

void SequenceLog::rewind_statement() {
  for (Entry& entry : entries_) {
    entry.log.rewind_statement();
  }
}

void SequenceLog::end_statement() {
  for (Entry& entry : entries_) {
    entry.log.end_statement();
  }
}

Result<void> SequenceLog::check_assignments_are_repeated(const Catalog& catalog) const {
  for (const Entry& entry : entries_) {
    if (!entry.log.has_pending_assignment()) continue;
    // Each execution of CREATE SEQUENCE or RESTART has a counter of its own.
    const auto* sequence = catalog.find_object<SequenceSchema>(entry.sequence_id);
    if (sequence != nullptr && sequence->counter_key == entry.counter_key) {
      return make_divergence_error();
    }
  }
  return {};
}

}  // namespace quorate
