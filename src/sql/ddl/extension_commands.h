#pragma once

#include "sql/ddl/catalog_editor.h"

namespace quorate {

Result<void> create_extension(CatalogEditor& editor, const ast::CreateExtension& statement);
Result<void> drop_extensions(CatalogEditor& editor, const ast::DropExtensions& statement);

}  // namespace quorate
