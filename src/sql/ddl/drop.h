#pragma once

// Removing objects. An object that depends on a removed one is removed too if cascades is set, and
// otherwise causes kDependentObjectsStillExist.

#include "sql/ddl/catalog_editor.h"

namespace quorate {

Result<void> drop_objects(CatalogEditor& editor, const ast::DropObjects& statement);

// Removes a table, view or sequence without cascading.
Result<void> drop_unused_relation(CatalogEditor& editor, ObjectId id);

// Takes the ids of tables, views and sequences, and then those of types and extensions.
Result<void> drop_objects(CatalogEditor& editor, std::span<const ObjectId> ids, bool cascades);

Result<void> drop_empty_namespace(CatalogEditor& editor, ObjectId id, bool cascades);

// Removes an index, CHECK constraint or foreign key. Removing a primary key rewrites the table.
Result<void> drop_constraint(CatalogEditor& editor, ConstraintId constraint, bool cascades);

// Removes the views, indexes and constraints that use a column.
Result<void> drop_column_dependents(CatalogEditor& editor, ObjectId table_id,
                                    std::uint16_t column_index, bool cascades);

// Also removes those, and the sequences of the column.
Result<void> drop_column(CatalogEditor& editor, ObjectId table_id, std::uint16_t column_index,
                         bool cascades);

// Includes those of CASCADE, and omits the relations that are not tables.
Result<std::vector<const TableSchema*>> list_truncated_tables(const StatementContext& context,
                                                              const ast::Truncate& statement);
Result<void> truncate_tables(CatalogEditor& editor, const ast::Truncate& statement);

}  // namespace quorate
