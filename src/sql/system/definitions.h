#pragma once

// Definitions as SQL text, spelled as PostgreSQL spells them, because clients parse them.

#include <string>
#include <string_view>

#include "sql/system/catalog_listing.h"

namespace quorate {

// Returns the column name or expression, without its order.
[[nodiscard]] std::string format_index_key(const TableSchema& table, const IndexColumn& column);

// Returns a CREATE INDEX statement. table_name is SQL.
[[nodiscard]] std::string format_index_definition(IndexReference index,
                                                  std::string_view table_name);

// Returns what follows CONSTRAINT <name> in a table definition. parent_name is the SQL name of the
// table that a foreign key refers to.
[[nodiscard]] std::string format_constraint_definition(const ConstraintEntry& constraint,
                                                       std::string_view parent_name);

struct ReferentialActionName {
  char catalog_code;
  std::string_view sql;
};

[[nodiscard]] ReferentialActionName get_action_name(ReferentialAction action);

// Returns an aclitem, "<grantee>=<letters>/<grantor>". An empty grantee is PUBLIC.
[[nodiscard]] std::string format_access_item(std::string_view grantee, std::string_view letters,
                                             std::string_view grantor);

// Returns the result of acldefault: the access list of an object on which nothing was granted.
Result<std::vector<std::string>> format_default_access_list(std::string_view object_code,
                                                            std::string_view owner);

// Returns an item for the owner and each role with a grant on the object, if there is such a role.
std::optional<std::vector<std::string>> format_access_list(const StatementContext& context,
                                                           ObjectId id,
                                                           std::string_view object_code);

// Like format_declared_type, but with the name of a user type.
[[nodiscard]] std::string format_type(const Catalog& catalog, Type type, bool is_qualified);

// Returns the SQL of the predicate, which can be empty, and of the key expressions.
[[nodiscard]] std::vector<std::string_view> list_index_expressions(const IndexSchema& index);

}  // namespace quorate
