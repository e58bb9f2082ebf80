#include "sql/table/statement_snapshot.h"

#include <algorithm>
#include <array>

namespace quorate {
namespace {

constexpr std::size_t kKeyOverheadBytes = 48;

}  // namespace

ChangedRows::ChangedRows(const TableSchema& table, MemoryAccount& memory, bool defers_new_keys)
    : table_(table),
      memory_(memory.create_child()),
      decoder_(table, ColumnMask(table.columns.size(), true)),
      old_rows_(memory, table.columns.size() + 2) {
  if (defers_new_keys) deferred_keys_.emplace(memory, 1);
}

Result<bool> ChangedRows::add_row_key(std::string_view row_key) {
  ++change_count_;
  if (!row_keys_.emplace(row_key).second) return false;
  TRY(memory_.add_bytes(kKeyOverheadBytes + row_key.size()));
  return true;
}

Result<void> ChangedRows::record_old_row(StatementContext& context, StoredRow row) {
  TRY(index_new_keys());
  if (!TRY(add_row_key(row.key))) return {};
  std::vector<Value> values(table_.columns.size());
  TRY(decoder_.decode_row(context, row, values));
  values.push_back(Value::from_string(row.key));
  values.push_back(Value::from_string(row.value));
  return old_rows_.append_row(values);
}

Result<void> ChangedRows::record_new_key(std::string_view row_key) {
  if (deferred_keys_) return deferred_keys_->append_row(std::array{Value::from_string(row_key)});
  TRY(add_row_key(row_key));
  return {};
}

Result<void> ChangedRows::index_new_keys() {
  if (!deferred_keys_) return {};
  for (std::size_t index = 0; index < deferred_keys_->get_row_count(); ++index) {
    TRY(add_row_key(TRY(deferred_keys_->read_row(index)).front().get_string()));
  }
  deferred_keys_.reset();
  return {};
}

Result<const ChangedRows::EntryMap*> ChangedRows::get_old_entries(StatementContext& context,
                                                                  const IndexSchema& index) {
  auto& [encoder, entries, row_count] =
      entries_by_index_.try_emplace(index.id, IndexEntries{.encoder = {table_, index}})
          .first->second;
  for (; row_count < old_rows_.get_row_count(); ++row_count) {
    const std::span<const Value> row = TRY(old_rows_.read_row(row_count));
    const std::string_view row_key = row[table_.columns.size()].get_string();
    std::string key(row_key);
    if (!index.is_clustered() &&
        !TRY(encoder.encode_entry(context, row.first(table_.columns.size()), row_key, key)))
      continue;
    TRY(memory_.add_bytes(kKeyOverheadBytes + key.size()));
    entries.emplace(std::move(key), row_count);
  }
  return &entries;
}

Result<const ChangedRows::RunMap::value_type*> ChangedRows::merge_run(const IndexSchema& index,
                                                                      std::string first_key,
                                                                      std::string last_key) {
  RunMap& runs = runs_by_index_[index.id];
  const std::size_t old_run_count = runs.size();
  auto run = runs.lower_bound(first_key);
  if (run != runs.begin() && std::prev(run)->second >= first_key) --run;
  for (; run != runs.end() && run->first <= last_key; run = runs.erase(run)) {
    first_key = std::min(first_key, run->first);
    last_key = std::max(last_key, run->second);
  }
  if (runs.size() == old_run_count)
    TRY(memory_.add_bytes(kKeyOverheadBytes + first_key.size() + last_key.size()));
  return &*runs.emplace(std::move(first_key), std::move(last_key)).first;
}

ChangedRows* StatementSnapshot::find_recorder(const StatementContext& context,
                                              const TableSchema& table) {
  if (context.statement == owner_ && !hides_own_writes_) return nullptr;
  if (!tracks_all_tables_ && std::ranges::count(table_ids_, table.id) == 0) return nullptr;
  return &get_changed_rows(table);
}

ChangedRows& StatementSnapshot::get_changed_rows(const TableSchema& table) {
  return rows_by_table_.try_emplace(table.id, table, memory_, defers_new_keys_).first->second;
}

}  // namespace quorate
