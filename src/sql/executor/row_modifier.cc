#include "sql/executor/row_modifier.h"

#include <algorithm>

#include "sql/catalog/default_format_scope.h"
#include "sql/evaluator/evaluator.h"
#include "sql/table/change_recorder.h"
#include "sql/table/constraint_violation.h"
#include "sql/table/referenced_keys.h"
#include "sql/table/row_format.h"
#include "sql/table/row_turn_requests.h"

namespace quorate::executor {
namespace {

using Kind = plan::Modify::Kind;

TableTriggers make_triggers(const plan::Modify& modify, Kind kind) {
  TableTriggers triggers =
      kind == Kind::kUpdate
          ? TableTriggers(*modify.table, TriggerEvent::kUpdate, modify.updated_columns)
          : TableTriggers(*modify.table,
                          kind == Kind::kInsert ? TriggerEvent::kInsert : TriggerEvent::kDelete);
  if (modify.is_routed) triggers.omit_transition_rows();
  return triggers;
}

// As in PostgreSQL, the error depends on whether the partition has inherited a BEFORE trigger.
Failure make_rerouting_error(StatementContext& context, const TableSchema& table,
                             PartitionConstraint& constraint, Row row) {
  if (std::ranges::none_of(table.triggers, [](const TriggerSchema& trigger) {
        return trigger.inherited_id != 0 && trigger.is_before && trigger.is_enabled &&
               trigger.has_event(TriggerEvent::kInsert);
      })) {
    return Failure(constraint.check_row(context, row).error());
  }
  return make_error(ErrorCode::kFeatureNotSupported,
                    R"(a BEFORE INSERT trigger cannot move a row out of partition "{}")",
                    table.name);
}

bool is_key_column(const TableSchema& table, std::size_t column_index) {
  return std::ranges::count(table.get_clustered_index().columns, column_index,
                            &IndexColumn::column_index) > 0;
}

}  // namespace

RowModifier::RowModifier(Frame& frame, WriteQueue& queue, const plan::Modify& modify, Kind kind,
                         const plan::NewRow& new_row)
    : frame_(frame),
      queue_(queue),
      modify_(modify),
      kind_(kind),
      new_row_(new_row),
      triggers_(make_triggers(modify, kind)),
      partition_constraint_(*frame.context->catalog, *modify.table) {
  const TableSchema& table = *modify.table;
  if (kind != Kind::kDelete)
    row_ = std::span(frame.slots).subspan(new_row.first_slot, table.columns.size());
  const auto is_generated = [&](const plan::Assignment& assignment) {
    const std::size_t index = assignment.slot - new_row.first_slot;
    return index < table.columns.size() && table.columns[index].is_generated();
  };
  generated_index_ =
      std::ranges::find_if(new_row.assignments, is_generated) - new_row.assignments.begin();
  if (kind != Kind::kInsert && !triggers_.is_empty())
    decoder_.emplace(table, ColumnMask(table.columns.size(), true));
}

Result<bool> RowModifier::prepare_row(StoredRow old_row) {
  // A new row that fails a check may pass it after the wait.
  if (kind_ != Kind::kInsert) {
    request_row_turn(*frame_.context, *modify_.table, modify_.table->get_clustered_index(),
                     old_row.key, RowMode::kNoKeyUpdate);
  }
  const std::span<const plan::Assignment> assignments = new_row_.assignments;
  is_row_moving_ = false;
  TRY(evaluate_assignments(frame_, assignments.first(generated_index_)));
  if (triggers_.has_row_triggers(/*is_before=*/true) && !TRY(fire_before_triggers(old_row)))
    return false;
  if (generated_index_ < assignments.size()) {
    const DefaultFormatScope default_formats(*frame_.context);
    TRY(evaluate_assignments(frame_, assignments.subspan(generated_index_)));
  }
  if (modify_.table->partitioned_table_id == 0 || kind_ == Kind::kDelete) [[likely]] {
    if (!new_row_.checks.empty()) TRY(check_constraints());
    return true;
  }
  if (kind_ == Kind::kUpdate && !TRY(check_updated_partition_key())) return false;
  TRY(check_constraints());
  if (kind_ == Kind::kInsert && !modify_.is_routed)
    TRY(partition_constraint_.check_row(*frame_.context, row_));
  return true;
}

// Returns false if the row is moving.
Result<bool> RowModifier::check_updated_partition_key() {
  if (partition_constraint_.admits_row(row_)) return true;
  if (modify_.on_conflict) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      R"(ON CONFLICT DO UPDATE cannot move a row out of partition "{}")",
                      modify_.table->name);
  }
  if (!modify_.is_routed) TRY(partition_constraint_.check_row(*frame_.context, row_));
  // A publication of updates without deletions would send only the insertion.
  TRY(check_replica_identity(*modify_.table, TriggerEvent::kUpdate));
  is_row_moving_ = true;
  return false;
}

Result<void> RowModifier::check_constraints() {
  TRY(check_not_null(*frame_.context, *modify_.table, row_));
  for (const plan::RowCheck& check : new_row_.checks) {
    if (TRY(evaluate_condition(frame_, check.condition)) != Truth::kFalse) continue;
    return make_check_violation(*frame_.context, *modify_.table, *check.constraint, row_);
  }
  return {};
}

Result<bool> RowModifier::write_row(StoredRow old_row) {
  if (!triggers_.has_row_triggers(/*is_before=*/false))
    return queue_.write_row(kind_, old_row, row_);
  if (kind_ != Kind::kInsert && find_row_change(frame_, *modify_.table, old_row.key)) return false;
  const Value old_values = TRY(decode_old_row(old_row));
  TRY(queue_.write_row(kind_, old_row, row_));
  TRY(triggers_.queue_after_row(*frame_.context, old_values, copy_new_row()));
  return true;
}

Result<bool> RowModifier::fire_before_triggers(StoredRow old_row) {
  const TableSchema& table = *modify_.table;
  if (kind_ != Kind::kInsert && find_row_change(frame_, table, old_row.key)) return false;
  // PostgreSQL chooses this lock from the statement, whatever the triggers then do with the row.
  if (kind_ == Kind::kDelete ||
      (kind_ == Kind::kUpdate && has_referenceable_column(table, modify_.updated_columns))) {
    TRY(lock_row_keys(old_row.key));
  }
  for (const plan::Assignment& assignment :
       std::span(new_row_.assignments).subspan(generated_index_)) {
    frame_.slots[assignment.slot] = Value();
  }
  const Value result =
      TRY(triggers_.fire_before_row(*frame_.context, TRY(decode_old_row(old_row)), copy_new_row()));
  if (result.is_null()) {
    if (kind_ != Kind::kInsert) TRY(lock_row(old_row.key));
    return false;
  }
  for (std::size_t index = 0; index < row_.size(); ++index) {
    const Value& value = result.get_array()[index];
    if (kind_ == Kind::kUpdate && !modify_.updated_columns[index] &&
        !have_same_encoding(table.columns[index].type, row_[index], value)) {
      queue_.add_updated_column(index);
    }
    if (kind_ == Kind::kInsert && is_key_column(table, index) &&
        !have_same_encoding(table.columns[index].type, row_[index], value)) {
      queue_.expect_explicit_keys();
    }
    row_[index] = value;
  }
  if (kind_ == Kind::kInsert && modify_.is_routed && !partition_constraint_.admits_row(row_))
    return make_rerouting_error(*frame_.context, table, partition_constraint_, row_);
  return true;
}

Result<void> RowModifier::lock_row(std::string_view row_key) {
  const TreeId tree = modify_.table->get_clustered_index().tree;
  frame_.context->transaction->record_row_lock(tree, row_key, RowLockKind::kUpdate);
  request_row_turn(*frame_.context, *modify_.table, modify_.table->get_clustered_index(), row_key,
                   RowMode::kNoKeyUpdate);
  TRY(frame_.context->transaction->get(tree, row_key, ReadMode::kExclusive));
  return {};
}

// Locks the row as FOR UPDATE does.
Result<void> RowModifier::lock_row_keys(std::string_view row_key) {
  const TableSchema& table = *modify_.table;
  TRY(lock_row(row_key));
  request_row_turn(*frame_.context, table, table.get_clustered_index(), row_key, RowMode::kUpdate);
  return lock_referenced_keys(*frame_.context, table, row_key);
}

Result<Value> RowModifier::decode_old_row(StoredRow old_row) {
  if (!decoder_) return Value();
  // The overflow values of a changed row may be gone.
  TRY(queue_.check_unchanged(old_row));
  std::vector<Value> values(modify_.table->columns.size());
  TRY(decoder_->decode_row(*frame_.context, old_row, values));
  return Value::from_array(std::move(values));
}

Value RowModifier::copy_new_row() const {
  return kind_ == Kind::kDelete ? Value()
                                : Value::from_array(std::vector(row_.begin(), row_.end()));
}

}  // namespace quorate::executor
