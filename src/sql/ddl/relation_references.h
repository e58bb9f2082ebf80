#pragma once

// The regclass literals in the stored expressions, such as the argument of nextval. Each
// depends on its relation, and follows it through a rename.

#include <string>
#include <string_view>

#include "sql/ddl/catalog_editor.h"

namespace quorate {

Result<std::string> format_nextval_call(std::string_view namespace_name,
                                        std::string_view sequence_name);

// Returns the sequence that the default of column names first, or nullptr. Requires a default.
Result<const SequenceSchema*> find_default_sequence(const Catalog& catalog,
                                                    const ColumnSchema& column);

// Returns the relation that one node of a stored expression names.
[[nodiscard]] std::optional<ObjectId> find_named_relation(const Catalog& catalog,
                                                          ast::Expression& expression);

// Renames a table, view, sequence or index, and the literals in tables and views that name it.
Result<void> rename_relation(CatalogEditor& editor, const Relation& relation,
                             const std::string& new_name);

}  // namespace quorate
