#pragma once

// A stored literal beside an array of a domain has the base type. PostgreSQL has no operator for
// two different array types, so a dump must cast the other operands too.

#include <string>
#include <string_view>

#include "sql/catalog/statement_context.h"

namespace quorate {

// Returns sql with those casts, unless can_read_stored_sql. sql is a stored expression or trigger
// condition that can read the columns of table.
Result<std::string> cast_domain_arrays(StatementContext& context, const TableSchema& table,
                                       std::string_view sql);

}  // namespace quorate
