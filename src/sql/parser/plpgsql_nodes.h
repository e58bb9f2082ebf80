#pragma once

// The raw tree of libpg_query's PL/pgSQL parser. The library's JSON output omits the scopes of
// variables (journal/decisions/plpgsql.md). Only source files in this directory may include this
// header.

#include "sql/parser/convert.h"
#include "sql/parser/plpgsql_parser.h"

// PostgreSQL's headers need these two, which postgres_nodes.h has removed.
#define Max(left, right) ((left) > (right) ? (left) : (right))  // NOLINT
#define Min(left, right) ((left) < (right) ? (left) : (right))  // NOLINT
extern "C" {
#include <plpgsql.h>
}
#undef Max
#undef Min
#undef _

namespace quorate::plpgsql {

inline constexpr Oid kRefcursorOid = 1790;

// Converts PostgreSQL's packed form of an SQLSTATE.
[[nodiscard]] ErrorCode convert_error_code(int packed_code);

// The first datums of function are the parameters.
Result<Program> convert_program(const PLpgSQL_function& function, const Signature& signature);

}  // namespace quorate::plpgsql
