#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "sql/plpgsql/variables.h"

namespace quorate::plpgsql {

// Runs the expressions and SQL statements of a program as nested statements, with its variables as
// their parameters.
class SqlRunner {
 public:
  using RowConsumer = NestedExecutor::RowConsumer;

  SqlRunner(SessionContext& context, const Program& program, Variables& variables)
      : context_(context), program_(program), variables_(variables) {}

  Result<NestedResult> execute_query(const Query& query, RowConsumer consume_row);

  Result<TypedValue> evaluate_value(const Sql& expression);
  Result<Value> evaluate_as(const Sql& expression, TypeId type);
  // NULL counts as false.
  Result<bool> evaluate_condition(const Sql& expression);
  // Returns the text format, or nullopt for NULL.
  Result<std::optional<std::string>> evaluate_text(const Sql& expression);

 private:
  // A field of a variable that is a parameter.
  struct FieldReference {
    VariableIndex variable = 0;
    std::size_t field_index = 0;
  };

  struct BoundSql {
    std::shared_ptr<ParsedStatement> statement;
    NamedParameters names;
    std::vector<FieldReference> parameters;
    // The columns that the named variables had. Other ones need another plan.
    std::vector<std::pair<VariableIndex, Columns>> dependencies;
  };

  Result<NestedResult> execute_sql(const Sql& sql, RowConsumer consume_row);
  Result<NestedResult> execute_dynamic_query(const Query& query, RowConsumer consume_row);
  [[nodiscard]] Result<BoundSql> bind_sql(const Sql& sql) const;
  [[nodiscard]] bool is_current(const BoundSql& bound) const;

  SessionContext& context_;
  const Program& program_;
  Variables& variables_;
  std::map<const Sql*, BoundSql> bound_statements_;
};

}  // namespace quorate::plpgsql
