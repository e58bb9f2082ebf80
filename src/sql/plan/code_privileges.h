#pragma once

// A role that is not a superuser can put code into its temporary objects. That code never runs with
// the privileges of another role. The checks here fail with kInsufficientPrivilege.

#include <optional>
#include <string_view>

#include "sql/catalog/statement_context.h"
#include "sql/plan/expression.h"

namespace quorate {

// Returns nullopt if a superuser has created the object.
[[nodiscard]] std::optional<ObjectId> find_owner_id(const Catalog& catalog, ObjectId object_id);

// Fails unless the current role may run the code of the routine or table object_id. kind and name
// describe that code in the error.
[[nodiscard]] Result<void> check_code_owner(const StatementContext& context, ObjectId object_id,
                                            std::string_view kind, std::string_view name);

// Returns whether root has a call of set_config that can name the setting "role".
[[nodiscard]] bool may_change_role(const plan::Expression& root);

// Call before an expression of object_id for which may_change_role holds. Fails if a role owns it,
// and it could return to the role of the login.
[[nodiscard]] Result<void> check_role_change(const StatementContext& context, ObjectId object_id,
                                             std::string_view kind, std::string_view name);

}  // namespace quorate
