#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sql/parser/ast.h"

namespace quorate::ast {

struct CopyOption {
  std::string name;
  // Absent if the option has no argument, or a list. `*` is "*".
  std::optional<std::string> value;
  std::vector<std::string> column_names;
  int position = 0;
};

// COPY ... FROM STDIN or COPY ... TO STDOUT.
struct CopyStatement {
  bool is_from = false;
  // Set instead of table and columns for COPY (query) TO.
  QueryPointer query;
  QualifiedName table;
  // Empty for all columns.
  std::vector<ColumnName> columns;
  std::vector<CopyOption> options;
  // Selects the rows that COPY FROM inserts.
  std::optional<Expression> where;
};

}  // namespace quorate::ast
