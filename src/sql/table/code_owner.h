#pragma once

#include "sql/catalog/statement_context.h"

namespace quorate {

// Applies check_code_owner to each default and check constraint of table that can use a privilege,
// and check_role_change to each that can change the role.
Result<void> check_expression_owner(StatementContext& context, const TableSchema& table);

}  // namespace quorate
