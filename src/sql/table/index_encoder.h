#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "sql/catalog/statement_context.h"

namespace quorate {

// Computes the entry of a row in one index (see index_key.h), evaluating the index's predicate and
// key expressions. Each function reads only the elements IndexSchema::get_column_indexes of row.
class IndexEncoder {
 public:
  // Under NULLS NOT DISTINCT, NULL counts as a value.
  enum class KeyKind : std::uint8_t { kExcluded, kHasNull, kNotNull };

  // table and index must outlive the encoder.
  IndexEncoder(const TableSchema& table, const IndexSchema& index)
      : table_(&table), index_(&index), has_expressions_(index.has_expressions()) {}

  // Sets values to one value for each index column. Returns false if the predicate excludes row.
  Result<bool> compute_values(StatementContext& context, std::span<const Value> row,
                              std::vector<Value>& values);

  // Sets key to the encoding of those values, which is empty for an excluded row.
  Result<KeyKind> encode_key(StatementContext& context, std::span<const Value> row,
                             std::string& key);

  // Sets key to that of the entry in a secondary index, and returns the entry's value. Returns
  // nullopt for an excluded row.
  Result<std::optional<std::string_view>> encode_entry(StatementContext& context,
                                                       std::span<const Value> row,
                                                       std::string_view row_key, std::string& key);

  // Returns text such as `(a, lower(b))=(1, x)`. Requires a row that is not excluded.
  Result<std::string> describe_key(StatementContext& context, std::span<const Value> row);

 private:
  struct Expressions;

  Result<void> bind_expressions(StatementContext& context);

  const TableSchema* table_;
  const IndexSchema* index_;
  bool has_expressions_;
  // Bound at the first use.
  std::shared_ptr<const Expressions> expressions_;
  std::vector<Value> values_;
};

}  // namespace quorate
