#include "sql/table/table_writer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "sql/table/foreign_key.h"
#include "sql/table/incomplete_index.h"
#include "sql/table/index_key.h"
#include "sql/table/index_shards.h"
#include "sql/table/overflow.h"
#include "sql/table/referenced_keys.h"
#include "sql/table/row_format.h"
#include "sql/table/row_turn_requests.h"
#include "sql/table/statement_snapshot.h"

namespace quorate {
namespace {

std::span<const IndexSchema> get_secondary_indexes(const TableSchema& table) {
  return std::span(table.indexes).subspan(1);
}

ColumnMask get_key_columns(const TableSchema& table) {
  ColumnMask columns(table.columns.size());
  for (const IndexSchema& index : table.indexes) {
    for (const std::uint16_t column_index : index.get_column_indexes()) {
      columns[column_index] = true;
    }
  }
  for (const ForeignKey& foreign_key : table.foreign_keys) {
    for (const std::uint16_t column_index : foreign_key.column_indexes) {
      columns[column_index] = true;
    }
  }
  return columns;
}

// Returns whether the row key is hidden, or has a column that a sequence or a UUID generator fills.
// explicit_columns, which may be empty, do not count.
bool has_generated_key(const Catalog& catalog, const TableSchema& table,
                       const ColumnMask& explicit_columns) {
  const std::vector<std::uint16_t> columns = table.get_clustered_index().get_column_indexes();
  return columns.empty() || std::ranges::any_of(columns, [&](std::uint16_t column_index) {
           if (!explicit_columns.empty() && explicit_columns[column_index]) return false;
           const std::string_view sql = catalog.get_default_sql(table.columns[column_index]);
           return sql.starts_with("nextval(") || sql.starts_with("gen_random_uuid(");
         });
}

// An ORM fetches the key with nextval, and declares no default. Such keys of different sessions are
// adjacent, so they share a leaf. The result is a guess, which may decide the placement but no
// lock.
bool has_key_from_sequence(const StatementContext& context, const TableSchema& table,
                           std::span<const Value> row) {
  if (!context.has_sequence_values) return false;
  return std::ranges::any_of(table.get_clustered_index().get_column_indexes(),
                             [&](std::uint16_t column_index) {
                               const TypeId type = table.columns[column_index].type.id;
                               return (type == TypeId::kInt4 || type == TypeId::kInt8) &&
                                      context.is_sequence_value(row[column_index].get_integer());
                             });
}

// Among volatile keys, the request also covers the statement's later changes of its new row.
bool needs_generated_key_turn(const RowWaiter* waiter, const IndexSchema& index) {
  return waiter != nullptr &&
         (waiter->has_volatile_keys() || (waiter->has_cyclic_keys() && !index.columns.empty()));
}

// In PostgreSQL, a unique check waits for a transaction that has changed the existing row.
void record_duplicate_key(StatementContext& context, const TableSchema& table,
                          std::string_view row_key) {
  context.transaction->record_row_lock(table.get_clustered_index().tree, row_key,
                                       RowLockKind::kShare);
}

// Likewise, for the row to which the entry of key in a secondary index belongs.
Result<void> request_duplicate_row_turn(StatementContext& context, const TableSchema& table,
                                        const IndexSchema& index, std::string_view key) {
  if (context.row_waiter == nullptr) return {};
  if (const auto row_key = TRY(context.transaction->get(index.tree, key, ReadMode::kSnapshot))) {
    request_row_turn(context, table, table.get_clustered_index(), *row_key, RowMode::kShare,
                     RowRequestKind::kTransient);
  }
  return {};
}

// Consumes one field of an old row, and frees its overflow value.
Result<void> discard_field(StatementContext& context, const TableSchema& table,
                           std::string_view& fields) {
  if (fields.empty()) return {};
  const Field field = TRY(read_field(fields));
  if (!field.is_overflow) return {};
  return erase_overflow_value(context, table, field.payload);
}

Result<void> discard_fields(StatementContext& context, const TableSchema& table,
                            std::string_view fields) {
  while (!fields.empty()) {
    TRY(discard_field(context, table, fields));
  }
  return {};
}

}  // namespace

TableWriter::TableWriter(const Catalog& catalog, const TableSchema& table,
                         const ColumnMask& updated_columns, const ColumnMask& explicit_columns)
    : catalog_(&catalog),
      table_(&table),
      referencing_keys_(catalog.get_referencing_keys(table.id)),
      key_decoder_(table, get_key_columns(table)),
      old_values_(table.columns.size()) {
  const auto is_updated = [&](std::size_t column_index) {
    return !updated_columns.empty() && updated_columns[column_index];
  };
  const auto is_index_updated = [&](const IndexSchema& index) {
    return std::ranges::any_of(index.get_column_indexes(), is_updated);
  };
  for (std::size_t column_index = 0; column_index < table.columns.size(); ++column_index) {
    if (is_updated(column_index)) updated_columns_.push_back(column_index);
    if (is_stored_in_key(table, column_index)) {
      field_sources_.push_back(FieldSource::kKey);
    } else {
      field_sources_.push_back(is_updated(column_index) ? FieldSource::kNewRow
                                                        : FieldSource::kOldRow);
    }
  }
  encoders_.reserve(table.indexes.size());
  for (const IndexSchema& index : table.indexes) {
    encoders_.emplace_back(table, index);
  }
  for (const SchemaProposal& proposal : catalog.get_proposals()) {
    if (const auto* proposed_table = proposal.catalog->find_object<TableSchema>(table.id)) {
      proposal_writers_.emplace_back(proposal, *proposed_table);
    }
  }
  if (table.published_table_id != 0) change_recorder_ = std::make_unique<ChangeRecorder>(table);
  has_key_generator_ = has_generated_key(catalog, table, {});
  has_generated_key_ = has_key_generator_ && has_generated_key(catalog, table, explicit_columns);
  updates_row_key_ = is_index_updated(table.get_clustered_index());
  for (const IndexSchema& index : get_secondary_indexes(table)) {
    if (index.is_maintained && (updates_row_key_ || is_index_updated(index))) {
      updated_indexes_.push_back(&index);
    }
  }
  for (const ForeignKey& foreign_key : table.foreign_keys) {
    updates_foreign_keys_ |=
        foreign_key.admits_orphans() || std::ranges::any_of(foreign_key.column_indexes, is_updated);
  }
}

void TableWriter::expect_changes(const TableSchema& other_table, const ColumnMask& columns) {
  if (table_->foreign_keys.empty()) return;
  // A key of any table counts, because its cascade can reach a parent of this one.
  for (const auto& [child, foreign_key] : catalog_->get_referencing_keys(other_table.id)) {
    for (const IndexColumn& column : get_parent_index(*catalog_, *foreign_key).index->columns) {
      if (columns[column.column_index]) can_lose_parent_ = true;
    }
  }
  updates_foreign_keys_ |= can_lose_parent_;
}

Result<void> TableWriter::insert_row(StatementContext& context, std::span<const Value> row) {
  context.used_trees.record_write(*table_);
  TRY(store_row(context, row));
  TRY(finish_change(context, {}, {row_key_, row_value_}));
  return record_child_write(context, *table_,
                            {.row_key = row_key_, .row = row, .can_lose_parent = can_lose_parent_});
}

Result<std::string_view> TableWriter::store_row(StatementContext& context,
                                                std::span<const Value> row) {
  TRY(check_not_null(context, *table_, row));
  if (const IndexSchema& index = table_->get_clustered_index(); index.columns.empty()) {
    const UniqueId row_id = context.generate_unique_id();
    row_key_.assign(row_id.data(), row_id.size());
  } else {
    encode_key_columns(*table_, index, row, row_key_);
  }
  row_value_.clear();
  std::size_t field_count = 0;
  for (std::size_t column_index = 0; column_index < field_sources_.size(); ++column_index) {
    const ColumnSchema& column = table_->columns[column_index];
    for (; field_count < column.id; ++field_count) {
      append_field({}, row_value_);
    }
    if (field_sources_[column_index] == FieldSource::kKey) continue;
    append_value_field(column.type, row[column_index], row_value_);
    ++field_count;
  }
  TRY(insert_encoded_row(context, row, has_generated_key_));
  for (const IndexSchema& index : get_secondary_indexes(*table_)) {
    TRY(add_to_index(context, index, row));
  }
  return row_key_;
}

Result<void> TableWriter::update_row(StatementContext& context, StoredRow old_row,
                                     std::span<const Value> new_row) {
  TRY(check_updated_columns(context, old_row, new_row));
  TRY(begin_change(context, old_row));
  const bool updates_keys = updates_row_key_ || !updated_indexes_.empty() || updates_foreign_keys_;
  if (updates_keys) {
    TRY(key_decoder_.decode_row(context, old_row, old_values_));
    new_values_ = old_values_;
    for (const std::uint16_t column_index : updated_columns_) {
      new_values_[column_index] = new_row[column_index];
    }
  }
  std::string buffer;
  TRY(encode_updated_row(context, TRY(take_fields(context, *table_, old_row.value, buffer)),
                         new_row));

  const IndexSchema& clustered_index = table_->get_clustered_index();
  if (updates_row_key_) {
    encode_key_columns(*table_, clustered_index, new_values_, row_key_);
  } else {
    row_key_.assign(old_row.key);
  }
  if (updates_row_key_ && row_key_ != old_row.key) {
    request_row_turn(context, *table_, clustered_index, old_row.key, RowMode::kUpdate);
    TRY(context.transaction->erase(clustered_index.tree, old_row.key));
    TRY(insert_encoded_row(context, new_values_, /*is_generated=*/false));
  } else {
    TRY(fit_row(context));
    TRY(context.transaction->put(clustered_index.tree, row_key_, row_value_));
  }
  for (const IndexSchema* index : updated_indexes_) {
    TRY(update_index(context, *index, old_row.key));
  }
  TRY(finish_change(context, old_row.key, {row_key_, row_value_}));
  if (!updates_keys) {
    context.written_rows.add_row(table_->id, row_key_);
    return {};
  }

  if (std::ranges::any_of(table_->indexes, [&](const IndexSchema& index) {
        return locks_other_keys(*table_, index, referencing_keys_, old_values_, new_values_);
      })) {
    TRY(lock_referenced_keys(context, *table_, row_key_));
  }
  context.foreign_key_events.set_updater(this);
  const absl::Cleanup reset_updater = [&] { context.foreign_key_events.set_updater(nullptr); };
  TRY(record_parent_change(context, referencing_keys_, old_values_, new_values_));
  return record_child_write(context, *table_,
                            {old_row.key, old_values_, row_key_, new_values_, can_lose_parent_});
}

Result<void> TableWriter::delete_row(StatementContext& context, StoredRow old_row) {
  request_row_turn(context, *table_, table_->get_clustered_index(), old_row.key, RowMode::kUpdate);
  TRY(begin_change(context, old_row));
  if (table_->indexes.size() > 1 || !referencing_keys_.empty()) {
    TRY(key_decoder_.decode_row(context, old_row, old_values_));
  }
  std::string buffer;
  TRY(discard_fields(context, *table_, TRY(take_fields(context, *table_, old_row.value, buffer))));
  TRY(context.transaction->erase(table_->get_clustered_index().tree, old_row.key));
  for (const IndexSchema& index : get_secondary_indexes(*table_)) {
    TRY(remove_from_index(context, index, old_row.key));
  }
  TRY(record_parent_change(context, referencing_keys_, old_values_, {}));
  return finish_change(context, old_row.key, {});
}

Result<void> TableWriter::begin_change(StatementContext& context, StoredRow old_row) {
  context.used_trees.record_write(*table_);
  context.transaction->record_row_lock(table_->get_clustered_index().tree, old_row.key,
                                       RowLockKind::kUpdate);
  request_row_turn(context, *table_, table_->get_clustered_index(), old_row.key,
                   RowMode::kNoKeyUpdate);
  for (auto* snapshot = context.active_snapshot; snapshot != nullptr;
       snapshot = snapshot->enclosing) {
    if (ChangedRows* rows = snapshot->find_recorder(context, *table_))
      TRY(rows->record_old_row(context, old_row));
  }
  for (ProposalWriter& writer : proposal_writers_) {
    TRY(writer.read_old_row(context, old_row));
  }
  return change_recorder_ ? change_recorder_->read_old_row(context, old_row) : Result<void>();
}

Result<void> TableWriter::finish_change(StatementContext& context, std::string_view old_key,
                                        StoredRow new_row) {
  for (auto* snapshot = context.active_snapshot; snapshot != nullptr;
       snapshot = snapshot->enclosing) {
    ChangedRows* const rows = snapshot->find_recorder(context, *table_);
    if (rows != nullptr && !new_row.key.empty()) TRY(rows->record_new_key(new_row.key));
  }
  for (ProposalWriter& writer : proposal_writers_) {
    TRY(writer.apply_change(context, old_key, new_row));
  }
  return change_recorder_ ? change_recorder_->record_change(context, old_key, new_row)
                          : Result<void>();
}

Result<std::optional<StoredRow>> TableWriter::find_conflicting_row(StatementContext& context,
                                                                   const IndexSchema& index,
                                                                   std::span<const Value> row) {
  const IndexEncoder::KeyKind kind =
      TRY(get_encoder(index).encode_key(context, row, conflicting_key_));
  if (kind != IndexEncoder::KeyKind::kNotNull) return std::nullopt;
  context.used_trees.record_read(*table_, index);
  Transaction& transaction = *context.transaction;
  std::optional<std::string_view> value =
      TRY(transaction.get(index.tree, conflicting_key_, ReadMode::kSnapshot));
  if (value && !index.is_clustered()) {
    const std::string key = std::exchange(conflicting_key_, std::string(*value));
    if (!index.is_readable &&
        !TRY(does_row_have_key(context, *table_, index, conflicting_key_, key)))
      return std::nullopt;
    value = TRY(
        transaction.get(table_->get_clustered_index().tree, conflicting_key_, ReadMode::kSnapshot));
  }
  if (!value) return std::nullopt;
  conflicting_value_.assign(*value);
  return StoredRow{.key = conflicting_key_, .value = conflicting_value_};
}

Result<void> TableWriter::check_updated_columns(StatementContext& context, StoredRow old_row,
                                                std::span<const Value> new_row) {
  const auto violates_not_null = [&](std::uint16_t column_index) {
    return new_row[column_index].is_null() && table_->columns[column_index].is_not_null;
  };
  if (std::ranges::none_of(updated_columns_, violates_not_null)) return {};
  // The error shows the whole row.
  std::vector<Value> row(table_->columns.size());
  TRY(RowDecoder(*table_, ColumnMask(row.size(), true)).decode_row(context, old_row, row));
  for (const std::uint16_t column_index : updated_columns_) {
    row[column_index] = new_row[column_index];
  }
  return check_not_null(context, *table_, row);
}

// Copies the fields that are not updated without decoding them.
Result<void> TableWriter::encode_updated_row(StatementContext& context, std::string_view old_fields,
                                             std::span<const Value> new_row) {
  row_value_.clear();
  std::size_t field_count = 0;
  for (std::size_t column_index = 0; column_index < field_sources_.size(); ++column_index) {
    const ColumnSchema& column = table_->columns[column_index];
    for (; field_count < column.id; ++field_count) {
      TRY(discard_field(context, *table_, old_fields));
      append_field({}, row_value_);
    }
    if (field_sources_[column_index] == FieldSource::kKey) continue;
    if (field_sources_[column_index] == FieldSource::kNewRow) {
      TRY(discard_field(context, *table_, old_fields));
      append_value_field(column.type, new_row[column_index], row_value_);
    } else {
      append_field(old_fields.empty() ? get_initial_field(column) : TRY(read_field(old_fields)),
                   row_value_);
    }
    ++field_count;
  }
  return discard_fields(context, *table_, old_fields);
}

Result<void> TableWriter::fit_row(StatementContext& context) {
  // The transaction rejects a key that is too large, with a more specific error.
  if (row_key_.size() + row_value_.size() <= kMaxEntryBytes || row_key_.size() > kMaxKeyBytes) {
    return {};
  }
  return move_fields_to_overflow(context, *table_, kMaxEntryBytes - row_key_.size(), row_value_);
}

Result<void> TableWriter::insert_encoded_row(StatementContext& context, std::span<const Value> row,
                                             bool is_generated) {
  TRY(fit_row(context));
  const IndexSchema& index = table_->get_clustered_index();
  Transaction& transaction = *context.transaction;
  if (!is_generated || needs_generated_key_turn(context.row_waiter, index)) {
    request_row_turn(context, *table_, index, row_key_, RowMode::kNoKeyUpdate,
                     RowRequestKind::kNewKey);
  }
  if (TRY(has_key_generator_ || has_key_from_sequence(context, *table_, row)
              ? transaction.insert_generated(index.tree, row_key_, row_value_)
              : transaction.insert(index.tree, row_key_, row_value_))) {
    return {};
  }
  record_duplicate_key(context, *table_, row_key_);
  return make_unique_violation(context, *table_, index,
                               TRY(get_encoder(index).describe_key(context, row)));
}

Result<void> TableWriter::add_to_index(StatementContext& context, const IndexSchema& index,
                                       std::span<const Value> row) {
  if (!index.is_maintained) return {};
  const std::optional<std::string_view> value =
      TRY(get_encoder(index).encode_entry(context, row, row_key_, index_key_));
  if (!value) return {};
  const bool is_inserted =
      TRY(index.is_readable ? insert_index_entry(context, index, index_key_, *value)
                            : replace_index_entry(context, *table_, index, {index_key_, *value}));
  // A change of the existing row also locks that row before its entry.
  if (!is_inserted) TRY(request_duplicate_row_turn(context, *table_, index, index_key_));
  // Only the entry of a unique key without NULL has a value.
  if (!value->empty()) {
    request_row_turn(context, *table_, index, index_key_, RowMode::kNoKeyUpdate,
                     RowRequestKind::kNewKey);
  }
  if (is_inserted) return {};
  record_duplicate_key(context, *table_, row_key_);
  return make_unique_violation(context, *table_, index,
                               TRY(get_encoder(index).describe_key(context, row)));
}

Result<void> TableWriter::remove_from_index(StatementContext& context, const IndexSchema& index,
                                            std::string_view row_key) {
  if (!index.is_maintained) return {};
  const std::optional<std::string_view> value =
      TRY(get_encoder(index).encode_entry(context, old_values_, row_key, old_index_key_));
  if (value && index.is_unique()) {
    request_row_turn(context, *table_, index, old_index_key_, RowMode::kUpdate);
  }
  if (!value) return {};
  if (index.is_readable) return delete_index_entry(context, index, old_index_key_);
  // Until a unique index is complete, its entry may belong to a duplicate of this row.
  if (!TRY(has_index_entry(context, *table_, index, old_index_key_, row_key))) {
    return {};
  }
  return erase_index_entry(context, index, old_index_key_);
}

Result<void> TableWriter::update_index(StatementContext& context, const IndexSchema& index,
                                       std::string_view old_row_key) {
  if (old_row_key == row_key_) {
    TRY(get_encoder(index).encode_key(context, old_values_, old_index_key_));
    TRY(get_encoder(index).encode_key(context, new_values_, index_key_));
    if (old_index_key_ == index_key_) return {};
  }
  // PostgreSQL takes this lock for each key that a foreign key could refer to.
  if (index.is_unique() && !index.has_expressions())
    request_row_turn(context, *table_, table_->get_clustered_index(), old_row_key,
                     RowMode::kUpdate);
  TRY(remove_from_index(context, index, old_row_key));
  return add_to_index(context, index, new_values_);
}

}  // namespace quorate
