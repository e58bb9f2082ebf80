#pragma once

// Conversion from PostgreSQL's raw parse tree to ast. A depth parameter counts the enclosing nodes
// and is compared with kMaxNestingDepth before each recursion.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "sql/parser/parser.h"
#include "sql/parser/postgres_nodes.h"

namespace quorate {

// Returns the error "<feature> is not supported" at a node's location.
Failure make_unsupported_error(std::string_view feature, int location = -1);

// Returns kSyntaxError with message at a node's location.
Failure make_syntax_error(std::string_view message, int location = -1);

Result<void> check_depth(int depth);

// Fails if node, which may be null, is a parameter. libpg_query extends PostgreSQL's grammar to
// accept one in place of the literal of SET, PASSWORD, EXTRACT and `type 'literal'`.
Result<void> reject_parameter(const Node* node);

// Converts a list of String nodes.
std::vector<std::string> convert_strings(const List* list);

// Converts a list of one or two String nodes.
Result<ast::QualifiedName> convert_qualified_name(const List* names, int location = -1);
Result<ast::QualifiedName> convert_table_name(const RangeVar& relation);
Result<ast::TypeName> convert_type_name(const TypeName& type_name);

// Fails unless names is a collation with byte order. Returns true for "C", and false for "default".
Result<bool> check_collation(const List* names, int location);

// Returns the value of an option such as `ANALYZE`, `ANALYZE off` or `HEADER 1`.
Result<bool> convert_boolean_option(const DefElem& option);

Result<ast::Expression> convert_expression(const Node* node, int depth = 0);
// Returns nullopt for a null node.
Result<std::optional<ast::Expression>> convert_optional_expression(const Node* node, int depth = 0);
Result<std::vector<ast::Expression>> convert_expressions(const List* list, int depth = 0);
ast::SortDirection convert_sort_direction(SortByDir direction, SortByNulls nulls);
Result<std::vector<ast::SortItem>> convert_sort_items(const List* list, int depth);
Result<ast::WindowDefinition> convert_window(const WindowDef& window, int depth);

// Converts a SelectStmt, InsertStmt, UpdateStmt or DeleteStmt.
Result<ast::QueryPointer> convert_query(const Node* node, int depth = 0);

Result<ast::CopyStatement> convert_copy(const CopyStmt& statement);

// Converts any statement other than a query, EXPLAIN or COPY.
Result<ast::UtilityStatement> convert_utility_statement(const Node* node,
                                                        std::string_view statement_text);

// Sets group_by and grouping_sets of select.
Result<void> convert_group_by(const SelectStmt& node, ast::Select& select, int depth);

}  // namespace quorate
