#pragma once

#include "sql/ddl/catalog_editor.h"

namespace quorate {

Result<void> set_comment(CatalogEditor& editor, const ast::SetComment& statement);

}  // namespace quorate
