#pragma once

// Definitions as SQL text, spelled as PostgreSQL spells them, because clients parse them.

#include <string>
#include <string_view>

#include "sql/system/catalog_listing.h"

namespace quorate {

// Returns the column name or expression, without its order.
[[nodiscard]] std::string format_index_key(const TableSchema& table, const IndexColumn& column);

// Returns a CREATE INDEX statement. is_qualified adds the namespace to the table name.
[[nodiscard]] std::string format_index_definition(IndexReference index, bool is_qualified);

// Returns what follows CONSTRAINT <name> in a table definition. is_qualified adds the namespace to
// the name of a referenced table.
[[nodiscard]] std::string format_constraint_definition(const ConstraintEntry& constraint,
                                                       bool is_qualified = false);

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

// Like format_declared_type, but with the name of an enumerated type.
[[nodiscard]] std::string format_type(const Catalog& catalog, Type type);

}  // namespace quorate
