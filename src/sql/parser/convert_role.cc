#include <absl/strings/ascii.h>

#include "sql/catalog/role.h"
#include "sql/parser/convert_ddl.h"
#include "sql/parser/convert_routine.h"
#include "sql/parser/keywords.h"

namespace quorate {
namespace {

std::vector<std::string> convert_role_names(const List* roles) {
  std::vector<std::string> names;
  for (const RoleSpec* role : get_elements<RoleSpec>(roles)) {
    names.push_back(convert_role_name(*role));
  }
  return names;
}

// Returns whether option asks for what every role has, as NOCREATEDB does.
bool is_default_role_option(const DefElem& option) {
  return option.arg != nullptr && get_tag(option.arg) == T_Boolean &&
         cast_node<Boolean>(option.arg).boolval == (std::string_view(option.defname) == "inherit");
}

Result<ast::DdlStatement> convert_role_definition(ast::DefineRole role, const List* options) {
  for (const DefElem* option : get_elements<DefElem>(options)) {
    const std::string name = option->defname;
    if (name == "canlogin") {
      role.can_log_in = TRY(convert_boolean_option(*option));
    } else if (name == "superuser") {
      role.is_superuser = TRY(convert_boolean_option(*option));
    } else if (name == "isreplication") {
      role.can_replicate = TRY(convert_boolean_option(*option));
    } else if (name == "password") {
      TRY(reject_parameter(option->arg));
      role.password = option->arg == nullptr ? "" : get_string(option->arg);
    } else if (!is_default_role_option(*option)) {
      return make_unsupported_error("the role option " + absl::AsciiStrToUpper(name),
                                    option->location);
    }
  }
  const char* tag = role.is_new ? "CREATE ROLE" : "ALTER ROLE";
  return ast::DdlStatement{.body = std::move(role), .tag = tag};
}

Result<ast::ChangePrivileges::Target> convert_grant_target(ObjectType type) {
  using enum ast::ChangePrivileges::Target;
  if (type == OBJECT_TABLE) return kTables;
  if (type == OBJECT_SEQUENCE) return kSequences;
  if (type == OBJECT_SCHEMA) return kNamespaces;
  if (type == OBJECT_FUNCTION) return kFunctions;
  if (type == OBJECT_PROCEDURE) return kProcedures;
  if (type == OBJECT_ROUTINE) return kRoutines;
  return make_unsupported_error("a privilege on anything but schemas, relations and routines");
}

Result<ast::DdlStatement> convert_grant(const GrantStmt& statement) {
  if (statement.grant_option) return make_unsupported_error("GRANT OPTION");
  if (statement.grantor != nullptr) return make_unsupported_error("GRANTED BY");
  ast::ChangePrivileges change{.is_grant = statement.is_grant,
                               .target = TRY(convert_grant_target(statement.objtype)),
                               .role_names = convert_role_names(statement.grantees)};
  if (statement.objtype == OBJECT_SCHEMA || statement.targtype != ACL_TARGET_OBJECT) {
    change.namespace_names = convert_strings(statement.objects);
  } else if (change.target >= ast::ChangePrivileges::Target::kFunctions) {
    change.routines = TRY(convert_routine_names(statement.objects, statement.objtype));
  } else {
    change.relations = TRY(convert_table_names(statement.objects));
  }
  for (const AccessPriv* privilege : get_elements<AccessPriv>(statement.privileges)) {
    if (privilege->cols != nullptr) return make_unsupported_error("a privilege on columns");
    change.privilege_names.emplace_back(privilege->priv_name);
  }
  return ast::DdlStatement{.body = std::move(change),
                           .tag = statement.is_grant ? "GRANT" : "REVOKE"};
}

}  // namespace

std::string convert_role_name(const RoleSpec& role) {
  if (role.roletype == ROLESPEC_PUBLIC) return std::string(kPublicRoleName);
  if (role.roletype == ROLESPEC_SESSION_USER) return std::string(ast::kSessionRoleName);
  return copy_string(role.rolename);
}

Result<std::optional<ast::DdlStatement>> convert_owner_change(const Node* node,
                                                              std::string_view statement_text) {
  ast::ChangeOwner change;
  if (get_tag(node) == T_AlterTableStmt) {
    const auto& statement = cast_node<AlterTableStmt>(node);
    const auto commands = get_elements<AlterTableCmd>(statement.cmds);
    if (commands.size() != 1 || commands[0]->subtype != AT_ChangeOwner) return std::nullopt;
    change = {.name = TRY(convert_table_name(*statement.relation)),
              .if_exists = statement.missing_ok,
              .role_name = convert_role_name(*commands[0]->newowner)};
  } else if (get_tag(node) == T_AlterOwnerStmt) {
    const auto& statement = cast_node<AlterOwnerStmt>(node);
    if (statement.objectType == OBJECT_TYPE || statement.objectType == OBJECT_DOMAIN) {
      change = {.kind = ast::ChangeOwner::Kind::kType,
                .name = TRY(convert_qualified_name(&cast_node<List>(statement.object)))};
    } else if (statement.objectType == OBJECT_SCHEMA) {
      change = {.kind = ast::ChangeOwner::Kind::kSchema,
                .name = {.name = std::string(get_string(statement.object))}};
    } else {
      return std::nullopt;
    }
    change.role_name = convert_role_name(*statement.newowner);
  } else {
    return std::nullopt;
  }
  return ast::DdlStatement{std::move(change), get_command_name(statement_text)};
}

Result<std::optional<ast::DdlStatement>> convert_role_statement(const Node* node) {
  switch (get_tag(node)) {
    case T_CreateRoleStmt: {
      const auto& statement = cast_node<CreateRoleStmt>(node);
      return convert_role_definition({.name = statement.role,
                                      .is_new = true,
                                      .can_log_in = statement.stmt_type == ROLESTMT_USER},
                                     statement.options);
    }
    case T_AlterRoleStmt: {
      const auto& statement = cast_node<AlterRoleStmt>(node);
      return convert_role_definition({.name = convert_role_name(*statement.role)},
                                     statement.options);
    }
    case T_DropRoleStmt: {
      const auto& statement = cast_node<DropRoleStmt>(node);
      return ast::DdlStatement{.body = ast::DropRoles{.names = convert_role_names(statement.roles),
                                                      .if_exists = statement.missing_ok},
                               .tag = "DROP ROLE"};
    }
    case T_GrantStmt:
      return convert_grant(cast_node<GrantStmt>(node));
    case T_GrantRoleStmt:
      return make_unsupported_error("role membership");
    default:
      return std::nullopt;
  }
}

}  // namespace quorate
