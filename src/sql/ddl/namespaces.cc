#include "sql/ddl/namespaces.h"

#include "sql/ddl/drop.h"
#include "sql/ddl/enums.h"
#include "sql/ddl/role_commands.h"
#include "sql/ddl/views.h"

namespace quorate {
namespace {

Result<void> drop_namespace(CatalogEditor& editor, ObjectId id, bool cascades) {
  const Catalog& catalog = editor.get_catalog();
  const std::vector<ObjectId> relation_ids =
      catalog.list_member_ids<ViewSchema, TableSchema, SequenceSchema>(id);
  const std::vector<ObjectId> enum_ids = catalog.list_member_ids<EnumSchema>(id);
  if (const std::size_t member_count = relation_ids.size() + enum_ids.size(); member_count > 0) {
    if (!cascades) {
      return make_error(ErrorCode::kDependentObjectsStillExist,
                        "cannot drop schema {} without CASCADE because it is not empty",
                        catalog.get_namespace_name(id));
    }
    editor.add_notice(ErrorCode::kSuccessfulCompletion, "drop cascades to the objects in schema {}",
                      catalog.get_namespace_name(id));
  }
  TRY(drop_relations_with_dependents(editor, relation_ids));
  for (const ObjectId enum_id : enum_ids) {
    TRY(drop_enum(editor, *catalog.find_object<EnumSchema>(enum_id), cascades));
  }
  const std::string description = fmt::format("schema {}", catalog.get_namespace_name(id));
  TRY(add_missing_dependencies(editor, id));
  TRY(drop_dependent_views(editor, id, description, cascades));
  TRY(drop_dependent_expressions(editor, id, description, cascades));
  if (id == kPublicNamespaceId) TRY(editor.set_option({}, kDroppedPublicOptionName, ""));
  return editor.erase_object(id);
}

}  // namespace

Result<void> create_namespace(CatalogEditor& editor, const ast::CreateNamespace& statement) {
  TRY(check_owner(editor, statement.owner_name));
  std::string name = statement.name.empty() ? statement.owner_name : statement.name;
  if (name.empty()) name = editor.get_context().user_name;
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
