#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sql/table/change_recorder.h"
#include "sql/table/constraint_violation.h"
#include "sql/table/index_encoder.h"
#include "sql/table/proposal_writer.h"
#include "sql/table/row_decoder.h"

namespace quorate {

// Changes the rows of one table, maintains its indexes, and enforces NOT NULL, unique and foreign
// key constraints. The caller evaluates defaults and CHECK constraints, and casts each value to
// the exact Type of its column. Keep a writer between executions: it reuses its buffers. Used by
// one fiber at a time.
class TableWriter {
 public:
  // catalog and table must outlive the writer. updated_columns are those that update_row assigns;
  // it may be empty if update_row is never called. For explicit_columns, see plan::Modify.
  TableWriter(const Catalog& catalog, const TableSchema& table,
              const ColumnMask& updated_columns = {}, const ColumnMask& explicit_columns = {});

  // Declares that the statement can also change those columns of other_table, or delete its rows if
  // all are selected. If they are referenced, this writer's rows are checked only at its end.
  void expect_changes(const TableSchema& other_table, const ColumnMask& columns);

  // Declares that a trigger can replace the generated keys of the inserted rows.
  void expect_explicit_keys() { has_generated_key_ = false; }

  Result<void> insert_row(StatementContext& context, std::span<const Value> row);

  // Like insert_row, but ignores foreign keys. Returns the row's key, valid until the next write.
  Result<std::string_view> store_row(StatementContext& context, std::span<const Value> row);

  // Reads only the updated columns of new_row. old_row must be the row's current version in the
  // transaction, so a statement must not change one row twice.
  Result<void> update_row(StatementContext& context, StoredRow old_row,
                          std::span<const Value> new_row);

  // Fails with the kNotNullViolation that update_row would return.
  Result<void> check_updated_columns(StatementContext& context, StoredRow old_row,
                                     std::span<const Value> new_row);

  Result<void> delete_row(StatementContext& context, StoredRow old_row);

  // Returns the row that has the same key as row in index, which must be unique. The result is
  // valid until the next call of this function.
  Result<std::optional<StoredRow>> find_conflicting_row(StatementContext& context,
                                                        const IndexSchema& index,
                                                        std::span<const Value> row);

 private:
  enum class FieldSource : std::uint8_t { kKey, kOldRow, kNewRow };

  // Requires an element of table_->indexes.
  IndexEncoder& get_encoder(const IndexSchema& index) {
    return encoders_[&index - table_->indexes.data()];
  }

  Result<void> encode_updated_row(StatementContext& context, std::string_view old_fields,
                                  std::span<const Value> new_row);
  // These two surround each change. An insert has only the second.
  Result<void> begin_change(StatementContext& context, StoredRow old_row);
  Result<void> finish_change(StatementContext& context, std::string_view old_key,
                             StoredRow new_row);
  Result<void> fit_row(StatementContext& context);
  // is_generated says that a default has produced the key, so that no other row can have it.
  Result<void> insert_encoded_row(StatementContext& context, std::span<const Value> row,
                                  bool is_generated);
  Result<void> add_to_index(StatementContext& context, const IndexSchema& index,
                            std::span<const Value> row);
  Result<void> remove_from_index(StatementContext& context, const IndexSchema& index,
                                 std::string_view row_key);
  Result<void> update_index(StatementContext& context, const IndexSchema& index,
                            std::string_view old_row_key);

  const Catalog* catalog_;
  const TableSchema* table_;
  std::span<const ForeignKeyReference> referencing_keys_;
  std::vector<IndexEncoder> encoders_;
  std::vector<ProposalWriter> proposal_writers_;
  // Null unless the table is published.
  std::unique_ptr<ChangeRecorder> change_recorder_;
  // For each column, where an update takes its field from.
  std::vector<FieldSource> field_sources_;
  std::vector<std::uint16_t> updated_columns_;
  bool has_key_generator_ = false;
  // The inserted rows use that generator.
  bool has_generated_key_ = false;
  bool updates_row_key_ = false;
  // The secondary indexes that an update can change.
  std::vector<const IndexSchema*> updated_indexes_;
  // Whether an update can affect a foreign key, as child or as parent.
  bool updates_foreign_keys_ = false;
  bool can_lose_parent_ = false;
  // Reads the columns of all indexes and foreign keys into old_values_.
  RowDecoder key_decoder_;

  std::vector<Value> old_values_;
  std::vector<Value> new_values_;
  std::string row_key_;
  std::string row_value_;
  std::string old_index_key_;
  std::string index_key_;
  std::string conflicting_key_;
  std::string conflicting_value_;
};

}  // namespace quorate
