#pragma once

#include "sql/ddl/catalog_editor.h"

namespace quorate {

// Rebuilds secondary indexes from the rows. For a table, also frees the overflow chunks that belong
// to no row.
Result<void> reindex_relation(CatalogEditor& editor, const ast::Reindex& statement,
                              bool is_standalone);

// Two steps of an online rebuild. In between, the copy is built as a new index is. The second
// exchanges the trees of the index and its copy.
Result<ObjectId> add_index_copy(CatalogEditor& editor, TableSchema table, ObjectId index_id);
Result<void> adopt_index_copy(CatalogEditor& editor, TableSchema table, ObjectId index_id,
                              ObjectId copy_id);

}  // namespace quorate
