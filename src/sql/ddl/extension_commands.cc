#include "sql/ddl/extension_commands.h"

#include "sql/catalog/extensions.h"
#include "sql/ddl/drop.h"

namespace quorate {

Result<void> create_extension(CatalogEditor& editor, const ast::CreateExtension& statement) {
  const std::string& name = statement.name.name;
  if (find_installed_extension(editor.get_catalog(), find_available_extension(name)) == nullptr) {
    const ObjectId namespace_id = TRY(editor.resolve_user_namespace(statement.name.schema));
    return editor.put_object(ExtensionSchema{TRY(editor.allocate_member_id(namespace_id)), name});
  }
  if (!statement.if_not_exists)
    return make_error(ErrorCode::kDuplicateObject, R"(extension "{}" already exists)", name);
  editor.add_notice(ErrorCode::kDuplicateObject, R"(extension "{}" already exists, skipping)",
                    name);
  return {};
}

Result<void> drop_extensions(CatalogEditor& editor, const ast::DropExtensions& statement) {
  std::vector<ObjectId> ids;
  for (const std::string& name : statement.names) {
    if (const ExtensionSchema* extension =
            find_installed_extension(editor.get_catalog(), find_available_extension(name))) {
      ids.push_back(extension->id);
    } else if (statement.if_exists) {
      editor.add_notice(ErrorCode::kSuccessfulCompletion,
                        R"(extension "{}" does not exist, skipping)", name);
    } else {
      return make_error(ErrorCode::kUndefinedObject, R"(extension "{}" does not exist)", name);
    }
  }
  return drop_objects(editor, ids, statement.cascades);
}

}  // namespace quorate
