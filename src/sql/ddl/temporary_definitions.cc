#include "sql/ddl/temporary_definitions.h"

#include <algorithm>
#include <ranges>

#include "base/overloaded.h"
#include "sql/ddl/dependencies.h"
#include "sql/ddl/drop.h"

namespace quorate {
namespace {

template <typename... Bodies>
bool has_any_body(const ast::DdlStatement& statement) {
  return (std::holds_alternative<Bodies>(statement.body) || ...);
}

Failure make_unsupported_error(std::string_view feature) {
  return make_error(ErrorCode::kFeatureNotSupported, "{} is not supported", feature);
}

Result<void> check_temporary_object(const Catalog& catalog, const CatalogObject& object) {
  if (std::holds_alternative<TypeSchema>(object)) return make_unsupported_error("a temporary type");
  // Such a routine runs as the superuser.
  if (const auto* routine = std::get_if<RoutineSchema>(&object);
      routine != nullptr && routine->is_security_definer &&
      catalog.find_option({routine->id}, kOwnerOptionName) != nullptr) {
    return make_error(ErrorCode::kInsufficientPrivilege,
                      "permission denied: SECURITY DEFINER requires a superuser");
  }
  const auto* table = std::get_if<TableSchema>(&object);
  if (table == nullptr) return {};
  if (table->partitioned_table_id != 0)
    return make_unsupported_error("partitioning of temporary tables");
  const auto deletes_rows = [&](ObjectId id) {
    return catalog.find_option({id}, kDeleteOnCommitOptionName) != nullptr;
  };
  if (deletes_rows(table->id) ||
      std::ranges::none_of(table->foreign_keys, deletes_rows, &ForeignKey::parent_table_id)) {
    return {};
  }
  return make_unsupported_error("a foreign key of which only the parent has ON COMMIT DELETE ROWS");
}

Result<void> check_shared_object(const Catalog& catalog, const CatalogObject& object) {
  if (std::ranges::none_of(TRY(list_referenced_ids(catalog, object)), is_temporary_id)) return {};
  if (std::holds_alternative<RoleSchema>(object))
    return make_unsupported_error("a privilege on a temporary object");
  if (std::holds_alternative<ViewSchema>(object)) {
    return make_error(ErrorCode::kInvalidTableDefinition,
                      "cannot create temporary relation in non-temporary schema");
  }
  return make_error(
      std::holds_alternative<PublicationSchema>(object) ? ErrorCode::kInvalidParameterValue
                                                        : ErrorCode::kFeatureNotSupported,
      R"(permanent object "{}" cannot depend on a temporary object)", get_object_name(object));
}

// Returns whether stored SQL that names the shared object id has the same meaning in both catalogs.
bool has_same_interface(const Catalog& old_catalog, const Catalog& catalog, ObjectId id) {
  const CatalogObject* const old_object = old_catalog.find_any_object(id);
  const CatalogObject* const object = catalog.find_any_object(id);
  // Stored SQL resolves a call at each use, so a new overload could capture it.
  if (const auto* routine = std::get_if<RoutineSchema>(old_object);
      routine != nullptr && routine->kind != RoutineKind::kTriggerFunction) {
    for (const RoutineSchema* overload :
         catalog.list_routines(old_catalog.get_namespace_of(id), routine->name)) {
      if (old_catalog.find_any_object(overload->id) == nullptr) return false;
    }
  }
  if (old_object == object || old_object == nullptr) return true;
  if (object == nullptr || get_object_name(*old_object) != get_object_name(*object)) return false;
  const std::span<const ColumnSchema> old_columns = get_object_columns(*old_object);
  const auto is_same_column = [](const ColumnSchema& left, const ColumnSchema& right) {
    return left.id == right.id && left.name == right.name && left.type == right.type;
  };
  return std::ranges::mismatch(old_columns, get_object_columns(*object), is_same_column).in1 ==
         old_columns.end();
}

}  // namespace

// A view is missing, because it would read its tables with the privileges of the superuser.
bool is_allowed_for_temporary_owner(const ast::DdlStatement& statement) {
  return has_any_body<ast::CreateTable, ast::CreateTableAs, ast::CreateIndex, ast::CreateSequence,
                      ast::AlterSequence, ast::AlterTable, ast::RenameObject, ast::DropObjects,
                      ast::CreateRoutine, ast::DropRoutines, ast::CreateTrigger,
                      ast::ChangeTrigger>(statement);
}

bool has_only_temporary_targets(const StatementContext& context,
                                const ast::DdlStatement& statement) {
  const auto is_qualified = [](const ast::QualifiedName& name) {
    return name.schema == kTemporaryNamespace;
  };
  const auto is_new = [&](const ast::QualifiedName& name) {
    if (!name.schema.empty()) return is_qualified(name);
    const SearchPath path = context.get_explicit_search_path();
    return !path.empty() && path.front() == kTemporaryNamespaceId;
  };
  const auto is_relation = [&](const ast::QualifiedName& name) {
    const std::optional<Relation> relation =
        context.catalog->find_relation(name.schema, name.name, context.get_search_path());
    return is_qualified(name) || (relation && is_temporary_id(get_relation_id(*relation)));
  };
  return std::visit(
      Overloaded{
          [&](const ast::CreateTable& body) { return is_new(body.name); },
          [&](const ast::CreateTableAs& body) { return is_new(body.name); },
          [&](const ast::CreateView& body) { return is_new(body.name); },
          [&](const ast::CreateSequence& body) { return is_new(body.name); },
          [&](const ast::CreateRoutine& body) { return is_new(body.name); },
          [&](const ast::CreateIndex& body) { return is_relation(body.table); },
          [&](const ast::CreateTrigger& body) { return is_relation(body.table); },
          [&](const ast::ChangeTrigger& body) { return is_relation(body.table); },
          [&](const ast::AlterTable& body) { return is_relation(body.table); },
          [&](const ast::RenameObject& body) { return is_relation(body.name); },
          [&](const ast::DropObjects& body) {
            return std::ranges::all_of(body.names, is_relation);
          },
          [&](const ast::Truncate& body) { return std::ranges::all_of(body.tables, is_relation); },
          [&](const ast::DropRoutines& body) {
            return std::ranges::all_of(body.names, is_qualified, &ast::RoutineName::name);
          },
          [](const auto& /*body*/) { return false; }},
      statement.body);
}

Result<void> check_temporary_definitions(const CatalogEditor& editor) {
  const Catalog& catalog = editor.get_catalog();
  if (!catalog.has_temporary_objects()) return {};
  for (const ObjectId id : editor.get_written_ids()) {
    const CatalogObject* const object = catalog.find_any_object(id);
    if (object == nullptr) continue;
    TRY(is_temporary_id(id) ? check_temporary_object(catalog, *object)
                            : check_shared_object(catalog, *object));
  }
  return {};
}

Result<std::shared_ptr<const Catalog>> add_temporary_objects(
    const std::shared_ptr<const Catalog>& shared_catalog, const Catalog& source) {
  const Catalog::ObjectMap objects = source.list_temporary_objects();
  for (const auto& [id, object] : objects) {
    for (const ObjectId referenced_id : TRY(list_referenced_ids(source, *object))) {
      if (is_temporary_id(referenced_id) ||
          has_same_interface(source, *shared_catalog, referenced_id)) {
        continue;
      }
      Failure failure = make_error(
          ErrorCode::kObjectNotInPrerequisiteState,
          R"(temporary object "{}" depends on "{}", which another session has dropped, renamed, )"
          "altered or overloaded",
          get_object_name(*object), get_object_name(*source.find_any_object(referenced_id)));
      failure.value()->hint = "Run DISCARD ALL or reconnect, which drops all temporary objects.";
      return failure;
    }
  }
  return Catalog::derive_catalog(shared_catalog, objects);
}

Result<std::shared_ptr<const Catalog>> drop_temporary_objects(
    StatementContext& context, std::shared_ptr<const Catalog> catalog, bool is_commit) {
  std::vector<ObjectId> ids;
  for (const auto& [id, object] : catalog->list_temporary_objects()) {
    if (!is_commit || catalog->find_option({id}, kDropOnCommitOptionName) != nullptr)
      ids.push_back(id);
  }
  if (ids.empty()) return catalog;
  const std::unique_ptr<CatalogEditor> editor =
      CatalogEditor::create_temporary(context, std::move(catalog));
  TRY(drop_objects(*editor, ids, /*cascades=*/true));
  return editor->take_result().catalog;
}

}  // namespace quorate
