#pragma once

#include "sql/ddl/catalog_editor.h"

namespace quorate {

Result<void> create_enum(CatalogEditor& editor, const ast::CreateEnum& statement);
Result<void> add_enum_value(CatalogEditor& editor, const ast::AddEnumValue& statement);
Result<void> rename_enum(CatalogEditor& editor, const ast::RenameEnum& statement);

// CASCADE drops the columns and views that use a type, but no default, constraint or index.
Result<void> drop_enum(CatalogEditor& editor, const EnumSchema& schema, bool cascades);
Result<void> drop_enums(CatalogEditor& editor, const ast::DropEnums& statement);

}  // namespace quorate
