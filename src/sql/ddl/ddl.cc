#include "sql/ddl/ddl.h"

#include <algorithm>
#include <tuple>

#include "base/overloaded.h"
#include "sql/ddl/alter_table.h"
#include "sql/ddl/catalog_editor.h"
#include "sql/ddl/comments.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/drop.h"
#include "sql/ddl/enums.h"
#include "sql/ddl/namespaces.h"
#include "sql/ddl/reindex.h"
#include "sql/ddl/role_commands.h"
#include "sql/ddl/sequences.h"
#include "sql/ddl/tables.h"
#include "sql/ddl/views.h"
#include "sql/plan/privileges.h"

namespace quorate {
namespace {

bool have_same_type_names(const Catalog& left, const Catalog& right) {
  const auto get_key = [](const EnumSchema* schema) { return std::tie(schema->id, schema->name); };
  return std::ranges::equal(left.list_objects<EnumSchema>(), right.list_objects<EnumSchema>(), {},
                            get_key, get_key);
}

}  // namespace

Result<DdlResult> execute_ddl(const ast::DdlStatement& statement, const DdlParameters& parameters,
                              StatementContext& context, std::shared_ptr<const Catalog> catalog,
                              bool is_standalone) {
  TRY(check_ddl_privileges(context, statement));
  const std::unique_ptr<CatalogEditor> owner =
      TRY(CatalogEditor::create(context, std::move(catalog)));
  CatalogEditor& editor = *owner;
  const Catalog& old_catalog = editor.get_catalog();
  TRY(std::visit(
      Overloaded{
          [&](const ast::CreateTable& body) { return create_table(editor, body); },
          [&](const ast::CreateTableAs& body) { return create_table_as(editor, body, parameters); },
          [&](const ast::CreateIndex& body) { return create_index(editor, body, is_standalone); },
          [&](const ast::Reindex& body) { return reindex_relation(editor, body, is_standalone); },
          [&](const ast::CreateView& body) { return create_view(editor, body); },
          [&](const ast::CreateSequence& body) { return create_sequence(editor, body); },
          [&](const ast::AlterSequence& body) { return alter_sequence(editor, body); },
          [&](const ast::DropObjects& body) { return drop_objects(editor, body); },
          [&](const ast::Truncate& body) { return truncate_tables(editor, body); },
          [&](const ast::AlterTable& body) { return alter_table(editor, body, is_standalone); },
          [&](const ast::RenameObject& body) { return rename_object(editor, body); },
          [&](const ast::SetComment& body) { return set_comment(editor, body); },
          [&](const ast::CreateEnum& body) { return create_enum(editor, body); },
          [&](const ast::AddEnumValue& body) { return add_enum_value(editor, body); },
          [&](const ast::RenameEnum& body) { return rename_enum(editor, body); },
          [&](const ast::DropEnums& body) { return drop_enums(editor, body); },
          [&](const ast::CreateNamespace& body) { return create_namespace(editor, body); },
          [&](const ast::DropNamespaces& body) { return drop_namespaces(editor, body); },
          [&](const ast::SetNamespaceComment& body) { return set_namespace_comment(editor, body); },
          [&](const ast::DefineRole& body) { return define_role(editor, body); },
          [&](const ast::DropRoles& body) { return drop_roles(editor, body); },
          [&](const ast::ChangePrivileges& body) { return change_privileges(editor, body); },
          [&](const ast::ChangeOwner& body) { return check_owner_change(editor, body); },
      },
      statement.body));
  if (!have_same_type_names(old_catalog, editor.get_catalog()))
    TRY(rebuild_type_name_indexes(editor));
  if (!TRY(read_proposals(*context.transaction)).empty()) {
    editor.get_result().tasks.push_back({.kind = PostCommitTask::Kind::kEraseProposals});
  }
  return editor.take_result();
}

}  // namespace quorate
