#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sql/catalog/statement_context.h"
#include "sql/spill/row_store.h"
#include "sql/table/index_encoder.h"
#include "sql/table/row_decoder.h"

namespace quorate {

// The rows of one table that have changed since a statement began, as they were then. The keys are
// in memory, and the rows beyond work_mem in a temporary file.
class ChangedRows {
 public:
  // Maps the key of an entry in an index to an argument of read_old_row.
  using EntryMap = absl::btree_map<std::string, std::size_t>;
  // The first and last keys of disjoint index ranges whose entries all belong to changed rows.
  using RunMap = absl::btree_map<std::string, std::string>;

  // With defers_new_keys, the keys of inserted rows can spill until index_new_keys is called.
  ChangedRows(const TableSchema& table, MemoryAccount& memory, bool defers_new_keys);

  // Both keep only the first change of a row. The first must precede that change.
  Result<void> record_old_row(StatementContext& context, StoredRow row);
  Result<void> record_new_key(std::string_view row_key);
  // Must precede the first has_row if the constructor got defers_new_keys.
  Result<void> index_new_keys();

  [[nodiscard]] bool has_row(std::string_view row_key) const { return row_keys_.contains(row_key); }
  // Grows with every change.
  [[nodiscard]] std::uint64_t get_change_count() const { return change_count_; }
  // Returns the entries that the old rows had in index.
  Result<const EntryMap*> get_old_entries(StatementContext& context, const IndexSchema& index);
  // Adds a range to the RunMap of index, and returns its union with those that overlap it. A
  // changed row stays changed, so every later scan may skip the result.
  Result<const RunMap::value_type*> merge_run(const IndexSchema& index, std::string first_key,
                                              std::string last_key);
  // Returns the columns, the stored key and the stored value. Valid until the next call.
  Result<std::span<const Value>> read_old_row(std::size_t index) {
    return old_rows_.read_row(index);
  }

 private:
  struct IndexEntries {
    IndexEncoder encoder;
    EntryMap entries;
    // The number of old rows that entries covers.
    std::size_t row_count = 0;
  };

  // Returns false if the row has changed before.
  Result<bool> add_row_key(std::string_view row_key);

  const TableSchema& table_;
  MemoryAccount memory_;
  RowDecoder decoder_;
  absl::btree_set<std::string, std::less<>> row_keys_;
  RowStore old_rows_;
  std::optional<RowStore> deferred_keys_;
  std::map<ObjectId, IndexEntries> entries_by_index_;
  std::map<ObjectId, RunMap> runs_by_index_;
  std::uint64_t change_count_ = 0;
};

// Hides from the scans of a statement what its transaction writes while it runs, as command ids do
// in PostgreSQL. Only a plan with nested writes has one. See journal/decisions/plpgsql.md.
class StatementSnapshot {
 public:
  // The statement is context.statement, and scans tables, or with tracks_all_tables any table.
  StatementSnapshot(const StatementContext& context, MemoryAccount& memory,
                    std::span<const ObjectId> table_ids, bool tracks_all_tables)
      : owner_(context.statement),
        memory_(memory),
        table_ids_(table_ids),
        tracks_all_tables_(tracks_all_tables),
        first_write_index_(context.written_rows.get_write_count()) {}

  // Returns the record for a change that context.statement makes, or nullptr if none is needed.
  ChangedRows* find_recorder(const StatementContext& context, const TableSchema& table);
  ChangedRows& get_changed_rows(const TableSchema& table);
  [[nodiscard]] std::span<const ObjectId> get_table_ids() const { return table_ids_; }

  // Returns WrittenRows::get_write_count as of the start of the statement.
  [[nodiscard]] std::size_t get_first_write_index() const { return first_write_index_; }

  // Call if a scan of the statement could meet the statement's own later writes.
  void hide_own_writes() { hides_own_writes_ = true; }
  // Bounds the memory of a bulk load whose routines never read the loaded table. Requires that only
  // a SnapshotReader reads the changes.
  void defer_new_keys() { defers_new_keys_ = true; }

  // The snapshot of the next enclosing statement that has one.
  StatementSnapshot* enclosing = nullptr;

 private:
  const StatementFrame* owner_;
  MemoryAccount& memory_;
  std::span<const ObjectId> table_ids_;
  bool tracks_all_tables_;
  std::size_t first_write_index_;
  bool hides_own_writes_ = false;
  bool defers_new_keys_ = false;
  std::map<ObjectId, ChangedRows> rows_by_table_;
};

}  // namespace quorate
