#pragma once

#include <span>
#include <string>
#include <vector>

#include "sql/binder/binding_trace.h"
#include "sql/ddl/catalog_editor.h"
#include "sql/plan/plan.h"

namespace quorate {

Result<void> create_view(CatalogEditor& editor, const ast::CreateView& statement);

// Applies expand_name_array to the literals of a query, which an earlier release may have stored.
Result<std::string> expand_name_arrays(std::string_view sql, BindingTrace trace);

// Binds a query that reads view.
Result<BindingTrace> trace_view(StatementContext& context, const ViewSchema& view);

// Makes each view that names the object id depend on it. Earlier releases omitted the dependencies
// of literals and row types.
Result<void> add_missing_dependencies(CatalogEditor& editor, ObjectId id);

// Returns the columns of a user's table or view, and none for any other relation.
std::span<const ColumnSchema> get_stored_columns(const Catalog& catalog, ObjectId relation_id);

// Returns the result columns of plan as those of a relation. names renames the first of them.
Result<std::vector<ColumnSchema>> make_result_columns(const Plan& plan,
                                                      std::span<const std::string> names);

// Returns the views that read relation_id directly, or name it in a regclass literal.
[[nodiscard]] std::vector<const ViewSchema*> list_dependent_views(const Catalog& catalog,
                                                                  ObjectId relation_id);

// Returns those of list_dependent_views that use a column of table, by name, wildcard or position.
Result<std::vector<const ViewSchema*>> list_column_views(CatalogEditor& editor,
                                                         const TableSchema& table,
                                                         std::uint16_t column_index);

// Returns the views that group by the primary key of table and select its other columns.
Result<std::vector<const ViewSchema*>> list_primary_key_views(CatalogEditor& editor,
                                                              const TableSchema& table);

// Stores a relation in which something was renamed. Views are stored as SQL, so this fails with
// kFeatureNotSupported if a name in one of them would be unresolved or resolve differently. If the
// relation or type id itself was renamed, new_literal replaces the literals that name it.
Result<void> put_renamed_object(CatalogEditor& editor, ObjectId id, CatalogObject object,
                                std::string_view new_literal = {});

// Returns the kFeatureNotSupported error for a change that view cannot follow.
Failure make_broken_view_error(const ViewSchema& view);

}  // namespace quorate
