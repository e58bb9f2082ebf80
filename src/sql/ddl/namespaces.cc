#include "sql/ddl/namespaces.h"

#include "sql/ddl/drop.h"
#include "sql/ddl/publications.h"
#include "sql/ddl/role_commands.h"
#include "sql/plan/privileges.h"

namespace quorate {
namespace {

Result<void> drop_namespace(CatalogEditor& editor, ObjectId id, bool cascades) {
  const Catalog& catalog = editor.get_catalog();
  const std::vector<ObjectId> member_ids =
      catalog.list_member_ids<ViewSchema, TableSchema, SequenceSchema, RoutineSchema, TypeSchema,
                              ExtensionSchema>(id);
  if (!member_ids.empty()) {
    if (!cascades) {
      return make_error(ErrorCode::kDependentObjectsStillExist,
                        "cannot drop schema {} without CASCADE because it is not empty",
                        catalog.get_namespace_name(id));
    }
    editor.add_notice(ErrorCode::kSuccessfulCompletion, "drop cascades to the objects in schema {}",
                      catalog.get_namespace_name(id));
  }
  TRY(drop_objects(editor, member_ids, cascades));
  TRY(drop_empty_namespace(editor, id, cascades));
  if (id != kPublicNamespaceId) return {};
  TRY(remove_publication_member(editor, id));
  return editor.set_option({}, kDroppedPublicOptionName, "");
}

}  // namespace

Result<void> create_namespace(CatalogEditor& editor, const ast::CreateNamespace& statement) {
  TRY(check_owner(editor, statement.owner_name));
  std::string name = statement.name;
  if (name.empty()) name = resolve_role_name(editor.get_context(), statement.owner_name).name;
  if (name.starts_with("pg_")) {
    return make_error(ErrorCode::kReservedName, R"(schema name "{}" is reserved)", name);
  }
  if (editor.get_catalog().find_namespace(name)) {
    if (!statement.if_not_exists) {
      return make_error(ErrorCode::kDuplicateSchema, R"(schema "{}" already exists)", name);
    }
    editor.add_notice(ErrorCode::kDuplicateSchema, R"(schema "{}" already exists, skipping)", name);
    return {};
  }
  if (name == kPublicNamespace) return editor.set_option({}, kDroppedPublicOptionName, {});
  return editor.put_object(NamespaceSchema{editor.allocate_id(), std::move(name)});
}

Result<void> drop_namespaces(CatalogEditor& editor, const ast::DropNamespaces& statement) {
  for (const std::string& name : statement.names) {
    if (statement.if_exists && !editor.get_catalog().find_namespace(name)) {
      editor.add_notice(ErrorCode::kSuccessfulCompletion, R"(schema "{}" does not exist, skipping)",
                        name);
      continue;
    }
    TRY(drop_namespace(editor, TRY(editor.resolve_user_namespace(name)), statement.cascades));
  }
  return {};
}

Result<void> set_namespace_comment(CatalogEditor& editor,
                                   const ast::SetNamespaceComment& statement) {
  return editor.set_option({TRY(editor.resolve_user_namespace(statement.name))}, kCommentOptionName,
                           statement.text);
}

}  // namespace quorate
