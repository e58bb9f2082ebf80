#pragma once

#include "sql/ddl/catalog_editor.h"

namespace quorate {

// Rebuilds secondary indexes from the rows. For a table, also frees the overflow chunks that belong
// to no row.
Result<void> reindex_relation(CatalogEditor& editor, const ast::Reindex& statement,
                              bool is_standalone);

// Rebuilds each index whose entries can depend on the names of types, through a cast between
// regtype and text. Call after a type was renamed or dropped.
Result<void> rebuild_type_name_indexes(CatalogEditor& editor);

// Two steps of an online rebuild. In between, the copy is built as a new index is. The second
// exchanges the trees of the index and its copy.
Result<ObjectId> add_index_copy(CatalogEditor& editor, TableSchema table, ObjectId index_id);
Result<void> adopt_index_copy(CatalogEditor& editor, TableSchema table, ObjectId index_id,
                              ObjectId copy_id);

}  // namespace quorate
