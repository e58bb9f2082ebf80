#pragma once

// A view is stored as SQL, which a later release can bind to other columns than the view has.

#include <string>

#include "sql/catalog/statement_context.h"

namespace quorate {

// Returns the SQL of view, rewritten if that is necessary for it to have the view's columns.
[[nodiscard]] std::string upgrade_view_sql(StatementContext& context, const ViewSchema& view);

// Returns whether the SQL of view needs its ViewSchema::syntax_version to keep its meaning.
[[nodiscard]] bool depends_on_syntax_version(StatementContext& context, const ViewSchema& view);

// The same for a view in a logical backup, which records only the names of its columns.
[[nodiscard]] std::string upgrade_restored_view_sql(StatementContext& context,
                                                    const ViewSchema& view,
                                                    std::size_t column_count);

// Returns whether it would fail or have other values under the current version. A dump names the
// version only then, because PostgreSQL rejects that option.
[[nodiscard]] bool needs_old_syntax_version(StatementContext& context, const ViewSchema& view);

[[nodiscard]] bool may_read_system_table(const ViewSchema& view);

}  // namespace quorate
