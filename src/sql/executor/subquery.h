#pragma once

#include <optional>

#include "sql/executor/query_reader.h"
#include "sql/spill/row_store.h"

namespace quorate::executor {

// Evaluates a subquery in an expression. An uncorrelated one runs at most once until close.
class Subquery {
 public:
  Subquery(Frame& frame, const plan::Query& query);

  // operands are the left side of ANY or ALL.
  Result<Value> evaluate(const plan::SubqueryReference& reference, Row operands);

  void close();

 private:
  Result<void> compute_result(const plan::SubqueryReference& reference);
  Result<Value> compute_array();
  Result<Value> list_stored_keys(const plan::SubqueryReference& reference);
  Result<Truth> compare_row(const plan::SubqueryReference& reference, Row operands, Row row);
  Result<Truth> compare_with_new_rows(const plan::SubqueryReference& reference, Row operands);
  Result<Truth> compare_with_stored_rows(const plan::SubqueryReference& reference, Row operands);
  Result<Truth> search_hashed_rows(const plan::SubqueryReference& reference, Row operands,
                                   const KeyTable& hashed_rows);
  Result<void> store_rows(const plan::SubqueryReference& reference);

  Frame& frame_;
  QueryReader reader_;
  std::size_t column_count_;
  // The row of kScalar, or the one value of kExists or kArray. Empty before the first run.
  std::vector<Value> result_;

  bool are_rows_stored_ = false;
  // For `= ANY`, holds the rows without a NULL.
  std::optional<KeyTable> hashed_rows_;
  RowStore other_rows_;
};

}  // namespace quorate::executor
