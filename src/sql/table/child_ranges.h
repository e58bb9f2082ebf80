#pragma once

#include <optional>
#include <vector>

#include "sql/catalog/statement_context.h"

namespace quorate {

// Returns index ranges that contain the entries of all rows that can refer to a row of parent.
// Returns nullopt if a foreign key has no suitable index.
Result<std::optional<std::vector<TreeRange>>> list_child_ranges(StatementContext& context,
                                                                const TableSchema& parent,
                                                                std::string_view row_key);

}  // namespace quorate
