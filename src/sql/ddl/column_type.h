#pragma once

#include <span>

#include "sql/ddl/catalog_editor.h"

namespace quorate {

// Applies all the type changes of one statement. Rewrites the table once, unless each stored value
// stays as it is. Every USING clause reads the original row.
Result<void> change_column_types(CatalogEditor& editor, const TableSchema& old_table,
                                 std::span<const ast::SetColumnType* const> actions);

}  // namespace quorate
