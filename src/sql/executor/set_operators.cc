// DISTINCT, INTERSECT and EXCEPT. Once the hash table of an operator is full, the rows whose keys
// it lacks are sorted instead, and are processed after all others.

#include "sql/executor/operator.h"
#include "sql/executor/sorter.h"

namespace quorate::executor {
namespace {

// Keeps the order of its input.
class DistinctOperator final : public Operator {
 public:
  DistinctOperator(OperatorParts parts, const plan::Distinct& distinct)
      : Operator(std::move(parts)),
        distinct_(distinct),
        columns_(distinct.keys),
        keys_(get_frame().memory, columns_.types),
        overflow_rows_(get_frame()),
        overflow_results_(get_frame()) {}

  Result<void> open() override {
    release_resources();
    return get_input().open();
  }

  Result<bool> advance() override {
    while (!has_overflowed_) {
      if (!TRY(get_input().advance())) return false;
      if (keys_.is_full()) {
        TRY(sort_remaining_input());
      } else if (TRY(keys_.insert_key(load_key())).is_new) {
        return true;
      }
    }
    if (!TRY(overflow_results_.advance())) return false;
    overflow_results_.store_slots(distinct_.buffered_slots);
    return true;
  }

 private:
  void release_resources() override {
    keys_.clear();
    if (!std::exchange(has_overflowed_, false)) return;
    overflow_rows_.clear();
    overflow_results_.clear();
  }

  Row load_key() { return get_frame().load_slots(columns_.slots, key_); }

  // Starts with the row in the slots.
  Result<void> sort_remaining_input() {
    has_overflowed_ = true;
    std::int64_t position = 0;
    do {
      if (keys_.find_key(load_key())) continue;
      overflow_rows_.add_keys(columns_);
      overflow_rows_.add_values(std::array{Value::from_integer(position++)});
      overflow_rows_.add_slots(distinct_.buffered_slots);
      TRY(overflow_rows_.finish_row());
    } while (TRY(get_input().advance()));
    keys_.clear();
    TRY(overflow_rows_.sort_rows());
    while (TRY(overflow_rows_.advance_to_next_key())) {
      overflow_results_.add_key(TypeId::kInt8, overflow_rows_.load_value());
      overflow_rows_.store_slots(distinct_.buffered_slots);
      overflow_results_.add_slots(distinct_.buffered_slots);
      TRY(overflow_results_.finish_row());
    }
    overflow_rows_.clear();
    return overflow_results_.sort_rows();
  }

  const plan::Distinct& distinct_;
  ColumnList columns_;
  KeyTable keys_;
  std::vector<Value> key_;
  bool has_overflowed_ = false;
  // By key. Each row starts with its position in the input.
  Sorter overflow_rows_;
  // By position.
  Sorter overflow_results_;
};

// Counts the rows of the right input, then cancels each left row against one of them.
class SetOperator final : public Operator {
 public:
  SetOperator(OperatorParts parts, const plan::SetOperation& operation)
      : Operator(std::move(parts)),
        operation_(operation),
        columns_(operation.columns),
        keys_(get_frame().memory, columns_.types),
        overflow_rows_(get_frame()) {}

  Result<void> open() override {
    release_resources();
    TRY(get_input(1).open());
    while (TRY(get_input(1).advance())) {
      if (std::uint64_t* count = TRY(find_count(/*is_left=*/false))) ++*count;
    }
    return get_input().open();
  }

  Result<bool> advance() override {
    while (!is_left_exhausted_ && TRY(get_input().advance())) {
      std::uint64_t* count = TRY(find_count(/*is_left=*/true));
      if (count != nullptr && consume_left_row(*count)) return true;
    }
    if (!std::exchange(is_left_exhausted_, true)) TRY(overflow_rows_.sort_rows());
    return advance_overflow_rows();
  }

 private:
  void release_resources() override {
    keys_.clear();
    clear_and_trim(counts_);
    is_left_exhausted_ = false;
    has_overflowed_ = false;
    overflow_rows_.clear();
    overflow_key_.reset();
  }

  // Returns the count for the row in the slots, or nullptr if the row went to overflow_rows_.
  Result<std::uint64_t*> find_count(bool is_left) {
    const Row key = get_frame().load_slots(columns_.slots, key_);
    if (const std::optional<std::size_t> index = keys_.find_key(key)) return &counts_[*index];
    if (is_left && !has_overflowed_ && !counts_left_rows()) return &(other_count_ = 0);
    has_overflowed_ = has_overflowed_ || keys_.is_full();
    if (!has_overflowed_) {
      TRY(keys_.insert_key(key));
      return &counts_.emplace_back();
    }
    overflow_rows_.add_keys(columns_);
    overflow_rows_.add_values(std::array{Value::from_bool(is_left)});
    if (is_left) overflow_rows_.add_slots(columns_.slots);
    TRY(overflow_rows_.finish_row());
    return nullptr;
  }

  // The right rows of each key come first, because the sort is stable.
  Result<bool> advance_overflow_rows() {
    while (TRY(overflow_rows_.advance())) {
      if (overflow_key_ != overflow_rows_.get_encoded_key()) {
        overflow_key_ = overflow_rows_.get_encoded_key();
        other_count_ = 0;
      }
      const bool is_left = overflow_rows_.load_value().get_bool();
      if (!is_left) {
        ++other_count_;
      } else if (consume_left_row(other_count_)) {
        overflow_rows_.store_slots(columns_.slots);
        return true;
      }
    }
    return false;
  }

  // EXCEPT without ALL treats a returned row as if it were in the right input.
  [[nodiscard]] bool counts_left_rows() const {
    return !operation_.is_intersect && !operation_.is_all;
  }

  // Returns whether a left row is in the result, given the count of its key.
  [[nodiscard]] bool consume_left_row(std::uint64_t& count) const {
    if (counts_left_rows()) return std::exchange(count, 1) == 0;
    const bool is_matched = count > 0;
    if (is_matched) count = operation_.is_all ? count - 1 : 0;
    return is_matched == operation_.is_intersect;
  }

  const plan::SetOperation& operation_;
  ColumnList columns_;
  KeyTable keys_;
  // For each of keys_, the right rows not yet cancelled.
  std::vector<std::uint64_t> counts_;
  // The same for the current key, if it is not in keys_.
  std::uint64_t other_count_ = 0;
  std::vector<Value> key_;
  bool is_left_exhausted_ = false;
  bool has_overflowed_ = false;
  // Each row starts with whether it is a left one.
  Sorter overflow_rows_;
  std::optional<std::string> overflow_key_;
};

}  // namespace

std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::Distinct& distinct) {
  return std::make_unique<DistinctOperator>(std::move(parts), distinct);
}

std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::SetOperation& operation) {
  return std::make_unique<SetOperator>(std::move(parts), operation);
}

}  // namespace quorate::executor
