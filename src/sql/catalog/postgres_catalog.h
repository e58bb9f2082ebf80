#pragma once

#include <string_view>

// The names in PostgreSQL 15's catalog that this one lacks, so that a query for them fails as
// unsupported and not as undefined.

namespace quorate {

// Requires that Catalog::find_relation has found nothing.
[[nodiscard]] bool is_missing_system_table(std::string_view namespace_name, std::string_view name);

// Returns whether one of the system tables that exist here has such a column only in PostgreSQL.
[[nodiscard]] bool is_missing_system_column(std::string_view name);

}  // namespace quorate
