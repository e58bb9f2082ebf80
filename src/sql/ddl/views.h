#pragma once

#include <span>
#include <string>
#include <vector>

#include "sql/ddl/catalog_editor.h"
#include "sql/plan/plan.h"

namespace quorate {

Result<void> create_view(CatalogEditor& editor, const ast::CreateView& statement);

// Returns the result columns of plan as those of a relation. names renames the first of them.
Result<std::vector<ColumnSchema>> make_result_columns(const Plan& plan,
                                                      std::span<const std::string> names);

// Returns the views that read relation_id directly.
[[nodiscard]] std::vector<const ViewSchema*> list_dependent_views(const Catalog& catalog,
                                                                  ObjectId relation_id);

// Views are stored as SQL and bound at each use, so a change to a relation can alter their meaning.
// Returns the views of relation_id that bind differently in the current catalog and in old_catalog.
Result<std::vector<const ViewSchema*>> find_changed_views(CatalogEditor& editor,
                                                          const Catalog& old_catalog,
                                                          ObjectId relation_id);

// Fails with kFeatureNotSupported if find_changed_views finds any.
Result<void> reject_changed_views(CatalogEditor& editor, const Catalog& old_catalog,
                                  ObjectId relation_id);

}  // namespace quorate
