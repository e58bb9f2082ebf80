#pragma once

#include <optional>
#include <vector>

#include "sql/parser/convert.h"
#include "sql/parser/ddl_ast.h"

namespace quorate {

// Returns nullopt unless node is a statement about a function, procedure or trigger.
Result<std::optional<ast::DdlStatement>> convert_routine_statement(const Node* node);

// Converts a list of ObjectWithArgs nodes.
Result<std::vector<ast::RoutineName>> convert_routine_names(const List* names, ObjectType type);
Result<ast::RoutineOptions::Setting> convert_routine_setting(const VariableSetStmt& statement);
Result<ast::QueryPointer> convert_call(const CallStmt& statement);

}  // namespace quorate
