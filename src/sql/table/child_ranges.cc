#include "sql/table/child_ranges.h"

#include <algorithm>

#include "sql/table/index_key.h"

namespace quorate {
namespace {

// Returns an index with an entry for every child, whose first columns are those of the foreign key.
const IndexSchema* find_child_index(const ForeignKeyReference& reference) {
  const std::vector<std::uint16_t>& column_indexes = reference.foreign_key->column_indexes;
  for (const IndexSchema& index : reference.table->indexes) {
    if (index.is_readable && !index.is_sharded && !index.has_expressions() &&
        std::ranges::mismatch(column_indexes, index.columns, {}, {}, &IndexColumn::column_index)
                .in1 == column_indexes.end()) {
      return &index;
    }
  }
  return nullptr;
}

}  // namespace

Result<std::optional<std::vector<TreeRange>>> list_child_ranges(StatementContext& context,
                                                                const TableSchema& parent,
                                                                std::string_view row_key) {
  std::vector<TreeRange> ranges;
  for (const ForeignKeyReference& reference : context.catalog->get_referencing_keys(parent.id)) {
    const IndexSchema* const index = find_child_index(reference);
    if (index == nullptr) return std::nullopt;
    const std::vector<std::uint16_t> parent_columns =
        parent.find_index(reference.foreign_key->parent_index_id)->get_column_indexes();
    const auto row = TRY(fetch_row(context, parent, parent_columns, row_key, ReadMode::kUntracked));
    if (!row) return std::nullopt;
    std::string prefix;
    for (std::size_t position = 0; position < parent_columns.size(); ++position) {
      append_key_column(*reference.table, index->columns[position],
                        (*row)[parent_columns[position]], prefix);
    }
    ranges.push_back({index->tree, {prefix, get_prefix_end(prefix)}});
  }
  return ranges;
}

}  // namespace quorate
