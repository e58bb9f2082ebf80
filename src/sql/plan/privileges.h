#pragma once

// The access checks. Superusers own every object and pass every check. Each function judges
// context.role_id by context.catalog, and fails with kInsufficientPrivilege.

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"
#include "sql/catalog/role.h"
#include "sql/catalog/statement_context.h"
#include "sql/parser/ddl_ast.h"
#include "sql/plan/plan.h"

namespace quorate {

[[nodiscard]] bool is_superuser(const Catalog& catalog, ObjectId role_id);
// Returns whether the role, as one that is not a superuser, has created the temporary object.
[[nodiscard]] bool is_temporary_owner(const Catalog& catalog, ObjectId role_id, ObjectId object_id);
[[nodiscard]] bool is_granted_to_public(const Catalog& catalog, Grant grant);

[[nodiscard]] bool has_privilege(const Catalog& catalog, ObjectId role_id, Grant grant);

[[nodiscard]] bool may_use_namespace(const Catalog& catalog, ObjectId role_id,
                                     ObjectId namespace_id);

// The role that a role command names. It need not exist.
struct NamedRole {
  std::string name;
  // Set for CURRENT_USER and SESSION_USER, because a new role can have the name of a dropped one.
  std::optional<ObjectId> id;

  [[nodiscard]] bool matches_role(ObjectId role_id, std::string_view role_name) const {
    return id ? *id == role_id : name == role_name;
  }
};

// name can stand for CURRENT_USER or SESSION_USER (see role_ast.h).
[[nodiscard]] NamedRole resolve_role_name(const StatementContext& context, const std::string& name);

// Also requires USAGE on the namespace of the relation.
Result<void> check_privilege(const StatementContext& context, Grant grant);

Result<void> check_plan_privileges(const StatementContext& context, const Plan& plan);

// Without being a superuser, a role can only truncate tables and change its own password.
Result<void> check_ddl_privileges(const StatementContext& context,
                                  const ast::DdlStatement& statement);

// For nextval.
Result<void> check_sequence_usage(const StatementContext& context, const SequenceSchema& sequence);

[[nodiscard]] std::string_view get_privilege_name(Privilege privilege);

// Takes a name in lower case. Fails with kFeatureNotSupported or kSyntaxError.
Result<Privilege> resolve_privilege(std::string_view name);

}  // namespace quorate
