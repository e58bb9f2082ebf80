#pragma once

#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/result.h"
#include "sql/parser/ast.h"
#include "sql/parser/copy_ast.h"
#include "sql/parser/utility_ast.h"

namespace quorate {

// The limit on the depth of a syntax tree. Deeper input fails with kStatementTooComplex, so later
// stages may recurse over any tree that the parser returns.
inline constexpr int kMaxNestingDepth = 1000;

namespace ast {

struct Statement {
  std::variant<QueryPointer, Explain, CopyStatement, UtilityStatement> body;
  // The statement's bytes in the parsed text, without its semicolon.
  std::size_t offset = 0;
  std::size_t length = 0;
};

}  // namespace ast

// Parses zero or more statements separated by semicolons. Requires valid UTF-8 without zero bytes.
// Fails with kFeatureNotSupported if any statement uses syntax that has no counterpart in ast.
// A long text is parsed on another thread, so this function and those below can suspend.
Result<std::vector<ast::Statement>> parse_statements(std::string_view text);

// Divides text between statements into one or more parts for parse_statements. If there are
// several, each has a statement.
Result<std::vector<std::string_view>> split_script(std::string_view text);

// Parses exactly one SELECT, VALUES, INSERT, UPDATE or DELETE statement.
Result<ast::QueryPointer> parse_query(std::string_view text);

// Parses exactly one expression, such as the result of format_expression.
Result<ast::Expression> parse_expression(std::string_view text);

}  // namespace quorate
