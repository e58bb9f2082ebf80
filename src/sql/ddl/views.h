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

// Views are stored as SQL and bound at each use. Returns the views of relation_id that no longer
// bind, or whose column types have changed. column_id is a column that was dropped or renamed:
// the views that may use it implicitly are returned too.
Result<std::vector<const ViewSchema*>> find_broken_views(
    CatalogEditor& editor, ObjectId relation_id,
    std::optional<std::uint16_t> column_id = std::nullopt);

// Fails with kFeatureNotSupported if find_broken_views finds any.
Result<void> reject_broken_views(CatalogEditor& editor, ObjectId relation_id,
                                 std::optional<std::uint16_t> column_id = std::nullopt);

}  // namespace quorate
