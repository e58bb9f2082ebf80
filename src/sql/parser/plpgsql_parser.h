#pragma once

#include <cstddef>
#include <string_view>

#include "base/result.h"
#include "sql/parser/plpgsql_ast.h"

namespace quorate::plpgsql {

// Larger or deeper programs fail with kStatementTooComplex.
inline constexpr std::size_t kMaxProgramBytes = std::size_t{4} << 20U;
inline constexpr int kMaxBlockDepth = 100;

// Parses the body of DO or of a routine. Fails with kFeatureNotSupported for syntax that has no
// counterpart in Program. Can suspend.
Result<Program> parse_program(std::string_view text, const Signature& signature = {});

// Returns the code of an SQLSTATE or a condition name. Fails with kUndefinedObject.
Result<ErrorCode> parse_condition(std::string_view name);

// Returns text in lower case, and without surrounding white space.
[[nodiscard]] std::string normalize_word(std::string text);

}  // namespace quorate::plpgsql
