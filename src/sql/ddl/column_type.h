#pragma once

#include <span>

#include "sql/ddl/catalog_editor.h"

namespace quorate {

// Applies all the type changes of one statement. Rewrites the table once, unless each stored value
// stays as it is. Every USING clause reads the original row, and its routines read the tables of
// initial_catalog. Returns the indexes of the converted columns.
Result<std::vector<std::uint16_t>> change_column_types(
    CatalogEditor& editor, const Catalog& initial_catalog, const TableSchema& old_table,
    std::span<const ast::SetColumnType* const> actions);

// Checks the constraints that the values of converted_columns can violate. Call once every table
// of the hierarchy is converted.
Result<void> revalidate_constraints(StatementContext& context, const TableSchema& table,
                                    std::span<const std::uint16_t> converted_columns);

}  // namespace quorate
