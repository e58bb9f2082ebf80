// DISTINCT, INTERSECT and EXCEPT.

#include "sql/executor/operator.h"

namespace quorate::executor {
namespace {

class DistinctOperator final : public Operator {
 public:
  DistinctOperator(OperatorParts parts, const plan::Distinct& distinct)
      : Operator(std::move(parts)),
        columns_(distinct.keys),
        keys_(get_frame().memory, columns_.types) {}

  Result<void> open() override {
    keys_.clear();
    return get_input().open();
  }

  Result<bool> advance() override {
    while (TRY(get_input().advance())) {
      if (TRY(keys_.insert_key(get_frame().load_slots(columns_.slots, key_))).is_new) return true;
    }
    return false;
  }

 private:
  void release_resources() override { keys_.clear(); }

  ColumnList columns_;
  KeyTable keys_;
  std::vector<Value> key_;
};

// Counts the rows of the right input, then cancels each left row against one of them.
class SetOperator final : public Operator {
 public:
  SetOperator(OperatorParts parts, const plan::SetOperation& operation)
      : Operator(std::move(parts)),
        operation_(operation),
        columns_(operation.columns),
        keys_(get_frame().memory, columns_.types) {}

  Result<void> open() override {
    release_resources();
    TRY(get_input(1).open());
    while (TRY(get_input(1).advance())) {
      ++*TRY(insert_row());
    }
    return get_input().open();
  }

  Result<bool> advance() override {
    while (TRY(get_input().advance())) {
      if (TRY(consume_left_row())) return true;
    }
    return false;
  }

 private:
  void release_resources() override {
    keys_.clear();
    clear_and_trim(counts_);
  }

  // Returns the count of the row in the slots.
  Result<std::uint64_t*> insert_row() {
    const KeyTable::Insertion key =
        TRY(keys_.insert_key(get_frame().load_slots(columns_.slots, key_)));
    if (key.is_new) counts_.push_back(0);
    return &counts_[key.index];
  }

  // Returns whether the row in the slots is in the result.
  Result<bool> consume_left_row() {
    // EXCEPT without ALL treats a returned row as if it were in the right input.
    if (!operation_.is_intersect && !operation_.is_all) {
      return std::exchange(*TRY(insert_row()), 1) == 0;
    }
    const std::optional<std::size_t> index =
        keys_.find_key(get_frame().load_slots(columns_.slots, key_));
    const bool is_matched = index && counts_[*index] > 0;
    if (is_matched) counts_[*index] = operation_.is_all ? counts_[*index] - 1 : 0;
    return is_matched == operation_.is_intersect;
  }

  const plan::SetOperation& operation_;
  ColumnList columns_;
  KeyTable keys_;
  // For each of keys_, the right rows not yet cancelled.
  std::vector<std::uint64_t> counts_;
  std::vector<Value> key_;
};

}  // namespace

std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::Distinct& distinct) {
  return std::make_unique<DistinctOperator>(std::move(parts), distinct);
}

std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::SetOperation& operation) {
  return std::make_unique<SetOperator>(std::move(parts), operation);
}

}  // namespace quorate::executor
