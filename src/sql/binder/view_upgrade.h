#pragma once

// A view is stored as SQL, which a later release can bind to other columns than the view has.

#include <string>

#include "sql/catalog/statement_context.h"

namespace quorate {

// Returns the SQL of view, rewritten if that is necessary for it to have the view's columns.
[[nodiscard]] std::string upgrade_view_sql(StatementContext& context, const ViewSchema& view);

[[nodiscard]] bool may_read_system_table(const ViewSchema& view);

// Returns whether release 0.1.0 had the system table without the column.
[[nodiscard]] bool is_added_system_column(std::string_view table_name,
                                          std::string_view column_name);

}  // namespace quorate
