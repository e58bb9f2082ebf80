#pragma once

#include "sql/ddl/catalog_editor.h"

namespace quorate {

Result<void> create_table(CatalogEditor& editor, const ast::CreateTable& statement);
Result<void> create_table_as(CatalogEditor& editor, const ast::CreateTableAs& statement,
                             const DdlParameters& parameters);

// Appends the column to table, and creates its sequence.
Result<void> append_column(CatalogEditor& editor, TableSchema& table,
                           const ast::ColumnDefinition& definition);

// Fails with kDuplicateColumn if table has a column called name.
Result<void> check_column_name(const TableSchema& table, std::string_view name);

Result<Type> resolve_column_type(const StatementContext& context, const ast::TypeName& name);

// Stores whether column has the collation "C".
Result<void> set_collation(CatalogEditor& editor, const TableSchema& table,
                           const ColumnSchema& column, bool is_c_collation);

// Fails unless a column can have type.
Result<void> check_storable(const Catalog& catalog, Type type);

// Checks the name and the type of column, and appends it with a new id.
Result<void> add_bare_column(const Catalog& catalog, TableSchema& table, ColumnSchema column);

}  // namespace quorate
