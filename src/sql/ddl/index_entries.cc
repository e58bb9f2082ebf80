#include "sql/ddl/index_entries.h"

#include "btree/update.h"
#include "sql/catalog/object_names.h"
#include "sql/table/incomplete_index.h"
#include "sql/table/index_key.h"
#include "sql/table/index_shards.h"
#include "txn/sharded_trees.h"

namespace quorate {
namespace {

constexpr std::size_t kAppendedBatchBytes = std::size_t{8} << 10U;

}  // namespace

Result<void> report_duplicate(StatementContext& context, const TableSchema& table,
                              const IndexSchema& index, std::span<const Value> row) {
  const std::string key = TRY(IndexEncoder(table, index).describe_key(context, row));
  return Failure(Error({.code = ErrorCode::kUniqueViolation,
                        .message = fmt::format(R"(could not create unique index "{}")", index.name),
                        .detail = fmt::format("Key {} is duplicated.", key),
                        .table_name = format_qualified_name(*context.catalog, &table),
                        .constraint_name = index.name}));
}

Result<void> report_duplicate_entry(StatementContext& context, const TableSchema& table,
                                    const IndexSchema& index, StoredRow entry) {
  EntryScan scan(context, table, index, ReadMode::kSnapshot,
                 {.begin = std::string(TRY(get_row_key(table, index, entry)))});
  TRY(scan.advance());
  return report_duplicate(context, table, index, scan.get_row());
}

bool EntryAppender::is_last_key(std::string_view key) const {
  return !keys_.empty() && keys_.back().substr(key_prefix_.size()) == key;
}

Result<void> EntryAppender::add_entry(StoredRow entry) {
  const std::size_t key_bytes = key_prefix_.size() + entry.key.size();
  const std::size_t entry_bytes = key_bytes + entry.value.size();
  if (used_bytes_ + entry_bytes > bytes_.size()) {
    TRY(flush_entries());
    bytes_.resize(std::max(kAppendedBatchBytes, entry_bytes));
  }
  char* const key = bytes_.data() + std::exchange(used_bytes_, used_bytes_ + entry_bytes);
  std::ranges::copy(key_prefix_, key);
  std::ranges::copy(entry.key, key + key_prefix_.size());
  std::ranges::copy(entry.value, key + key_bytes);
  keys_.emplace_back(key, key_bytes);
  values_.emplace_back(key + key_bytes, entry.value.size());
  return check_entry_size(keys_.back(), entry.value);
}

Result<void> EntryAppender::flush_entries() {
  if (!keys_.empty()) TRY(transaction_.append_entries(tree_, keys_, values_));
  used_bytes_ = 0;
  keys_.clear();
  values_.clear();
  return {};
}

Result<void> visit_sorted_entries(StatementContext& context, const TableSchema& table,
                                  const IndexSchema& index, RecordSorter& entries,
                                  absl::FunctionRef<Result<void>(StoredRow)> visit) {
  TRY(entries.sort_records(*context.transaction));
  std::string previous_key;
  std::string previous_value;
  while (TRY(entries.advance())) {
    const auto [key, value] = entries.get_record();
    if (key == previous_key) {
      // The error depends on both rows, so both reads have to be confirmed (W15).
      TRY(context.transaction->get(table.get_clustered_index().tree,
                                   TRY(get_row_key(table, index, {previous_key, previous_value})),
                                   ReadMode::kSnapshot));
      return report_duplicate_entry(context, table, index, {key, value});
    }
    if (index.is_unique()) {
      previous_key = key;
      previous_value = value;
    }
    TRY(visit({key, value}));
    TRY(context.transaction->check_for_interrupt());
  }
  return {};
}

std::string get_entry_prefix(const IndexSchema& index, std::uint8_t shard) {
  return index.is_sharded ? make_shard_key(shard, "") : "";
}

Result<void> EntryRepairer::repair_row(std::string_view row_key,
                                       std::optional<std::string_view> loaded_key,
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

// A concurrent delete finds no entry to erase, so only the row's leaf can make the two conflict.
Result<void> EntryRepairer::lock_row(std::string_view row_key) {
  ++repair_count_;
  TRY(context_.transaction->get(table_.get_clustered_index().tree, row_key, ReadMode::kExclusive));
  return {};
}

}  // namespace quorate
