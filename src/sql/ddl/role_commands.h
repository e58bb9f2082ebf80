#pragma once

#include "base/result.h"
#include "sql/ddl/catalog_editor.h"
#include "sql/parser/role_ast.h"

namespace quorate {

Result<void> define_role(CatalogEditor& editor, const ast::DefineRole& statement);
Result<void> drop_roles(CatalogEditor& editor, const ast::DropRoles& statement);
Result<void> change_privileges(CatalogEditor& editor, const ast::ChangePrivileges& statement);

// All superusers own every object, so this accepts a superuser and changes nothing.
Result<void> check_owner_change(CatalogEditor& editor, const ast::ChangeOwner& statement);

// Fails unless owner is a superuser. An empty name stands for the current role.
Result<void> check_owner(const CatalogEditor& editor, const std::string& owner);

}  // namespace quorate
