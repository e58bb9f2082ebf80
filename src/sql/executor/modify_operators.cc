#include <algorithm>

#include "sql/executor/evaluator.h"
#include "sql/executor/operator.h"
#include "sql/executor/write_queue.h"

namespace quorate::executor {
namespace {

using Kind = plan::Modify::Kind;

std::span<Value> get_row_slots(Frame& frame, const TableSchema& table, Slot first_slot) {
  return std::span(frame.slots).subspan(first_slot, table.columns.size());
}

// Evaluates the assignments and CHECK constraints of new_row, and returns its slots.
Result<Row> compute_row(Frame& frame, const TableSchema& table, const plan::NewRow& new_row) {
  TRY(evaluate_assignments(frame, new_row.assignments));
  const Row row = get_row_slots(frame, table, new_row.first_slot);
  if (new_row.checks.empty()) return row;
  TRY(check_not_null(*frame.context, table, row));
  for (const plan::RowCheck& check : new_row.checks) {
    if (TRY(evaluate_condition(frame, check.condition)) != Truth::kFalse) continue;
    return make_check_violation(*frame.context, table, *check.constraint, row);
  }
  return row;
}

// Everything but ON CONFLICT.
class ModifyOperator final : public Operator {
 public:
  ModifyOperator(OperatorParts parts, const plan::Modify& modify)
      : Operator(std::move(parts)), modify_(modify), queue_(get_frame(), modify) {}

  Result<bool> advance() override {
    Frame& frame = get_frame();
    while (TRY(get_input().advance())) {
      StoredRow old_row;
      if (modify_.kind != Kind::kInsert) {
        old_row = {frame.slots[modify_.key_slot].get_string(),
                   frame.slots[modify_.value_slot].get_string()};
        // A row that a join returns several times is changed by the first of them.
        if (queue_.is_row_changed(old_row.key)) continue;
      }
      const Row new_row = modify_.kind == Kind::kDelete
                              ? Row()
                              : TRY(compute_row(frame, *modify_.table, modify_.new_row));
      TRY(queue_.write_row(modify_.kind, old_row, new_row));
      return true;
    }
    return false;
  }

 private:
  void release_resources() override { queue_.clear(); }

  const plan::Modify& modify_;
  WriteQueue queue_;
};

// A unique index of ON CONFLICT, and the keys that the statement has written to it.
class Arbiter {
 public:
  Arbiter(MemoryAccount& memory, const TableSchema& table, const IndexSchema& index)
      : index_(index), encoder_(table, index), written_keys_(memory, get_key_types(table, index)) {}

  [[nodiscard]] const IndexSchema& get_index() const { return index_; }

  Result<bool> has_written_key(StatementContext& context, Row row) {
    if (written_keys_.get_key_count() == 0) return false;
    return TRY(encoder_.compute_values(context, row, key_)) && written_keys_.find_key(key_);
  }

  Result<void> add_written_key(StatementContext& context, Row row) {
    // A key with a NULL conflicts with none.
    if (TRY(encoder_.compute_values(context, row, key_)) && !has_null(key_)) {
      TRY(written_keys_.insert_key(key_));
    }
    return {};
  }

  void clear() { written_keys_.clear(); }

 private:
  const IndexSchema& index_;
  IndexEncoder encoder_;
  KeyTable written_keys_;
  std::vector<Value> key_;
};

class UpsertOperator final : public Operator {
 public:
  UpsertOperator(OperatorParts parts, const plan::Modify& modify, const plan::OnConflict& clause)
      : Operator(std::move(parts)),
        modify_(modify),
        table_(*modify.table),
        clause_(clause),
        queue_(get_frame(), modify),
        decoder_(table_, ColumnMask(table_.columns.size(), true)) {
    for (const IndexSchema* index : clause.arbiters) {
      arbiters_.push_back(std::make_unique<Arbiter>(get_frame().memory, table_, *index));
    }
  }

  Result<bool> advance() override {
    while (TRY(get_input().advance())) {
      const Row row = TRY(compute_row(get_frame(), table_, modify_.new_row));
      TRY(check_not_null(*get_frame().context, table_, row));
      if (TRY(upsert_row(row))) return true;
    }
    return false;
  }

 private:
  void release_resources() override {
    queue_.clear();
    for (const std::unique_ptr<Arbiter>& arbiter : arbiters_) {
      arbiter->clear();
    }
  }

  // Returns whether a row was inserted or updated.
  Result<bool> upsert_row(Row row) {
    for (const std::unique_ptr<Arbiter>& arbiter : arbiters_) {
      if (TRY(arbiter->has_written_key(*get_frame().context, row))) {
        if (!clause_.updated_row) return false;
        return make_error(ErrorCode::kCardinalityViolation,
                          "ON CONFLICT DO UPDATE cannot change one row twice");
      }
      const std::optional<StoredRow> old_row = TRY(queue_.get_writer().find_conflicting_row(
          *get_frame().context, arbiter->get_index(), row));
      // A deferred change takes the old key away from its row.
      if (!old_row || queue_.is_row_changed(old_row->key)) continue;
      if (!clause_.updated_row) return false;
      return update_row(*old_row, *clause_.updated_row);
    }
    TRY(write_row(Kind::kInsert, {}, row));
    return true;
  }

  Result<bool> update_row(StoredRow old_row, const plan::NewRow& updated_row) {
    Frame& frame = get_frame();
    TRY(decoder_.decode_row(*frame.context, old_row,
                            get_row_slots(frame, table_, clause_.old_first_slot)));
    if (!TRY(evaluate_conjuncts(frame, clause_.conjuncts))) return false;
    const Row row = TRY(compute_row(frame, table_, updated_row));
    TRY(write_row(Kind::kUpdate, old_row, row));
    std::ranges::copy(row, get_row_slots(frame, table_, modify_.new_row.first_slot).begin());
    return true;
  }

  Result<void> write_row(Kind kind, StoredRow old_row, Row new_row) {
    // For DO NOTHING, the table itself shows the keys that were written at once.
    if (clause_.updated_row || modify_.is_deferred) {
      for (const std::unique_ptr<Arbiter>& arbiter : arbiters_) {
        TRY(arbiter->add_written_key(*get_frame().context, new_row));
      }
    }
    return queue_.write_row(kind, old_row, new_row);
  }

  const plan::Modify& modify_;
  const TableSchema& table_;
  const plan::OnConflict& clause_;
  WriteQueue queue_;
  RowDecoder decoder_;
  std::vector<std::unique_ptr<Arbiter>> arbiters_;
};

}  // namespace

std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::Modify& modify) {
  if (!modify.on_conflict) return std::make_unique<ModifyOperator>(std::move(parts), modify);
  return std::make_unique<UpsertOperator>(std::move(parts), modify, *modify.on_conflict);
}

}  // namespace quorate::executor
