#include "sql/ddl/index_build.h"

#include "sql/catalog/object_names.h"
#include "sql/ddl/table_scan.h"
#include "sql/spill/record_sorter.h"
#include "sql/table/incomplete_index.h"
#include "sql/table/index_encoder.h"
#include "sql/table/index_key.h"
#include "sql/table/index_shards.h"

namespace quorate {
namespace {

// A repair conflicts with writes to its rows and index leaves, so steps start small and grow only
// while none conflicts.
constexpr std::size_t kMinRepairsPerStep = 32;
constexpr std::size_t kMaxRepairsPerStep = 4096;

// Reads the rows of a table in key order, with their entries in one index.
class EntryScan {
 public:
  EntryScan(StatementContext& context, const TableSchema& table, const IndexSchema& index,
            ReadMode mode, std::string first_row_key = {})
      : context_(context),
        decoder_(table, make_column_mask(table, index.get_column_indexes())),
        encoder_(table, index),
        cursor_(context.transaction->scan(table.get_clustered_index().tree,
                                          {.begin = std::move(first_row_key)},
                                          ScanDirection::kForward, mode)),
        row_(table.columns.size()) {}

  Result<bool> advance() {
    if (!TRY(cursor_->advance())) return false;
    TRY(decoder_.decode_row(context_, {get_row_key(), cursor_->get_value()}, row_));
    value_ = TRY(encoder_.encode_entry(context_, row_, get_row_key(), key_));
    return true;
  }

  [[nodiscard]] std::string_view get_row_key() const { return cursor_->get_key(); }
  [[nodiscard]] std::span<const Value> get_row() const { return row_; }

  // Returns nullopt for a row that a partial index excludes.
  [[nodiscard]] std::optional<StoredRow> get_entry() const {
    if (!value_) return std::nullopt;
    return StoredRow{key_, *value_};
  }

 private:
  StatementContext& context_;
  RowDecoder decoder_;
  IndexEncoder encoder_;
  std::unique_ptr<Cursor> cursor_;
  std::vector<Value> row_;
  std::string key_;
  std::optional<std::string_view> value_;
};

Result<void> report_duplicate_entry(StatementContext& context, const TableSchema& table,
                                    const IndexSchema& index, StoredRow entry) {
  EntryScan scan(context, table, index, ReadMode::kSnapshot,
                 std::string(TRY(get_row_key(table, index, entry))));
  TRY(scan.advance());
  return report_duplicate(context, table, index, scan.get_row());
}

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
  TRY(sorter.sort_records(transaction));
  while (TRY(sorter.advance())) {
    const auto [key, value] = sorter.get_record();
    if (TRY(insert_index_entry(context, index, key, value))) continue;
    return report_duplicate_entry(context, table, index, {key, value});
  }
  return {};
}

// Corrects the entries of single rows in an index that every writer maintains.
class EntryRepairer {
 public:
  EntryRepairer(StatementContext& context, const TableSchema& table, const IndexSchema& index)
      : context_(context), table_(table), index_(index) {}

  // loaded_key is that of the entry that was loaded for the row, and entry is its current one.
  Result<void> repair_row(std::string_view row_key, std::optional<std::string_view> loaded_key,
                          std::optional<StoredRow> entry) {
    if (entry && loaded_key == entry->key) return {};
    if (loaded_key && TRY(has_index_entry(context_, table_, index_, *loaded_key, row_key))) {
      TRY(lock_row(row_key));
      TRY(erase_index_entry(context_, index_, *loaded_key));
    }
    if (!entry || TRY(has_index_entry(context_, table_, index_, entry->key, row_key))) return {};
    TRY(lock_row(row_key));
    if (TRY(replace_index_entry(context_, table_, index_, *entry))) return {};
    return report_duplicate_entry(context_, table_, index_, *entry);
  }

  [[nodiscard]] std::size_t get_repair_count() const { return repair_count_; }

 private:
  // A concurrent delete finds no entry to erase, so only the row's leaf can make the two conflict.
  Result<void> lock_row(std::string_view row_key) {
    ++repair_count_;
    TRY(context_.transaction->get(table_.get_clustered_index().tree, row_key,
                                  ReadMode::kExclusive));
    return {};
  }

  StatementContext& context_;
  const TableSchema& table_;
  const IndexSchema& index_;
  std::size_t repair_count_ = 0;
};

}  // namespace

Result<void> fill_index(StatementContext& context, const TableSchema& table,
                        const IndexSchema& index, ReadMode mode) {
  const MemoryLimits limits = context.get_memory_limits(MemoryUse::kSchemaChange);
  MemoryAccount memory(limits);
  return load_index(context, table, index, mode, memory, nullptr);
}

Result<void> report_duplicate(StatementContext& context, const TableSchema& table,
                              const IndexSchema& index, std::span<const Value> row) {
  const std::string key = TRY(IndexEncoder(table, index).describe_key(context, row));
  return Failure(Error({.code = ErrorCode::kUniqueViolation,
                        .message = fmt::format(R"(could not create unique index "{}")", index.name),
                        .detail = fmt::format("Key {} is duplicated.", key),
                        .table_name = format_qualified_name(*context.catalog, &table),
                        .constraint_name = index.name}));
}

Result<void> OnlineIndexBuild::load_entries(const TableSchema& table, const IndexSchema& index) {
  loaded_entries_.clear();
  if (index.is_maintained) return {};
  loaded_tree_ = index.tree;
  return load_index(context_, table, index, ReadMode::kSnapshot, memory_, &loaded_entries_);
}

Result<void> OnlineIndexBuild::repair_entries(absl::FunctionRef<Result<void>(Step)> commit_step) {
  std::size_t max_repair_count = kMinRepairsPerStep;
  for (std::optional position = Position(); position;) {
    std::optional<Position> next_position;
    std::size_t execution_count = 0;
    TRY(commit_step([&](const TableSchema& table, const IndexSchema& index) -> Result<void> {
      if (++execution_count > 1) max_repair_count = kMinRepairsPerStep;
      next_position = TRY(repair_range(table, index, *position, max_repair_count));
      return {};
    }));
    if (execution_count == 1) max_repair_count = std::min(2 * max_repair_count, kMaxRepairsPerStep);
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
  EntryScan scan(context_, table, index, ReadMode::kSnapshot, std::move(position.first_row_key));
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
