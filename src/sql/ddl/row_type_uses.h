#pragma once

#include "sql/ddl/catalog_editor.h"

// Stored SQL cannot name the row type of a table or view, but it can call a routine that has such a
// type in its signature. Its meaning then depends on the columns of that relation.

namespace quorate {

// Call before the columns of relation_id change. Releases up to 0.4.0 did not record that a view
// depends on it through a routine.
Result<void> add_row_type_dependencies(CatalogEditor& editor, ObjectId relation_id);
// Does so for the tables whose columns statement changes.
Result<void> add_row_type_dependencies(CatalogEditor& editor, const ast::AlterTable& statement);

// Fails with kFeatureNotSupported if the change of the columns of relation_id since old_catalog has
// broken a definition that calls such a routine, or has made it use other fields.
Result<void> check_row_type_uses(CatalogEditor& editor, const Catalog& old_catalog,
                                 ObjectId relation_id);

}  // namespace quorate
