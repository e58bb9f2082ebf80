#include "sql/plan/privileges.h"

#include <algorithm>
#include <array>

namespace quorate {
namespace {

// In the order of Privilege.
constexpr std::array<std::string_view, 7> kPrivilegeNames = {
    "insert", "select", "update", "delete", "truncate", "usage", "execute"};

bool has_grant(const RoleSchema* role, Grant grant) {
  return role != nullptr && std::ranges::binary_search(role->grants, grant);
}

Privilege get_required_privilege(QueryCommand command) {
  switch (command) {
    case QueryCommand::kSelect:
    case QueryCommand::kMerge:
      return Privilege::kSelect;
    case QueryCommand::kInsert:
      return Privilege::kInsert;
    case QueryCommand::kUpdate:
      return Privilege::kUpdate;
    case QueryCommand::kDelete:
      return Privilege::kDelete;
  }
}

Result<void> check_truncate_privileges(const StatementContext& context,
                                       const ast::Truncate& truncate) {
  for (const ast::QualifiedName& name : truncate.tables) {
    const Relation relation = TRY(context.resolve_visible_relation(name.schema, name.name));
    TRY(check_privilege(context, {get_relation_id(relation), Privilege::kTruncate}));
  }
  return {};
}

Result<void> check_namespace_usage(const StatementContext& context, ObjectId relation_id) {
  const Catalog& catalog = *context.catalog;
  if (catalog.has_only_public_namespace() ||
      may_use_namespace(catalog, context.role_id, catalog.get_namespace_id_of(relation_id))) {
    return {};
  }
  return make_error(ErrorCode::kInsufficientPrivilege,
                    R"(permission denied for schema {}: role "{}" lacks the usage privilege)",
                    catalog.get_namespace_of(relation_id), context.user_name);
}

bool changes_only_own_password(const StatementContext& context, const ast::DefineRole& definition) {
  const auto* role = context.catalog->find_object<RoleSchema>(context.role_id);
  return definition == ast::DefineRole{.name = definition.name, .password = definition.password} &&
         role != nullptr &&
         resolve_role_name(context, definition.name).matches_role(role->id, role->name);
}

}  // namespace

bool is_superuser(const Catalog& catalog, ObjectId role_id) {
  if (role_id == kSuperuserId) return true;
  const auto* role = catalog.find_object<RoleSchema>(role_id);
  return role != nullptr && role->is_superuser;
}

bool is_temporary_owner(const Catalog& catalog, ObjectId role_id, ObjectId object_id) {
  if (!is_temporary_id(object_id)) return false;
  const ObjectOption* owner = catalog.find_option({object_id}, kOwnerOptionName);
  return owner != nullptr && owner->value == std::to_string(role_id);
}

bool is_granted_to_public(const Catalog& catalog, Grant grant) {
  if (grant.relation_id < kFirstUserObjectId) return grant.privilege == Privilege::kSelect;
  if (const auto* routine = catalog.find_object<RoutineSchema>(grant.relation_id))
    return routine->is_public;
  return has_grant(catalog.find_role(kPublicRoleName), grant);
}

bool has_privilege(const Catalog& catalog, ObjectId role_id, Grant grant) {
  if (is_superuser(catalog, role_id) || is_temporary_owner(catalog, role_id, grant.relation_id))
    return true;
  // The open sessions of a dropped role lose even the privileges of PUBLIC.
  const auto* role = catalog.find_object<RoleSchema>(role_id);
  return role != nullptr && (has_grant(role, grant) || is_granted_to_public(catalog, grant));
}

bool may_use_namespace(const Catalog& catalog, ObjectId role_id, ObjectId namespace_id) {
  return namespace_id < kFirstUserObjectId ||
         has_privilege(catalog, role_id, {namespace_id, Privilege::kUsage});
}

NamedRole resolve_role_name(const StatementContext& context, const std::string& name) {
  if (name.empty()) return {context.user_name, context.role_id};
  if (name == ast::kSessionRoleName) return {context.session_user_name, context.session_role_id};
  return {.name = name};
}

Result<void> check_privilege(const StatementContext& context, Grant grant) {
  TRY(check_namespace_usage(context, grant.relation_id));
  if (has_privilege(*context.catalog, context.role_id, grant)) return {};
  const CatalogObject* object = context.catalog->find_any_object(grant.relation_id);
  const std::string name =
      object == nullptr ? std::to_string(grant.relation_id)
                        : std::visit([](const auto& schema) { return schema.name; }, *object);
  return make_error(ErrorCode::kInsufficientPrivilege,
                    R"(permission denied for {} {}: role "{}" lacks the {} privilege)",
                    grant.privilege == Privilege::kExecute ? "routine" : "relation", name,
                    context.user_name, get_privilege_name(grant.privilege));
}

Result<void> check_plan_privileges(const StatementContext& context, const Plan& plan) {
  if (context.role_id == kSuperuserId) return {};
  for (const RelationAccess& access : plan.accesses) {
    TRY(check_privilege(context, {access.id, get_required_privilege(access.command)}));
  }
  return {};
}

Result<void> check_ddl_privileges(const StatementContext& context,
                                  const ast::DdlStatement& statement) {
  if (is_superuser(*context.catalog, context.role_id)) return {};
  const auto* truncate = std::get_if<ast::Truncate>(&statement.body);
  if (truncate != nullptr && !truncate->cascades && !truncate->restarts_sequences) {
    return check_truncate_privileges(context, *truncate);
  }
  const auto* definition = std::get_if<ast::DefineRole>(&statement.body);
  if (definition != nullptr && changes_only_own_password(context, *definition)) return {};
  return make_error(ErrorCode::kInsufficientPrivilege,
                    "permission denied: this {} statement requires a superuser", statement.tag);
}

Result<void> check_sequence_usage(const StatementContext& context, const SequenceSchema& sequence) {
  // Whoever may insert rows may also generate their serial and identity values.
  for (const Grant grant : {Grant{sequence.owner_table_id, Privilege::kInsert},
                            Grant{sequence.id, Privilege::kUpdate}}) {
    if (has_privilege(*context.catalog, context.role_id, grant)) {
      return check_namespace_usage(context, sequence.id);
    }
  }
  return check_privilege(context, {sequence.id, Privilege::kUsage});
}

std::string_view get_privilege_name(Privilege privilege) {
  return kPrivilegeNames.at(static_cast<std::size_t>(privilege));
}

Result<Privilege> resolve_privilege(std::string_view name) {
  const auto* entry = std::ranges::find(kPrivilegeNames, name);
  if (entry != kPrivilegeNames.end()) {
    return static_cast<Privilege>(entry - kPrivilegeNames.begin());
  }
  if (name == "create" || name == "references" || name == "trigger") {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "the {} privilege is not supported: only superusers change the schema", name);
  }
  return make_error(ErrorCode::kSyntaxError, R"(unrecognized privilege type "{}")", name);
}

}  // namespace quorate
