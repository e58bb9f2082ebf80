#include "sql/table/change_recorder.h"

#include "base/codec.h"
#include "sql/catalog/published_table.h"
#include "sql/table/overflow.h"
#include "sql/table/row_format.h"

namespace quorate {
namespace {

// Sets fields to those of a stored row, with each overflow value in place of its reference.
Result<void> expand_fields(StatementContext& context, const TableSchema& table,
                           std::string_view row_value, std::string& fields) {
  if (row_value.starts_with(kOverflowRowTag)) {
    return expand_fields(context, table,
                         TRY(read_overflow_value(context, table, row_value.substr(1))), fields);
  }
  fields.clear();
  std::string_view uncopied = row_value;
  while (!row_value.empty()) {
    const std::size_t offset = uncopied.size() - row_value.size();
    const Field field = TRY(read_field(row_value));
    if (!field.is_overflow) continue;
    fields.append(std::exchange(uncopied, row_value).substr(0, offset));
    append_field({TRY(read_overflow_value(context, table, field.payload))}, fields);
  }
  fields.append(uncopied);
  return {};
}

Failure make_identity_error(const TableSchema& table, TriggerEvent event) {
  const bool is_update = event == TriggerEvent::kUpdate;
  if (table.replica_identity == ReplicaIdentity::kFull || find_identity_index(table) != nullptr) {
    return make_error(
        ErrorCode::kInvalidColumnReference,
        R"(cannot {} table "{}" because the column list of a publication omits part of )"
        "its replica identity, or a WHERE clause reads another column",
        is_update ? "update" : "delete from", table.name);
  }
  Failure failure = make_error(
      ErrorCode::kObjectNotInPrerequisiteState,
      R"(cannot {} table "{}" because it does not have a replica identity and publishes {})",
      is_update ? "update" : "delete from", table.name, is_update ? "updates" : "deletes");
  failure.value()->hint = "Add a primary key, or run ALTER TABLE with REPLICA IDENTITY.";
  return failure;
}

}  // namespace

Result<void> check_replica_identity(const TableSchema& table, TriggerEvent event) {
  if (!table.refused_events.has_event(event)) return {};
  return make_identity_error(table, event);
}

ChangeRecorder::ChangeRecorder(const TableSchema& table) : table_(&table) {
  const std::vector<std::uint16_t> columns = list_identity_columns(table);
  const bool is_full = table.replica_identity == ReplicaIdentity::kFull;
  needs_old_fields_ = is_full || std::ranges::any_of(columns, [&](std::uint16_t column_index) {
                        return !is_stored_in_key(table, column_index);
                      });
}

Result<void> ChangeRecorder::read_old_row(StatementContext& context, StoredRow old_row) {
  return needs_old_fields_ ? expand_fields(context, *table_, old_row.value, old_fields_)
                           : Result<void>();
}

Result<void> ChangeRecorder::record_change(StatementContext& context, std::string_view old_key,
                                           StoredRow new_row) {
  TableChange change{.event = TriggerEvent::kInsert,
                     .published_table_id = table_->published_table_id};
  if (!old_key.empty())
    change.event = new_row.key.empty() ? TriggerEvent::kDelete : TriggerEvent::kUpdate;
  if (!table_->published_events.has_event(change.event)) return {};
  if (!old_key.empty()) {
    TRY(check_replica_identity(*table_, change.event));
    if (needs_old_fields_ || old_key != new_row.key) change.old_row = {old_key, old_fields_};
  }
  if (!new_row.key.empty()) {
    TRY(expand_fields(context, *table_, new_row.value, new_fields_));
    change.new_row = {new_row.key, new_fields_};
  }
  encoding_.clear();
  encode_to(encoding_, change);
  return context.changes.append_change(*context.transaction, encoding_);
}

}  // namespace quorate
