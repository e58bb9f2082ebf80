#pragma once

#include <optional>

#include "sql/executor/query_reader.h"
#include "sql/spill/row_store.h"

namespace quorate::executor {

// The rows of a WITH query, computed only as far as some scan has read.
class CommonTable {
 public:
  CommonTable(Frame& frame, const plan::Query& query);

  // Returns nullopt if the query has no more than index rows.
  Result<std::optional<Row>> read_row(std::size_t index);

  // Runs the query to its end.
  Result<void> finish();

  // The next read runs the query again.
  void discard_rows();
  void close();

  // For a recursive query, the rows of the previous iteration.
  RowStore* working_table = nullptr;

 private:
  Result<bool> advance_reader();

  Frame& frame_;
  QueryReader reader_;
  bool is_open_ = false;
  RowStore rows_;
};

}  // namespace quorate::executor
