#include "sql/ddl/ddl.h"

#include "base/overloaded.h"
#include "sql/catalog/relation_uses.h"
#include "sql/ddl/alter_table.h"
#include "sql/ddl/catalog_editor.h"
#include "sql/ddl/comments.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/domains.h"
#include "sql/ddl/drop.h"
#include "sql/ddl/extension_commands.h"
#include "sql/ddl/namespaces.h"
#include "sql/ddl/partition_commands.h"
#include "sql/ddl/partition_inheritance.h"
#include "sql/ddl/publications.h"
#include "sql/ddl/reindex.h"
#include "sql/ddl/role_commands.h"
#include "sql/ddl/routines.h"
#include "sql/ddl/row_type_uses.h"
#include "sql/ddl/scan_plan.h"
#include "sql/ddl/sequences.h"
#include "sql/ddl/tables.h"
#include "sql/ddl/temporary_definitions.h"
#include "sql/ddl/triggers.h"
#include "sql/ddl/types.h"
#include "sql/ddl/views.h"
#include "sql/plan/privileges.h"

namespace quorate {
namespace {

// Returns whether PostgreSQL takes an ACCESS EXCLUSIVE lock on the tables that statement changes
// and keeps. A standalone DROP INDEX can be CONCURRENTLY.
bool excludes_readers(const ast::DdlStatement& statement, bool is_standalone) {
  if (const auto* body = std::get_if<ast::AlterTable>(&statement.body))
    return std::ranges::any_of(body->actions, is_access_exclusive);
  if (const auto* body = std::get_if<ast::ChangeTrigger>(&statement.body)) return !body->comment;
  const auto* drop = std::get_if<ast::DropObjects>(&statement.body);
  if (drop != nullptr) return drop->kind != ast::ObjectKind::kIndex || !is_standalone;
  return std::holds_alternative<ast::DropRoutines>(statement.body);
}

// Also marks the parents of the foreign keys that editor has removed.
void mark_exclusive_locks(CatalogEditor& editor, const Catalog& old_catalog) {
  for (const ObjectId id : editor.get_context().used_trees.get_altered_table_ids()) {
    const auto* old_table = old_catalog.find_object<TableSchema>(id);
    const auto* table = editor.get_catalog().find_object<TableSchema>(id);
    if (old_table == nullptr || old_table == table) continue;
    editor.get_transaction().mark_schema_change(get_exclusive_lock_id(id));
    for (const ForeignKey& key : old_table->foreign_keys) {
      if (key.inherited_id != 0) continue;
      if (table == nullptr || std::ranges::count(table->foreign_keys, key.id, &ForeignKey::id) == 0)
        editor.get_transaction().mark_schema_change(get_exclusive_lock_id(key.parent_table_id));
    }
  }
}

}  // namespace

bool is_access_exclusive(const ast::TableAction& action) {
  const auto* constraint = std::get_if<ast::ConstraintDefinition>(&action);
  if (constraint != nullptr) return !std::holds_alternative<ast::ForeignKeyDefinition>(*constraint);
  if (const auto* hint = std::get_if<ast::SetColumnHint>(&action)) return hint->is_storage_option;
  return !std::holds_alternative<ast::ValidateConstraint>(action) &&
         !std::holds_alternative<ast::EnableTriggers>(action);
}

Result<DdlResult> execute_ddl(const ast::DdlStatement& statement, const DdlParameters& parameters,
                              StatementContext& context, std::shared_ptr<const Catalog> catalog,
                              bool is_standalone) {
  const Result<void> permission = check_ddl_privileges(context, statement);
  if (!permission && !is_allowed_for_temporary_owner(statement)) return Failure(permission.error());
  const Catalog& old_catalog = *catalog;
  const bool is_temporary = has_only_temporary_targets(context, statement);
  const std::unique_ptr<CatalogEditor> owner =
      is_temporary ? CatalogEditor::create_temporary(context, std::move(catalog))
                   : TRY(CatalogEditor::create(context, std::move(catalog)));
  CatalogEditor& editor = *owner;
  if (!permission) editor.restrict_to_own_objects(permission.error());
  if (const auto* alteration = std::get_if<ast::AlterTable>(&statement.body))
    TRY(add_row_type_dependencies(editor, *alteration));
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
          [&](const ast::AttachPartition& body) { return attach_partition(editor, body); },
          [&](const ast::DetachPartition& body) {
            return detach_partition(editor, body, is_standalone);
          },
          [&](const ast::RenameObject& body) { return rename_object(editor, body); },
          [&](const ast::SetComment& body) { return set_comment(editor, body); },
          [&](const ast::CreateEnum& body) { return create_enum(editor, body); },
          [&](const ast::AddEnumValue& body) { return add_enum_value(editor, body); },
          [&](const ast::CreateComposite& body) { return create_composite(editor, body); },
          [&](const ast::CreateDomain& body) { return create_domain(editor, body); },
          [&](const ast::AlterDomain& body) { return alter_domain(editor, body); },
          [&](const ast::SetTypeComment& body) { return set_type_comment(editor, body); },
          [&](const ast::RenameType& body) { return rename_type(editor, body); },
          [&](const ast::DropTypes& body) { return drop_types(editor, body); },
          [&](const ast::CreateNamespace& body) { return create_namespace(editor, body); },
          [&](const ast::DropNamespaces& body) { return drop_namespaces(editor, body); },
          [&](const ast::SetNamespaceComment& body) { return set_namespace_comment(editor, body); },
          [&](const ast::CreateExtension& body) { return create_extension(editor, body); },
          [&](const ast::DropExtensions& body) { return drop_extensions(editor, body); },
          [&](const ast::CreateRoutine& body) { return create_routine(editor, body); },
          [&](const ast::AlterRoutine& body) { return alter_routine(editor, body); },
          [&](const ast::DropRoutines& body) { return drop_routines(editor, body); },
          [&](const ast::CreateTrigger& body) { return create_trigger(editor, body); },
          [&](const ast::ChangeTrigger& body) { return change_trigger(editor, body); },
          [&](const ast::DefinePublication& body) { return define_publication(editor, body); },
          [&](const ast::DropPublications& body) { return drop_publications(editor, body); },
          [&](const ast::DefineRole& body) { return define_role(editor, body); },
          [&](const ast::DropRoles& body) { return drop_roles(editor, body); },
          [&](const ast::ChangePrivileges& body) { return change_privileges(editor, body); },
          [&](const ast::ChangeOwner& body) { return check_owner_change(editor, body); },
      },
      statement.body));
  TRY(check_temporary_definitions(editor));
  for (const ObjectId id : editor.get_replaced_relation_ids()) {
    TRY(check_row_type_uses(editor, old_catalog, id));
  }
  if (is_temporary) return editor.take_result();
  TRY(update_all_partitions(editor, old_catalog));
  if (excludes_readers(statement, is_standalone)) mark_exclusive_locks(editor, old_catalog);
  if (editor.has_changed_type_name()) TRY(rebuild_type_name_indexes(editor));
  if (editor.has_changed_type_name() || has_changed_partitioned_table(editor, old_catalog))
    TRY(update_published_tables(editor));
  if (!TRY(read_proposals(*context.transaction)).empty()) {
    editor.get_result().tasks.push_back({.kind = PostCommitTask::Kind::kEraseProposals});
  }
  if (std::ranges::any_of(context.used_trees.get_altered_table_ids(), [&](ObjectId id) {
        const auto* table = old_catalog.find_object<TableSchema>(id);
        return table != nullptr && may_have_scan_plan(*table);
      })) {
    editor.get_result().tasks.push_back({.kind = PostCommitTask::Kind::kEraseScanPlans});
  }
  return editor.take_result();
}

}  // namespace quorate
