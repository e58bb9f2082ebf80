#pragma once

// An index expression with a named time zone is immutable only while the rules of that zone are. So
// an option of the table holds a checksum of the rules with which the tree of the index was built.

#include <optional>
#include <string>

#include "sql/catalog/catalog.h"

namespace quorate {

[[nodiscard]] std::string get_time_zone_option_name(TreeId tree);

// Returns the value of the option for this writer's rules, or nullopt if index uses no time zone.
Result<std::optional<std::string>> compute_time_zone_checksum(const IndexSchema& index);

// Returns false if this writer must neither read nor write index.
Result<bool> has_current_time_zones(const Catalog& catalog, const TableSchema& table,
                                    const IndexSchema& index);

}  // namespace quorate
