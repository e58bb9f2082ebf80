#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <utility>
#include <vector>

#include "sql/evaluator/expression_frame.h"
#include "sql/plpgsql/variables.h"

namespace quorate::plpgsql {

// A statement of a program, for variables of certain types.
struct BoundSql;

// A program with what its runs have bound. The sessions of one thread share that of a routine.
struct CompiledProgram {
  Program program;
  // See RoutineCall.
  bool has_c_collation = false;
  std::shared_ptr<TypeCache> types;
  absl::flat_hash_map<const Sql*, std::shared_ptr<BoundSql>> bound_statements;
};

// Adds to memory the syntax trees and plans of text, which stay while it runs other statements. One
// text of any length may run, as for a client, but leaves less than half of the limit to others.
Result<void> charge_source_text(std::string_view text, MemoryAccount& memory);

// Runs the expressions and SQL statements of a program as nested statements, with its variables as
// their parameters.
class SqlRunner {
 public:
  using RowConsumer = NestedExecutor::RowConsumer;

  SqlRunner(SessionContext& context, CompiledProgram& compiled, Variables& variables)
      : context_(context), compiled_(compiled), variables_(variables) {}

  // Returns the plan of a query without running it, or null for another statement.
  Result<std::shared_ptr<const Plan>> plan_sql(const Sql& sql);
  Result<NestedResult> execute_sql(const Sql& sql, RowConsumer consume_row);
  // For row_limit, see NestedStatement. A dynamic query ignores it, as in PostgreSQL.
  Result<NestedResult> execute_query(const Query& query, RowConsumer consume_row,
                                     std::optional<std::uint64_t> row_limit = std::nullopt);
  // Returns the columns of the last statement that has started, even if it has then failed.
  [[nodiscard]] const Columns& get_last_columns() const { return last_columns_; }

  Result<TypedValue> evaluate_value(const Sql& expression);
  Result<Value> evaluate_as(const Sql& expression, TypeId type);
  // NULL counts as false.
  Result<bool> evaluate_condition(const Sql& expression);
  // Replaces the hash of the integer variables that evaluate_condition has read, and returns it.
  std::size_t exchange_condition_hash(std::size_t hash) {
    return std::exchange(condition_hash_, hash);
  }
  // Returns the text format, or nullopt for NULL.
  Result<std::optional<std::string>> evaluate_text(const Sql& expression);

  // A field and a %TYPE variable have the collation of their source, and others that of the call.
  [[nodiscard]] bool has_c_collation(VariableIndex index, std::size_t field_index) const;

 private:
  Result<std::shared_ptr<BoundSql>> get_bound_sql(const Sql& sql);
  [[nodiscard]] Result<void> check_row_types(const BoundSql& bound) const;
  Result<void> load_parameters(const BoundSql& bound);
  // Returns the expression of a statement that needs no execution, or nullptr.
  [[nodiscard]] std::shared_ptr<const plan::Expression> find_expression(
      const BoundSql& bound) const;
  Result<NestedResult> execute_statement(const NestedStatement& statement,
                                         RowConsumer consume_row) const;
  Result<NestedResult> execute_bound_sql(BoundSql& bound, RowConsumer consume_row,
                                         std::optional<std::uint64_t> row_limit = std::nullopt);
  // Assigns the row of a CALL to the variables that were its arguments.
  Result<void> assign_outputs(const BoundSql& bound, const Plan& plan, std::span<const Value> row);
  Result<NestedResult> execute_dynamic_query(const Query& query, RowConsumer consume_row);
  [[nodiscard]] Result<BoundSql> bind_sql(const Sql& sql) const;
  [[nodiscard]] bool is_current(const BoundSql& bound) const;

  SessionContext& context_;
  CompiledProgram& compiled_;
  const Program& program_ = compiled_.program;
  Variables& variables_;
  // Holds the parameters of the current statement.
  executor::ExpressionFrame frame_;
  Columns last_columns_;
  std::size_t condition_hash_ = 0;
};

}  // namespace quorate::plpgsql
