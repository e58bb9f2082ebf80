#include "sql/table/incomplete_index.h"

#include "sql/table/index_encoder.h"
#include "sql/table/index_key.h"
#include "sql/table/index_shards.h"

namespace quorate {

// Locks the row, because a writer that does not maintain the index yet could give it key.
Result<bool> does_row_have_key(StatementContext& context, const TableSchema& table,
                               const IndexSchema& index, const std::string& row_key,
                               std::string_view key) {
  const std::optional<std::vector<Value>> row =
      TRY(fetch_row(context, table, index.get_column_indexes(), row_key, ReadMode::kExclusive));
  if (!row) return false;
  std::string actual_key;
  TRY(IndexEncoder(table, index).encode_key(context, *row, actual_key));
  return actual_key == key;
}

Result<bool> has_index_entry(StatementContext& context, const TableSchema& table,
                             const IndexSchema& index, std::string_view key,
                             std::string_view row_key) {
  const std::optional<std::string_view> value = TRY(find_index_entry(context, index, key));
  return value && TRY(get_row_key(table, index, {key, *value})) == row_key;
}

Result<bool> replace_index_entry(StatementContext& context, const TableSchema& table,
                                 const IndexSchema& index, StoredRow entry) {
  if (const std::optional<std::string_view> value =
          TRY(find_index_entry(context, index, entry.key))) {
    if (*value != entry.value &&
        TRY(does_row_have_key(context, table, index, std::string(*value), entry.key))) {
      return false;
    }
    TRY(erase_index_entry(context, index, entry.key));
  }
  return insert_index_entry(context, index, entry.key, entry.value);
}

}  // namespace quorate
