#pragma once

#include "sql/ddl/catalog_editor.h"

namespace quorate {

Result<void> create_namespace(CatalogEditor& editor, const ast::CreateNamespace& statement);
Result<void> drop_namespaces(CatalogEditor& editor, const ast::DropNamespaces& statement);
Result<void> set_namespace_comment(CatalogEditor& editor,
                                   const ast::SetNamespaceComment& statement);

}  // namespace quorate
