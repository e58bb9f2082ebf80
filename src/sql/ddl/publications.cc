#include "sql/ddl/publications.h"

#include "base/codec.h"
#include "sql/catalog/catalog_codec.h"
#include "sql/catalog/object_names.h"
#include "sql/catalog/published_table.h"
#include "sql/ddl/role_commands.h"

namespace quorate {
namespace {

using MemberChange = ast::DefinePublication::MemberChange;

Result<void> check_unused_name(const Catalog& catalog, std::string_view name) {
  if (find_publication(catalog, name) == nullptr) return {};
  return make_error(ErrorCode::kDuplicateObject, R"(publication "{}" already exists)", name);
}

struct NamedMember {
  ObjectId id = 0;
  std::string description;
};

Result<std::vector<NamedMember>> resolve_members(CatalogEditor& editor,
                                                 const ast::DefinePublication& statement) {
  std::vector<NamedMember> members;
  const auto add_member = [&](ObjectId id, std::string_view kind, std::string_view name) {
    if (std::ranges::count(members, id, &NamedMember::id) == 0)
      members.push_back({id, fmt::format(R"({} "{}")", kind, name)});
  };
  for (const ast::QualifiedName& name : statement.tables) {
    add_member(TRY(editor.resolve_table(name))->id, "relation", name.name);
  }
  for (const std::string& name : statement.namespace_names) {
    const ObjectId id = TRY(editor.resolve_user_namespace(name));
    add_member(id, "schema", editor.get_catalog().get_namespace_name(id));
  }
  return members;
}

Result<void> change_members(CatalogEditor& editor, const ast::DefinePublication& statement,
                            PublicationSchema& publication) {
  const std::vector<NamedMember> members = TRY(resolve_members(editor, statement));
  if (!members.empty() && publication.has_all_tables) {
    return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                      R"(publication "{}" is defined as FOR ALL TABLES)", publication.name);
  }
  const MemberChange change = statement.member_change;
  if (change == MemberChange::kSet) publication.members.clear();
  for (const auto& [id, description] : members) {
    const auto member = std::ranges::find(publication.members, id, &PublicationMember::object_id);
    if (member == publication.members.end()) {
      if (change == MemberChange::kDrop) {
        return make_error(ErrorCode::kUndefinedObject, R"({} is not part of publication "{}")",
                          description, publication.name);
      }
      publication.members.push_back({editor.allocate_id(), id});
    } else if (change == MemberChange::kDrop) {
      publication.members.erase(member);
    } else {
      return make_error(ErrorCode::kDuplicateObject, R"({} is already member of publication "{}")",
                        description, publication.name);
    }
  }
  return {};
}

Result<void> check_identity_index(const TableSchema& table, const IndexSchema& index) {
  if (!index.is_unique() || index.has_expressions() || !index.is_readable) {
    return make_error(ErrorCode::kWrongObjectType,
                      R"(index "{}" cannot be a replica identity, because it is not unique, or is )"
                      "partial, invalid or on an expression",
                      index.name);
  }
  for (const std::uint16_t column_index : index.get_column_indexes()) {
    if (table.columns[column_index].is_not_null) continue;
    return make_error(ErrorCode::kWrongObjectType,
                      R"(column "{}" of the replica identity index "{}" must be NOT NULL)",
                      table.columns[column_index].name, index.name);
  }
  return {};
}

// Returns the namespace and name of a user type, or only the name of a built-in one.
std::pair<std::string, std::string> get_type_name(const Catalog& catalog, TypeId type) {
  const CatalogObject* object = catalog.find_type_object(type);
  if (object == nullptr) return {"", std::string(get_type_info(type).name)};
  return {std::string(catalog.get_namespace_of(get_object_id(*object))),
          fmt::format("{}{}", is_array_type(type) ? "_" : "", get_object_name(*object))};
}

PublishedType describe_type(const Catalog& catalog, Type type) {
  const TypeId declared_id = type.get_declared_id();
  const CatalogObject* object = catalog.find_type_object(declared_id);
  if (object == nullptr) return {.sql_name = format_type({declared_id})};
  auto [namespace_name, name] = get_type_name(catalog, type.id);
  return {format_qualified_name(catalog.get_namespace_of(get_object_id(*object)),
                                get_object_name(*object)) +
              (is_array_type(declared_id) ? "[]" : ""),
          std::move(namespace_name), std::move(name)};
}

PublishedTable describe_table(const Catalog& catalog, const TableSchema& table) {
  const IndexSchema& key = table.get_clustered_index();
  PublishedTable result{.namespace_name = std::string(catalog.get_namespace_of(table.id)),
                        .table = {.id = table.id,
                                  .name = table.name,
                                  .indexes = {{.kind = key.kind, .columns = key.columns}},
                                  .replica_identity = table.replica_identity},
                        .identity_columns = list_identity_columns(table)};
  for (const ColumnSchema& column : table.columns) {
    result.table.columns.push_back({.name = column.name,
                                    .type = column.type,
                                    .id = column.id,
                                    .generation_sql = column.generation_sql,
                                    .initial_value = column.initial_value});
    result.types.push_back(describe_type(catalog, column.type));
  }
  return result;
}

}  // namespace

Result<void> define_publication(CatalogEditor& editor, const ast::DefinePublication& statement) {
  PublicationSchema publication;
  if (statement.is_new) {
    TRY(check_unused_name(editor.get_catalog(), statement.name));
    publication = {.id = editor.allocate_id(),
                   .name = statement.name,
                   .has_all_tables = statement.has_all_tables};
  } else {
    publication = *TRY(resolve_publication(editor.get_catalog(), statement.name));
  }
  if (statement.owner_name) return check_owner(editor, *statement.owner_name);
  if (statement.new_name) TRY(check_unused_name(editor.get_catalog(), *statement.new_name));
  TRY(change_members(editor, statement, publication));
  publication.name = statement.new_name.value_or(publication.name);
  publication.events = statement.events.value_or(publication.events);
  publication.comment = statement.comment.value_or(publication.comment);
  publication.uses_partition_root =
      statement.uses_partition_root.value_or(publication.uses_partition_root);
  TRY(editor.put_object(std::move(publication)));
  return update_published_tables(editor);
}

Result<void> drop_publications(CatalogEditor& editor, const ast::DropPublications& statement) {
  for (const std::string& name : statement.names) {
    const Result<const PublicationSchema*> publication =
        resolve_publication(editor.get_catalog(), name);
    if (!publication && statement.if_exists) {
      editor.add_notice(ErrorCode::kSuccessfulCompletion, "{}, skipping",
                        publication.error()->message);
    } else {
      TRY(editor.erase_object(TRY(publication)->id));
    }
  }
  return update_published_tables(editor);
}

Result<void> set_replica_identity(CatalogEditor& editor, TableSchema table,
                                  const ast::SetReplicaIdentity& action) {
  table.replica_identity = action.identity;
  table.identity_index_id = 0;
  if (action.identity == ReplicaIdentity::kIndex) {
    const auto index = std::ranges::find(table.indexes, action.index_name, &IndexSchema::name);
    if (index == table.indexes.end()) {
      return make_error(ErrorCode::kUndefinedObject, R"(index "{}" for table "{}" does not exist)",
                        action.index_name, table.name);
    }
    table.identity_index_id = index->id;
    TRY(check_identity_index(table, *index));
  }
  return editor.put_object(std::move(table));
}

Result<bool> update_published_table(CatalogEditor& editor, TableSchema& table) {
  if (const IndexSchema* index = table.find_index(table.identity_index_id);
      index != nullptr && index->is_readable) {
    TRY(check_identity_index(table, *index));
  }
  const Catalog& catalog = editor.get_catalog();
  std::vector<TablePublication> publications;
  table.published_events = {};
  for (const PublicationSchema* publication : catalog.list_objects<PublicationSchema>()) {
    if (!is_published_by(catalog, table, *publication)) continue;
    if (table.partitioning && publication->uses_partition_root) {
      return make_error(ErrorCode::kFeatureNotSupported,
                        R"(publish_via_partition_root is not supported for partitioned table "{}")",
                        table.name);
    }
    if (table.partitioning) continue;
    publications.push_back({publication->name, publication->events});
    table.published_events.bits |= publication->events.bits;
  }
  if (publications.empty()) return std::exchange(table.published_table_id, 0) != 0;

  PublishedTable description = describe_table(catalog, table);
  description.publications = std::move(publications);
  // table can be a copy that was made before the last change.
  if (const auto* stored_table = catalog.find_object<TableSchema>(table.id))
    table.published_table_id = stored_table->published_table_id;
  Transaction& transaction = editor.get_transaction();
  if (table.published_table_id != 0 &&
      encode_published_table(TRY(read_published_table(transaction, table.published_table_id))) ==
          encode_published_table(description)) {
    return false;
  }
  table.published_table_id = editor.allocate_id();
  TRY(write_published_table(transaction, table.published_table_id, description));
  return true;
}

Result<void> update_published_tables(CatalogEditor& editor) {
  const bool has_publication = !editor.get_catalog().list_objects<PublicationSchema>().empty();
  for (const TableSchema* old_table : editor.get_catalog().list_objects<TableSchema>()) {
    if (!has_publication && old_table->published_table_id == 0) continue;
    TableSchema table = *old_table;
    if (TRY(update_published_table(editor, table))) TRY(editor.put_object(std::move(table)));
  }
  return {};
}

Result<void> record_truncation(StatementContext& context,
                               std::span<const TableSchema* const> tables,
                               const ast::Truncate& statement) {
  Truncation truncation{.cascades = statement.cascades,
                        .restarts_sequences = statement.restarts_sequences};
  for (const TableSchema* table : tables) {
    if (table->published_events.has_event(TriggerEvent::kTruncate))
      truncation.published_table_ids.push_back(table->published_table_id);
  }
  if (truncation.published_table_ids.empty()) return {};
  return context.changes.append_change(
      *context.transaction,
      encode(TableChange{.event = TriggerEvent::kTruncate}) + encode(truncation));
}

}  // namespace quorate
