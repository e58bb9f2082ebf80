#pragma once

#include <vector>

#include "sql/ddl/catalog_editor.h"

namespace quorate {

Result<void> create_sequence(CatalogEditor& editor, const ast::CreateSequence& statement);
Result<void> alter_sequence(CatalogEditor& editor, const ast::AlterSequence& statement);

// Creates the sequence of a serial or identity column of table, and makes it the column's default.
Result<void> create_column_sequence(CatalogEditor& editor, const TableSchema& table,
                                    ColumnSchema& column, ast::SequenceOptions options);

// Applies options to an existing sequence.
Result<void> update_sequence(CatalogEditor& editor, SequenceSchema sequence,
                             const ast::SequenceOptions& options);

}  // namespace quorate
