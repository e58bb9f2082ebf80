#include "sql/ddl/index_build.h"

#include "sql/ddl/index_entries.h"
#include "sql/spill/record_sorter.h"

namespace quorate {
namespace {

// Also appends the row key and the key of each entry to loaded_entries, unless that is null.
Result<void> load_index(StatementContext& context, const TableSchema& table,
                        const IndexSchema& index, ReadMode mode, MemoryAccount& memory,
                        RowStore* loaded_entries) {
  Transaction& transaction = *context.transaction;
  RecordSorter sorter(memory);
  for (EntryScan scan(context, table, index, mode); TRY(scan.advance());) {
    const std::optional<StoredRow> entry = scan.get_entry();
    if (!entry) continue;
    TRY(sorter.add_record(transaction, {entry->key, entry->value}));
    if (loaded_entries == nullptr) continue;
    TRY(loaded_entries->append_row(
        std::array{Value::from_string(scan.get_row_key()), Value::from_string(entry->key)}));
  }
  EntryAppender appender(transaction, index.tree, get_entry_prefix(index, context.writer_slot));
  TRY(visit_sorted_entries(context, table, index, sorter,
                           [&](StoredRow entry) { return appender.add_entry(entry); }));
  return appender.flush_entries();
}

}  // namespace

Result<void> fill_index(StatementContext& context, const TableSchema& table,
                        const IndexSchema& index, ReadMode mode) {
  const MemoryLimits limits = context.get_memory_limits(MemoryUse::kSchemaChange);
  MemoryAccount memory(limits);
  return load_index(context, table, index, mode, memory, nullptr);
}

Result<void> OnlineIndexBuild::load_entries(const TableSchema& table, const IndexSchema& index) {
  loaded_entries_.clear();
  if (index.is_maintained) return {};
  loaded_tree_ = index.tree;
  return load_index(context_, table, index, ReadMode::kSnapshot, memory_, &loaded_entries_);
}

Result<void> OnlineIndexBuild::repair_entries(absl::FunctionRef<Result<void>(Step)> commit_step) {
  RepairLimit limit;
  for (std::optional position = Position(); position;) {
    std::optional<Position> next_position;
    TRY(commit_step([&](const TableSchema& table, const IndexSchema& index) -> Result<void> {
      next_position = TRY(repair_range(table, index, *position, limit.begin_execution()));
      return {};
    }));
    limit.record_commit();
    position = std::move(next_position);
  }
  return {};
}

// Merges the rows with the loaded entries. Either can lack a row key that the other has.
Result<std::optional<OnlineIndexBuild::Position>> OnlineIndexBuild::repair_range(
    const TableSchema& table, const IndexSchema& index, Position position,
    std::size_t max_repair_count) {
  if (index.tree != loaded_tree_) return std::nullopt;
  EntryRepairer repairer(context_, table, index);
  EntryScan scan(context_, table, index, ReadMode::kSnapshot,
                 {.begin = std::move(position.first_row_key)});
  std::size_t loaded_index = position.loaded_entry_index;
  bool has_row = TRY(scan.advance());
  for (std::size_t row_count = 0; has_row || loaded_index < loaded_entries_.get_row_count();
       ++row_count) {
    std::span<const Value> loaded;
    if (loaded_index < loaded_entries_.get_row_count()) {
      loaded = TRY(loaded_entries_.read_row(loaded_index));
    }
    // Negative if the next row key is only in the table, and positive if it was only loaded.
    int order = has_row ? -1 : 1;
    if (has_row && !loaded.empty()) order = scan.get_row_key().compare(loaded[0].get_string());
    const std::string_view row_key = order <= 0 ? scan.get_row_key() : loaded[0].get_string();
    if (row_count == context_.rows_per_scan_step ||
        repairer.get_repair_count() >= max_repair_count) {
      return Position{std::string(row_key), loaded_index};
    }
    TRY(repairer.repair_row(row_key,
                            order >= 0 ? std::optional(loaded[1].get_string()) : std::nullopt,
                            order <= 0 ? scan.get_entry() : std::nullopt));
    if (order >= 0) ++loaded_index;
    if (order <= 0) has_row = TRY(scan.advance());
  }
  return std::nullopt;
}

}  // namespace quorate
