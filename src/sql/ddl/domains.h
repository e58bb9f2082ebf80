#pragma once

#include "sql/ddl/catalog_editor.h"

namespace quorate {

Result<void> create_domain(CatalogEditor& editor, const ast::CreateDomain& statement);

// The validation of a constraint locks each table that has a column of the domain.
Result<void> alter_domain(CatalogEditor& editor, const ast::AlterDomain& statement);

}  // namespace quorate
