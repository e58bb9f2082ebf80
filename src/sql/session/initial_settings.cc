#include "sql/session/initial_settings.h"

#include "sql/catalog/database_locale.h"
#include "sql/ddl/catalog_editor.h"
#include "sql/plan/privileges.h"
#include "sql/system/catalog_listing.h"

namespace quorate {
namespace {

using Scope = OptionOwner::Scope;

// Every writer keeps the stored settings in memory, and a backup writes each as one statement.
constexpr std::size_t kMaxStoredValueBytes = std::size_t{64} << 10U;

Result<ObjectId> resolve_role_id(const SessionContext& context, const std::string& name) {
  const NamedRole named = resolve_role_name(context, name);
  for (const RoleSchema& role : list_roles(context)) {
    if (named.matches_role(role.id, role.name)) return role.id;
  }
  return make_error(ErrorCode::kUndefinedObject, R"(role "{}" does not exist)", named.name);
}

Result<OptionOwner> resolve_owner(const ast::SetInitialSetting& statement,
                                  const SessionContext& context) {
  OptionOwner owner{.scope = Scope::kSettings};
  if (statement.role_name) owner.object_id = TRY(resolve_role_id(context, *statement.role_name));
  if (const std::string& name = statement.database_name; !name.empty()) {
    // A backup uses the alias, because it can be restored into a database of another name.
    if (name != context.database_name && name != "current_database") {
      return make_error(ErrorCode::kInvalidCatalogName, R"(database "{}" does not exist)", name);
    }
    owner.scope = Scope::kDatabaseSettings;
  }
  if (owner.object_id == context.role_id || is_superuser(*context.catalog, context.role_id))
    return owner;
  return make_error(ErrorCode::kInsufficientPrivilege,
                    "permission denied: only a superuser can change the settings of other roles");
}

// As in PostgreSQL, only a superuser stores or removes privileged settings and those that
// applications define.
bool may_store(const SessionContext& context, std::string_view name) {
  const SettingDefinition* definition = find_setting_definition(name);
  return (definition != nullptr && definition->kind != SettingKind::kPrivileged) ||
         is_superuser(*context.catalog, context.role_id);
}

Result<void> set_locale(CatalogEditor& editor, std::string_view locale_name) {
  const std::optional<CharacterType> type = find_character_type(locale_name);
  if (!type) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      R"(lc_ctype "{}" is not supported: only C and C.utf8 are)", locale_name);
  }
  const Catalog& catalog = editor.get_catalog();
  if (type == get_character_type(catalog)) return {};
  if (!catalog.list_objects<TableSchema>().empty()) {
    return make_error(ErrorCode::kCannotChangeSetting,
                      "lc_ctype cannot be changed while the database has tables, because their "
                      "indexes and constraints depend on it");
  }
  return editor.set_option({}, kLocaleOptionName, std::string(get_locale_name(*type)));
}

Result<void> store_setting(CatalogEditor& editor, const SessionContext& context, OptionOwner owner,
                           const ast::SettingAssignment& assignment) {
  if (assignment.name == kLocaleOptionName && assignment.value &&
      owner == OptionOwner{.scope = Scope::kDatabaseSettings}) {
    return set_locale(editor, *assignment.value);
  }
  if (assignment.value && assignment.value->size() > kMaxStoredValueBytes) {
    return make_error(ErrorCode::kProgramLimitExceeded,
                      R"(the value of parameter "{}" has {} bytes, but at most {} can be stored)",
                      assignment.name, assignment.value->size(), kMaxStoredValueBytes);
  }
  const std::string name =
      TRY(context.settings.validate_initial_value(assignment.name, assignment.value));
  if (!may_store(context, name)) {
    return make_error(ErrorCode::kInsufficientPrivilege,
                      R"(permission denied to set parameter "{}")", name);
  }
  return editor.set_option(owner, name, assignment.value);
}

}  // namespace

Result<DdlResult> set_initial_setting(const ast::SetInitialSetting& statement,
                                      SessionContext& context) {
  const OptionOwner owner = TRY(resolve_owner(statement, context));
  const std::unique_ptr<CatalogEditor> editor =
      TRY(CatalogEditor::create(context, context.get_catalog()));
  ast::SettingAssignment assignment = statement.assignment;
  if (statement.copies_current_value)
    assignment.value = TRY(context.settings.get_setting(assignment.name)).value;
  if (assignment.name.empty()) {
    for (const ObjectOption* option : editor->get_catalog().list_options(owner)) {
      if (may_store(context, option->name)) TRY(editor->erase_object(option->id));
    }
  } else {
    TRY(store_setting(*editor, context, owner, assignment));
  }
  return editor->take_result();
}

std::vector<SettingValue> list_initial_settings(const Catalog& catalog, ObjectId role_id) {
  std::vector<SettingValue> settings;
  for (const ObjectId owner_id : {ObjectId{0}, role_id}) {
    for (const Scope scope : {Scope::kSettings, Scope::kDatabaseSettings}) {
      for (const ObjectOption* option : catalog.list_options({owner_id, scope})) {
        settings.push_back({option->name, option->value});
      }
    }
  }
  return settings;
}

}  // namespace quorate
