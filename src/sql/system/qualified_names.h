#pragma once

// Names and stored SQL as a session must write them under its search_path. pg_dump reads them with
// an empty path, and its script runs with one.

#include <string>
#include <string_view>

#include "sql/system/catalog_listing.h"

namespace quorate {

// Both return whether the name alone resolves to the object.
[[nodiscard]] bool is_relation_visible(const StatementContext& context,
                                       const RelationEntry& relation);
[[nodiscard]] bool is_type_visible(const StatementContext& context, TypeId type);

// Returns whether the names in stored SQL mean the same to the session.
[[nodiscard]] bool can_read_stored_sql(const StatementContext& context);

[[nodiscard]] std::string format_visible_relation(const StatementContext& context,
                                                  const RelationEntry& relation);
[[nodiscard]] std::string format_visible_type(const StatementContext& context, Type type);

// sql is a stored expression.
Result<std::string> format_visible_expression(const StatementContext& context,
                                              std::string_view sql);
// The same for one that can read the columns of table.
Result<std::string> format_visible_expression(StatementContext& context, std::string_view sql,
                                              const TableSchema& table);

// Returns a query from which CREATE VIEW, without a column list or options, recreates view. Fails
// with kFeatureNotSupported if it cannot hide a column that is newer than view.
Result<std::string> format_view_query(StatementContext& context, const ViewSchema& view);

}  // namespace quorate
