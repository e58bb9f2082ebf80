#pragma once

#include <span>

#include "sql/catalog/routine.h"
#include "sql/plpgsql/variables.h"
#include "sql/spill/row_store.h"

namespace quorate::plpgsql {

// Converts what a routine returns to its result type, and collects it.
class ResultBuilder {
 public:
  // rows is null unless the routine returns a set. With converts_columns, as in an SQL function,
  // the columns of a row need only an assignment cast to their types.
  ResultBuilder(Variables& variables, const RoutineCall& call, RowStore* rows,
                bool converts_columns)
      : variables_(variables), call_(call), rows_(rows), converts_columns_(converts_columns) {}

  Result<void> add_value(const TypedValue& value);
  Result<void> add_row(std::span<const ResultColumn> columns, std::span<const Value> row);
  // Adds the current values of output_variables, unless there are none.
  Result<void> add_outputs();
  // Fails unless add_row accepts columns.
  Result<void> check_columns(std::span<const ResultColumn> columns);

  // Returns the result of a routine that returns no set.
  [[nodiscard]] Value take_value();

  // The variables of the output parameters.
  std::vector<VariableIndex> output_variables;

 private:
  // Returns the fields of the result, or null if any are acceptable.
  Result<Columns> get_result_columns();
  Result<bool> is_whole_value(std::span<const ResultColumn> columns);
  Result<void> check_fields(std::span<const ResultColumn> columns);
  Result<void> add_fields(std::span<const ResultColumn> columns, std::span<const Value> row);
  Result<void> store_value(Value value);

  Variables& variables_;
  const RoutineCall& call_;
  RowStore* rows_;
  bool converts_columns_;
  Columns result_columns_;
  Value value_;
};

}  // namespace quorate::plpgsql
