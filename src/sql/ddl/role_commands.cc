#include "sql/ddl/role_commands.h"

#include <algorithm>
#include <set>
#include <utility>

#include "runtime/crypto.h"
#include "sql/catalog/object_names.h"
#include "sql/ddl/routines.h"
#include "sql/plan/privileges.h"

namespace quorate {
namespace {

using Target = ast::ChangePrivileges::Target;

constexpr std::size_t kMd5PasswordBytes = 35;
constexpr std::size_t kMaxPasswordBytes = 1024;

bool names_cluster_superuser(const CatalogEditor& editor, const std::string& name) {
  const StatementContext& context = editor.get_context();
  return resolve_role_name(context, name).matches_role(kSuperuserId, context.superuser_name);
}

Result<const RoleSchema*> resolve_role(const CatalogEditor& editor, const std::string& name) {
  if (names_cluster_superuser(editor, name)) {
    return make_error(ErrorCode::kReservedName, R"(role "{}" is defined by the cluster file)",
                      editor.get_context().superuser_name);
  }
  const Catalog& catalog = editor.get_catalog();
  const NamedRole named = resolve_role_name(editor.get_context(), name);
  const RoleSchema* role =
      named.id ? catalog.find_object<RoleSchema>(*named.id) : catalog.find_role(name);
  if (role == nullptr || name == kPublicRoleName)
    return make_error(ErrorCode::kUndefinedObject, R"(role "{}" does not exist)", named.name);
  return role;
}

Result<RoleSchema> create_role(CatalogEditor& editor, const std::string& name) {
  if (name.starts_with("pg_")) {
    return make_error(ErrorCode::kReservedName, R"(role name "{}" is reserved)", name);
  }
  if (name == editor.get_context().superuser_name || editor.get_catalog().find_role(name)) {
    return make_error(ErrorCode::kDuplicateObject, R"(role "{}" already exists)", name);
  }
  return RoleSchema{.id = editor.allocate_id(), .name = name};
}

// password is plain text, a verifier that the client has derived, or empty for none.
Result<std::optional<ScramVerifier>> create_verifier(const std::string& password) {
  if (password.empty()) return std::nullopt;
  if (password.size() > kMaxPasswordBytes) {
    return make_error(ErrorCode::kProgramLimitExceeded, "password is longer than {} bytes",
                      kMaxPasswordBytes);
  }
  if (password.size() == kMd5PasswordBytes && password.starts_with("md5")) {
    return make_error(ErrorCode::kFeatureNotSupported, "MD5 password hashes are not supported");
  }
  if (std::optional<ScramVerifier> verifier = parse_scram_verifier(password)) return verifier;
  return derive_scram_verifier(password, generate_secret_bytes(kScramSaltBytes));
}

Result<std::vector<ObjectId>> resolve_targets(CatalogEditor& editor,
                                              const ast::ChangePrivileges& statement) {
  std::vector<ObjectId> ids;
  const Catalog& catalog = editor.get_catalog();
  const bool targets_sequences = statement.target == Target::kSequences;
  for (const std::string& name : statement.namespace_names) {
    const ObjectId id = TRY(editor.resolve_user_namespace(name));
    std::ranges::copy(targets_sequences ? catalog.list_member_ids<SequenceSchema>(id)
                                        : catalog.list_member_ids<TableSchema, ViewSchema>(id),
                      std::back_inserter(ids));
  }
  for (const ast::QualifiedName& name : statement.relations) {
    const Relation relation = TRY(editor.resolve_relation(name, false)).value();
    if (targets_sequences) {
      TRY(check_kind(relation, name.name, ast::ObjectKind::kSequence));
    } else if (std::holds_alternative<IndexReference>(relation)) {
      return make_error(ErrorCode::kWrongObjectType, R"("{}" is an index)", name.name);
    }
    ids.push_back(get_relation_id(relation));
  }
  return ids;
}

// Only superusers create objects, so no other role has the privilege CREATE. All may use public.
Result<std::vector<Grant>> list_namespace_grants(const CatalogEditor& editor,
                                                 const ast::ChangePrivileges& statement) {
  bool changes_usage = statement.privilege_names.empty();
  for (const std::string& name : statement.privilege_names) {
    if (name == "create" && !statement.is_grant) continue;
    if (TRY(resolve_privilege(name)) != Privilege::kUsage) {
      return make_error(ErrorCode::kInvalidGrantOperation, "invalid privilege type {} for a schema",
                        name);
    }
    changes_usage = true;
  }
  std::vector<Grant> grants;
  for (const std::string& name : statement.namespace_names) {
    const ObjectId id = TRY(editor.resolve_user_namespace(name));
    if (!changes_usage) continue;
    if (id != kPublicNamespaceId) {
      grants.push_back({id, Privilege::kUsage});
    } else if (!statement.is_grant &&
               std::ranges::count(statement.role_names, kPublicRoleName) > 0) {
      return make_error(ErrorCode::kFeatureNotSupported,
                        "revoking USAGE on schema public from PUBLIC is not supported");
    }
  }
  return grants;
}

Result<std::vector<Grant>> list_routine_grants(const CatalogEditor& editor,
                                               const ast::ChangePrivileges& statement) {
  for (const std::string& name : statement.privilege_names) {
    if (name != get_privilege_name(Privilege::kExecute)) {
      return make_error(ErrorCode::kInvalidGrantOperation,
                        "invalid privilege type {} for a routine", name);
    }
  }
  std::vector<Grant> grants;
  const Catalog& catalog = editor.get_catalog();
  for (const std::string& name : statement.namespace_names) {
    for (const ObjectId id :
         catalog.list_member_ids<RoutineSchema>(TRY(editor.resolve_user_namespace(name)))) {
      const bool is_procedure =
          catalog.find_object<RoutineSchema>(id)->kind == RoutineKind::kProcedure;
      if (statement.target != (is_procedure ? Target::kFunctions : Target::kProcedures))
        grants.push_back({id, Privilege::kExecute});
    }
  }
  for (const ast::RoutineName& name : statement.routines) {
    grants.push_back({TRY(resolve_routine(editor.get_context(), name))->id, Privilege::kExecute});
  }
  return grants;
}

// A new routine is public, so it records this privilege itself.
Result<void> set_public_access(CatalogEditor& editor, std::span<const Grant> grants,
                               bool is_public) {
  for (const Grant grant : grants) {
    RoutineSchema routine = *editor.get_catalog().find_object<RoutineSchema>(grant.relation_id);
    routine.is_public = is_public;
    TRY(editor.put_object(std::move(routine)));
  }
  return {};
}

Result<std::vector<Grant>> list_grants(CatalogEditor& editor,
                                       const ast::ChangePrivileges& statement) {
  using enum Privilege;
  if (statement.target == Target::kNamespaces) return list_namespace_grants(editor, statement);
  if (statement.target >= Target::kFunctions) return list_routine_grants(editor, statement);
  std::vector<Grant> grants;
  for (const ObjectId id : TRY(resolve_targets(editor, statement))) {
    const bool is_sequence = editor.get_catalog().find_object<SequenceSchema>(id) != nullptr;
    const std::vector applicable = is_sequence
                                       ? std::vector{kSelect, kUpdate, kUsage}
                                       : std::vector{kSelect, kInsert, kUpdate, kDelete, kTruncate};
    if (statement.privilege_names.empty()) {
      for (const Privilege privilege : applicable) {
        grants.push_back({id, privilege});
      }
    }
    for (const std::string& name : statement.privilege_names) {
      grants.push_back({id, TRY(resolve_privilege(name))});
      if (std::ranges::count(applicable, grants.back().privilege) == 0) {
        return make_error(ErrorCode::kInvalidGrantOperation, "invalid privilege type {} for a {}",
                          name, is_sequence ? "sequence" : "table");
      }
    }
  }
  return grants;
}

Result<RoleSchema> resolve_grantee(CatalogEditor& editor, const std::string& name) {
  if (name != kPublicRoleName) return *TRY(resolve_role(editor, name));
  const RoleSchema* role = editor.get_catalog().find_role(name);
  return role != nullptr ? *role : RoleSchema{.id = editor.allocate_id(), .name = name};
}

}  // namespace

Result<void> define_role(CatalogEditor& editor, const ast::DefineRole& statement) {
  RoleSchema role = statement.is_new ? TRY(create_role(editor, statement.name))
                                     : *TRY(resolve_role(editor, statement.name));
  role.can_log_in = statement.can_log_in.value_or(role.can_log_in);
  role.is_superuser = statement.is_superuser.value_or(role.is_superuser);
  role.can_replicate = statement.can_replicate.value_or(role.can_replicate);
  if (statement.password) role.verifier = TRY(create_verifier(*statement.password));
  return editor.put_object(std::move(role));
}

Result<void> drop_roles(CatalogEditor& editor, const ast::DropRoles& statement) {
  for (const std::string& name : statement.names) {
    const Result<const RoleSchema*> role = resolve_role(editor, name);
    if (!role && statement.if_exists && role.error()->code == ErrorCode::kUndefinedObject) {
      editor.add_notice(ErrorCode::kSuccessfulCompletion, "{}, skipping", role.error()->message);
      continue;
    }
    const ObjectId id = TRY(role)->id;
    if (id == editor.get_context().role_id) {
      return make_error(ErrorCode::kObjectInUse, "current user cannot be dropped");
    }
    if (id == editor.get_context().session_role_id)
      return make_error(ErrorCode::kObjectInUse, "session user cannot be dropped");
    TRY(editor.erase_object(id));
  }
  return {};
}

Result<void> change_privileges(CatalogEditor& editor, const ast::ChangePrivileges& statement) {
  const std::vector<Grant> changed_grants = TRY(list_grants(editor, statement));
  for (const std::string& name : statement.role_names) {
    // Grants do not affect the superuser of the cluster file.
    if (names_cluster_superuser(editor, name)) continue;
    if (name == kPublicRoleName && statement.target >= Target::kFunctions) {
      TRY(set_public_access(editor, changed_grants, statement.is_grant));
      continue;
    }
    RoleSchema role = TRY(resolve_grantee(editor, name));
    std::set<Grant> grants(role.grants.begin(), role.grants.end());
    std::erase_if(grants, [&](Grant grant) {
      return editor.get_catalog().find_any_object(grant.relation_id) == nullptr;
    });
    for (const Grant grant : changed_grants) {
      if (statement.is_grant) {
        grants.insert(grant);
      } else {
        grants.erase(grant);
      }
    }
    role.grants.assign(grants.begin(), grants.end());
    TRY(editor.put_object(std::move(role)));
  }
  return {};
}

Result<void> check_owner_change(CatalogEditor& editor, const ast::ChangeOwner& statement) {
  using Kind = ast::ChangeOwner::Kind;
  const ast::QualifiedName& name = statement.name;
  if (statement.kind == Kind::kRelation &&
      !TRY(editor.resolve_relation(name, statement.if_exists))) {
    return {};
  }
  if (statement.kind == Kind::kSchema) TRY(editor.resolve_user_namespace(name.name));
  if (statement.kind == Kind::kType) {
    TRY(resolve_type_schema(editor.get_catalog(), name.schema, name.name,
                            editor.get_context().get_search_path()));
  }
  return check_owner(editor, statement.role_name);
}

Result<void> check_owner(const CatalogEditor& editor, const std::string& owner) {
  // Only a superuser can execute the statement, so CURRENT_USER is one.
  if (owner.empty() || names_cluster_superuser(editor, owner) ||
      TRY(resolve_role(editor, owner))->is_superuser) {
    return {};
  }
  Failure failure = make_error(ErrorCode::kFeatureNotSupported,
                               R"(OWNER TO role "{}", which is not a superuser, is not supported)",
                               resolve_role_name(editor.get_context(), owner).name);
  failure.value()->hint = "Use GRANT, and pass --no-owner to pg_dump or pg_restore.";
  return failure;
}

}  // namespace quorate
