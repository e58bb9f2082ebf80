#include "sql/table/row_lookahead.h"

#include <algorithm>
#include <numeric>

#include "sql/table/foreign_key.h"
#include "sql/table/index_key.h"
#include "txn/conflict_error.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxBufferedBytes = std::size_t{1} << 20U;
// The leaves of a smaller parent are soon cached.
constexpr double kMinParentLeafCount = 64;

}  // namespace

RowLookahead::RowLookahead(const TableSchema& table)
    : table_(table), column_indexes_(table.columns.size()) {
  std::iota(column_indexes_.begin(), column_indexes_.end(), 0);
}

void RowLookahead::add_index(IndexReference index, std::span<const std::uint16_t> key_columns) {
  SearchedIndex searched{.index = index};
  for (const std::uint16_t column_index : key_columns) {
    const auto column = std::ranges::find(column_indexes_, column_index);
    if (column == column_indexes_.end()) return;
    searched.positions.push_back(column - column_indexes_.begin());
  }
  if (!key_columns.empty()) indexes_.push_back(std::move(searched));
}

void RowLookahead::add_unique_keys() {
  for (const IndexSchema& index : table_.indexes) {
    if (!index.is_unique() || !index.is_readable || index.has_expressions()) continue;
    std::vector<std::uint16_t> key_columns(index.columns.size());
    std::ranges::transform(index.columns, key_columns.begin(), &IndexColumn::column_index);
    add_index({&table_, &index}, key_columns);
  }
}

Result<void> RowLookahead::add_foreign_keys(StatementContext& context) {
  for (const ForeignKey& key : table_.foreign_keys) {
    const IndexReference parent = get_parent_index(*context.catalog, key);
    if (TRY(context.transaction->estimate_leaf_count(parent.index->tree, {})) >=
        kMinParentLeafCount) {
      add_index(parent, key.column_indexes);
    }
  }
  return {};
}

Result<bool> RowLookahead::advance(Transaction& transaction, RowReader read_row) {
  if (++row_index_ < row_count_) return true;
  TRY(read_rows(read_row));
  if (row_count_ == 0) return has_later_rows_;
  for (auto index = indexes_.begin(); row_count_ > 1 && index != indexes_.end();) {
    index = TRY(prefetch_keys(transaction, *index)) ? index + 1 : indexes_.erase(index);
  }
  return true;
}

Result<void> RowLookahead::read_rows(RowReader read_row) {
  for (std::vector<Value>& row : std::span(rows_).first(row_count_ > 1 ? row_count_ : 0)) {
    row.clear();
  }
  row_index_ = row_count_ = 0;
  for (std::size_t byte_count = 0; has_later_rows_.value_or(false) && row_count_ < kMaxRowCount &&
                                   byte_count < kMaxBufferedBytes;) {
    std::vector<Value>& row = row_count_ < rows_.size() ? rows_[row_count_] : rows_.emplace_back();
    has_later_rows_ = read_row(row_count_, row);
    if (!has_later_rows_ && !is_data_error(has_later_rows_.error()->code))
      return Failure(has_later_rows_.error());
    if (has_later_rows_.value_or(false)) ++row_count_;
    if (indexes_.empty()) break;
    byte_count += get_memory_size(row);
  }
  return {};
}

Result<bool> RowLookahead::prefetch_keys(Transaction& transaction, const SearchedIndex& searched) {
  const auto [table, index] = searched.index;
  keys_.resize(row_count_);
  std::vector<std::string_view> keys;
  keys.reserve(row_count_);
  for (const std::vector<Value>& row : std::span(rows_).first(row_count_)) {
    const auto is_null = [&](std::size_t position) { return row[position].is_null(); };
    if (std::ranges::any_of(searched.positions, is_null)) continue;
    std::string& key = keys_[keys.size()];
    key.clear();
    for (std::size_t column = 0; column < searched.positions.size(); ++column) {
      append_key_column(*table, index->columns[column], row[searched.positions[column]], key);
    }
    keys.emplace_back(key);
  }
  if (keys.size() == kMaxRowCount && std::ranges::is_sorted(keys)) return false;
  std::ranges::sort(keys);
  TRY(transaction.prefetch_keys(index->tree, keys));
  return true;
}

}  // namespace quorate
