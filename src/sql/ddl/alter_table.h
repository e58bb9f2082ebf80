#pragma once

#include "sql/ddl/catalog_editor.h"

namespace quorate {

Result<void> alter_table(CatalogEditor& editor, const ast::AlterTable& statement,
                         bool is_standalone);

Result<void> rename_object(CatalogEditor& editor, const ast::RenameObject& statement);

}  // namespace quorate
