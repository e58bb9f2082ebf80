#pragma once

// Names and stored SQL as a session must write them under its search_path. pg_dump reads them with
// an empty path, and its script runs with one.

#include <string>
#include <string_view>

#include "sql/catalog/statement_context.h"

namespace quorate {

[[nodiscard]] bool is_namespace_visible(const StatementContext& context,
                                        std::string_view namespace_name);

// Returns whether text, the name of a user object, needs a schema that it does not have.
[[nodiscard]] bool lacks_qualifier(const StatementContext& context, std::string_view text);

[[nodiscard]] std::string format_visible_type(const StatementContext& context, Type type);

// sql is a stored expression.
Result<std::string> format_visible_expression(const StatementContext& context,
                                              std::string_view sql);

// Returns a query from which CREATE VIEW, without a column list or options, recreates view. Fails
// with kFeatureNotSupported if it cannot hide a column that is newer than view.
Result<std::string> format_view_query(StatementContext& context, const ViewSchema& view);

}  // namespace quorate
