#pragma once

#include <cstdint>
#include <set>

#include "sql/ddl/catalog_editor.h"

namespace quorate {

// Rewrites the table, unless the new type stores every value of the old one unchanged.
// converted_columns holds the ids of the columns that the statement has converted so far.
Result<void> change_column_type(CatalogEditor& editor, const TableSchema& old_table,
                                const ast::SetColumnType& action,
                                std::set<std::uint16_t>& converted_columns);

}  // namespace quorate
