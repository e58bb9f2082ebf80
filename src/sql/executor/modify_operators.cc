#include <algorithm>

#include "sql/catalog/default_format_scope.h"
#include "sql/evaluator/evaluator.h"
#include "sql/executor/operator.h"
#include "sql/executor/write_queue.h"
#include "sql/table/referenced_keys.h"

namespace quorate::executor {
namespace {

using Kind = plan::Modify::Kind;

std::span<Value> get_row_slots(Frame& frame, const TableSchema& table, Slot first_slot) {
  return std::span(frame.slots).subspan(first_slot, table.columns.size());
}

// Evaluates the assignments and CHECK constraints of new_row, and returns its slots.
Result<Row> compute_row(Frame& frame, const TableSchema& table, const plan::NewRow& new_row) {
  // The generated columns come last.
  const auto generated =
      std::ranges::find_if(new_row.assignments, [&](const plan::Assignment& assignment) {
        const std::size_t index = assignment.slot - new_row.first_slot;
        return index < table.columns.size() && table.columns[index].is_generated();
      });
  TRY(evaluate_assignments(frame, {new_row.assignments.begin(), generated}));
  if (generated != new_row.assignments.end()) {
    const DefaultFormatScope default_formats(*frame.context);
    TRY(evaluate_assignments(frame, {generated, new_row.assignments.end()}));
  }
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
      }
      const Row new_row = modify_.kind == Kind::kDelete
                              ? Row()
                              : TRY(compute_row(frame, *modify_.table, modify_.new_row));
      // A join can return a row several times, and computing new_row can run a common table that
      // changes the row. The first change is the only one.
      if (TRY(queue_.write_row(modify_.kind, old_row, new_row))) return true;
    }
    return false;
  }

 private:
  void release_resources() override { queue_.clear(); }

  const plan::Modify& modify_;
  WriteQueue queue_;
};

class UpsertOperator final : public Operator {
 public:
  UpsertOperator(OperatorParts parts, const plan::Modify& modify, const plan::OnConflict& clause)
      : Operator(std::move(parts)),
        modify_(modify),
        table_(*modify.table),
        clause_(clause),
        queue_(get_frame(), modify),
        decoder_(table_, ColumnMask(table_.columns.size(), true)),
        locks_keys_(has_referenceable_column(table_, modify.updated_columns)) {}

  Result<bool> advance() override {
    while (TRY(get_input().advance())) {
      const Row row = TRY(compute_row(get_frame(), table_, modify_.new_row));
      TRY(check_not_null(*get_frame().context, table_, row));
      if (TRY(upsert_row(row))) return true;
    }
    return false;
  }

 private:
  void release_resources() override { queue_.clear(); }

  // Returns whether a row was inserted or updated.
  Result<bool> upsert_row(Row row) {
    for (const IndexSchema* arbiter : clause_.arbiters) {
      if (TRY(queue_.is_key_written(*arbiter, row))) {
        if (!clause_.updated_row) return false;
        return make_error(ErrorCode::kCardinalityViolation,
                          "ON CONFLICT DO UPDATE cannot change one row twice");
      }
      const std::optional<StoredRow> old_row =
          TRY(queue_.get_writer().find_conflicting_row(*get_frame().context, *arbiter, row));
      // A deferred change takes the old key away from its row.
      if (!old_row || find_row_change(get_frame(), table_, old_row->key)) continue;
      if (clause_.updated_row) return update_row(*old_row, *clause_.updated_row);
      // In PostgreSQL, DO NOTHING waits for a transaction that has changed the row.
      get_frame().context->transaction->record_row_lock(table_.get_clustered_index().tree,
                                                        old_row->key, RowLockKind::kShare);
      return false;
    }
    return queue_.write_row(Kind::kInsert, {}, row);
  }

  Result<bool> update_row(StoredRow old_row, const plan::NewRow& updated_row) {
    Frame& frame = get_frame();
    TRY(decoder_.decode_row(*frame.context, old_row,
                            get_row_slots(frame, table_, clause_.old_first_slot)));
    if (locks_keys_) TRY(lock_referenced_keys(*frame.context, table_, old_row.key));
    if (!TRY(evaluate_conjuncts(frame, clause_.conjuncts))) {
      // As in PostgreSQL, the row is locked all the same.
      frame.context->transaction->record_row_lock(table_.get_clustered_index().tree, old_row.key,
                                                  RowLockKind::kUpdate);
      TRY(frame.context->transaction->get(table_.get_clustered_index().tree, old_row.key,
                                          ReadMode::kExclusive));
      return false;
    }
    const Row row = TRY(compute_row(frame, table_, updated_row));
    if (!TRY(queue_.write_row(Kind::kUpdate, old_row, row))) return false;
    std::ranges::copy(row, get_row_slots(frame, table_, modify_.new_row.first_slot).begin());
    return true;
  }

  const plan::Modify& modify_;
  const TableSchema& table_;
  const plan::OnConflict& clause_;
  WriteQueue queue_;
  RowDecoder decoder_;
  // PostgreSQL chooses the lock by the columns of SET, whether or not their values change.
  bool locks_keys_;
};

}  // namespace

std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::Modify& modify) {
  if (!modify.on_conflict) return std::make_unique<ModifyOperator>(std::move(parts), modify);
  return std::make_unique<UpsertOperator>(std::move(parts), modify, *modify.on_conflict);
}

}  // namespace quorate::executor
