#pragma once

#include <optional>
#include <string>

#include "sql/system/catalog_listing.h"

namespace quorate {

// Adds pg_inherits, pg_partitioned_table, and the functions that describe partitions.
void add_partition_objects(SystemObjects& objects);

// Returns pg_class.relkind, which has codes of its own for a partitioned table and its indexes.
[[nodiscard]] char get_relation_kind_code(const RelationEntry& relation);

// Returns the table or index of which relation is a partition, or 0.
[[nodiscard]] ObjectId get_partitioned_relation_id(const RelationEntry& relation);

// Returns pg_class.relpartbound.
[[nodiscard]] std::optional<std::string> find_partition_bound(const RelationEntry& relation,
                                                              const StatementContext& context);

// Returns whether sql is a value of that column, and so is not an expression.
[[nodiscard]] bool is_partition_bound(std::string_view sql);

// Returns the constraint that constraint inherits, or 0.
[[nodiscard]] ObjectId get_inherited_id(const ConstraintEntry& constraint);

}  // namespace quorate
