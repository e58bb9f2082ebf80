#pragma once

#include <string>

#include "sql/catalog/statement_context.h"

namespace quorate {

// Routines and triggers as SQL text, spelled as PostgreSQL spells them.
class RoutineFormatter {
 public:
  // With is_qualified, the text does not depend on the search path of context.
  RoutineFormatter(const StatementContext& context, bool is_qualified)
      : context_(context), is_qualified_(is_qualified) {}

  [[nodiscard]] std::string format_parameters(const RoutineSchema& routine,
                                              bool has_defaults) const;
  // Returns what follows RETURNS.
  [[nodiscard]] std::string format_result(const RoutineSchema& routine) const;
  // Returns text such as "FUNCTION public.f(a integer)".
  [[nodiscard]] std::string format_signature(const RoutineSchema& routine,
                                             bool has_defaults = false) const;
  // Both return a CREATE statement.
  [[nodiscard]] std::string format_routine(const RoutineSchema& routine) const;
  // With is_pretty, a table on the search path has no qualifier.
  [[nodiscard]] std::string format_trigger(const TableSchema& table, const TriggerSchema& trigger,
                                           bool is_pretty = false) const;
  [[nodiscard]] std::string format_routine_name(const RoutineSchema& routine) const;
  // Returns text such as "(integer,text)".
  [[nodiscard]] std::string format_input_types(const RoutineSchema& routine) const;

 private:
  [[nodiscard]] std::string format_type_name(Type type) const;
  [[nodiscard]] std::string format_stored_sql(const std::string& sql) const;

  const StatementContext& context_;
  bool is_qualified_;
};

// Returns whether the name alone resolves to routine.
[[nodiscard]] bool is_routine_visible(const StatementContext& context,
                                      const RoutineSchema& routine);

// Returns "SET name TO value".
[[nodiscard]] std::string format_set_clause(const std::string& name, const std::string& value);

}  // namespace quorate
