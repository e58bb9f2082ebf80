#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "sql/parser/ast.h"
#include "sql/parser/literal_scanner.h"

namespace quorate {

// Where the value of a parameter is written in the query text.
struct LiteralParameter {
  std::uint32_t literal_index = 0;
  // Whether the minus sign before the literal is part of the value.
  bool is_negative = false;
};

// Replaces query by a copy in which parameters stand for the literals whose values do not influence
// binding or planning, and returns those parameters in order. Requires that query was parsed from
// text, and that scan_literals accepted text and found literals.
std::vector<LiteralParameter> parameterize_query(ast::QueryPointer& query, std::string_view text,
                                                 std::span<const LiteralToken> literals);

}  // namespace quorate
