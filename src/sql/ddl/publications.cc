#include "sql/ddl/publications.h"

#include "base/codec.h"
#include "sql/catalog/catalog_codec.h"
#include "sql/catalog/object_names.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/publication_renamings.h"
#include "sql/catalog/published_table.h"
#include "sql/ddl/dependencies.h"
#include "sql/ddl/role_commands.h"
#include "sql/ddl/stored_expression.h"

namespace quorate {
namespace {

using MemberChange = ast::DefinePublication::MemberChange;

Result<void> check_unused_name(const Catalog& catalog, std::string_view name) {
  if (find_publication(catalog, name) == nullptr) return {};
  return make_error(ErrorCode::kDuplicateObject, R"(publication "{}" already exists)", name);
}

// Returns the columns that the filter reads. A consumer evaluates it, possibly after any object
// that it could name has changed.
Result<std::vector<std::uint16_t>> analyze_filter(StatementContext& context,
                                                  const TableSchema& table, std::string_view sql) {
  std::vector<std::uint16_t> columns = TRY(bind_check(context, table, sql)).get_column_indexes();
  const auto has_user_type = [&](std::uint16_t index) {
    return context.catalog->find_type_object(table.columns[index].type.get_declared_id()) !=
           nullptr;
  };
  if (TRY(is_check_immutable(context, table, sql)) &&
      TRY(list_named_objects(*context.catalog, sql)).empty() &&
      std::ranges::none_of(columns, has_user_type)) {
    return columns;
  }
  return make_error(ErrorCode::kFeatureNotSupported,
                    "a publication WHERE expression can use only built-in types and immutable "
                    "built-in functions");
}

struct NamedMember : PublicationMember {
  std::string description;

  [[nodiscard]] bool is_restricted() const { return !column_ids.empty() || !filter_sql.empty(); }
};

Result<NamedMember> resolve_table_member(CatalogEditor& editor,
                                         const ast::PublishedTableName& syntax) {
  const TableSchema& table = *TRY(editor.resolve_table(syntax.name));
  NamedMember member{{.object_id = table.id}, fmt::format(R"(relation "{}")", table.name)};
  for (const std::string& name : syntax.column_names) {
    const ColumnSchema& column = table.columns[TRY(resolve_column(table, name))];
    if (column.is_generated() || std::ranges::count(member.column_ids, column.id) > 0) {
      return make_error(
          column.is_generated() ? ErrorCode::kInvalidColumnReference : ErrorCode::kDuplicateObject,
          R"(column "{}" of a publication column list is generated or repeated)", name);
    }
    member.column_ids.push_back(column.id);
  }
  std::ranges::sort(member.column_ids);
  if (syntax.filter) {
    member.filter_sql = TRY(format_check(editor.get_context(), table, *syntax.filter));
    TRY(analyze_filter(editor.get_context(), table, member.filter_sql));
  }
  return member;
}

Result<std::vector<NamedMember>> resolve_members(CatalogEditor& editor,
                                                 const ast::DefinePublication& statement) {
  std::vector<NamedMember> members;
  const auto add_member = [&](NamedMember member) -> Result<void> {
    const auto equal = std::ranges::find(members, member.object_id, &NamedMember::object_id);
    if (equal == members.end()) {
      members.push_back(std::move(member));
    } else if (equal->is_restricted() || member.is_restricted()) {
      return make_error(ErrorCode::kDuplicateObject,
                        "conflicting or redundant WHERE clauses or column lists for {}",
                        member.description);
    }
    return {};
  };
  for (const ast::PublishedTableName& table : statement.tables) {
    TRY(add_member(TRY(resolve_table_member(editor, table))));
  }
  for (const std::string& name : statement.namespace_names) {
    const ObjectId id = TRY(editor.resolve_user_namespace(name));
    TRY(add_member({{.object_id = id},
                    fmt::format(R"(schema "{}")", editor.get_catalog().get_namespace_name(id))}));
  }
  return members;
}

// A namespace would publish the columns that a list omits.
Result<void> check_column_lists(const Catalog& catalog, const PublicationSchema& publication) {
  const auto is_namespace = [&](const PublicationMember& member) {
    return !catalog.get_namespace_name(member.object_id).empty();
  };
  const auto has_list = [&](const PublicationMember& member) {
    return !member.column_ids.empty() && catalog.find_any_object(member.object_id) != nullptr;
  };
  if (std::ranges::none_of(publication.members, is_namespace) ||
      std::ranges::none_of(publication.members, has_list)) {
    return {};
  }
  return make_error(ErrorCode::kInvalidParameterValue,
                    R"(publication "{}" cannot have both a schema and a column list)",
                    publication.name);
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
  for (const NamedMember& named : members) {
    const std::string& description = named.description;
    const auto member =
        std::ranges::find(publication.members, named.object_id, &PublicationMember::object_id);
    if (member == publication.members.end()) {
      if (change == MemberChange::kDrop) {
        return make_error(ErrorCode::kUndefinedObject, R"({} is not part of publication "{}")",
                          description, publication.name);
      }
      publication.members.emplace_back(named).id = editor.allocate_id();
    } else if (change == MemberChange::kDrop) {
      publication.members.erase(member);
    } else {
      return make_error(ErrorCode::kDuplicateObject, R"({} is already member of publication "{}")",
                        description, publication.name);
    }
  }
  return check_column_lists(editor.get_catalog(), publication);
}

// Fails unless the column list and filter of publication can be applied to table.
Result<void> check_member_columns(StatementContext& context, const TableSchema& table,
                                  const PublicationSchema& publication) {
  const PublicationMember* member = find_member(publication, table.id);
  const auto has_column = [&](std::uint16_t id) {
    return std::ranges::count(table.columns, id, &ColumnSchema::id) > 0;
  };
  if (member == nullptr || (member->column_ids.empty() && member->filter_sql.empty())) return {};
  if (table.partitioning && !publication.uses_partition_root) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      R"(a column list or WHERE clause for partitioned table "{}" requires )"
                      "publish_via_partition_root",
                      table.name);
  }
  if (std::ranges::all_of(member->column_ids, has_column) &&
      (member->filter_sql.empty() || analyze_filter(context, table, member->filter_sql))) {
    return {};
  }
  return make_error(
      ErrorCode::kDependentObjectsStillExist,
      R"(the column list or WHERE clause of publication "{}" needs a column of table "{}")",
      publication.name, table.name);
}

// Returns whether a consumer can identify and filter the old row of an update or deletion.
bool can_send_old_rows(StatementContext& context, const TableSchema& table,
                       const TablePublication& publication) {
  std::vector<std::uint16_t> identity = list_identity_columns(table);
  std::ranges::sort(identity);
  const bool is_full = table.replica_identity == ReplicaIdentity::kFull;
  if (identity.empty() && !is_full) return false;
  if (!publication.column_indexes.empty() &&
      (is_full || !std::ranges::includes(publication.column_indexes, identity))) {
    return false;
  }
  if (publication.filter_sql.empty()) return true;
  const auto filter_columns = analyze_filter(context, table, publication.filter_sql);
  return filter_columns && std::ranges::includes(identity, *filter_columns);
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

// An option of the database.
constexpr std::string_view kFullRecordingOptionName = "records_all_changes";

}  // namespace

const ObjectOption* find_full_recording(const Catalog& catalog) {
  return catalog.find_option({}, kFullRecordingOptionName);
}

Result<void> set_full_recording(CatalogEditor& editor, bool is_enabled) {
  TRY(editor.set_option({}, kFullRecordingOptionName,
                        is_enabled ? std::optional<std::string>("on") : std::nullopt));
  return update_published_tables(editor);
}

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
  if (statement.new_name) {
    TRY(check_unused_name(editor.get_catalog(), *statement.new_name));
    TRY(add_name_to_stored_versions(editor.get_transaction(), editor.get_catalog(),
                                    publication.name, *statement.new_name));
  }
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
  const PublishedEvents old_events = table.published_events;
  table.published_events = table.refused_events = {};
  const bool records_all_events =
      find_full_recording(catalog) != nullptr && !is_temporary_id(table.id) && !table.partitioning;
  if (records_all_events) {
    using enum TriggerEvent;
    for (const TriggerEvent event : {kInsert, kUpdate, kDelete, kTruncate}) {
      table.published_events.add_event(event);
    }
  }
  for (const PublicationSchema* schema : catalog.list_objects<PublicationSchema>()) {
    TRY(check_member_columns(editor.get_context(), table, *schema));
    std::optional<TablePublication> publication = find_table_publication(catalog, table, *schema);
    if (!publication) continue;
    table.published_events.bits |= publication->events.bits;
    if (!can_send_old_rows(editor.get_context(), table, *publication))
      table.refused_events.bits |= publication->events.bits;
    publications.push_back(std::move(*publication));
  }
  if (publications.empty() && !records_all_events)
    return std::exchange(table.published_table_id, 0) != 0;

  PublishedTable description = describe_table(catalog, table);
  description.publications = std::move(publications);
  // table can be a copy that was made before the last change.
  if (const auto* stored_table = catalog.find_object<TableSchema>(table.id))
    table.published_table_id = stored_table->published_table_id;
  Transaction& transaction = editor.get_transaction();
  if (table.published_table_id != 0) {
    const PublishedTable stored = TRY(read_published_table(transaction, table.published_table_id));
    description.has_new_names = stored.has_new_names;
    if (encode_published_table(stored) == encode_published_table(description))
      return table.published_events.bits != old_events.bits;
  }
  description.has_new_names = true;
  table.published_table_id = editor.allocate_id();
  TRY(write_published_table(transaction, table.published_table_id, description));
  return true;
}

Result<void> update_published_tables(CatalogEditor& editor) {
  const bool may_record_changes = !editor.get_catalog().list_objects<PublicationSchema>().empty() ||
                                  find_full_recording(editor.get_catalog()) != nullptr;
  for (const TableSchema* old_table : editor.get_catalog().list_objects<TableSchema>()) {
    if (!may_record_changes && old_table->published_table_id == 0) continue;
    TableSchema table = *old_table;
    if (TRY(update_published_table(editor, table))) TRY(editor.put_object(std::move(table)));
  }
  return {};
}

bool has_changed_partitioned_table(CatalogEditor& editor, const Catalog& old_catalog) {
  return std::ranges::any_of(
      editor.get_context().used_trees.get_altered_table_ids(), [&](ObjectId id) {
        const auto* old_table = old_catalog.find_object<TableSchema>(id);
        const auto* table = editor.get_catalog().find_object<TableSchema>(id);
        return old_table != nullptr && table != nullptr && table != old_table &&
               table->partitioning &&
               (old_catalog.get_namespace_id_of(id) !=
                    editor.get_catalog().get_namespace_id_of(id) ||
                !differ_only_in_partitions(*old_table, *table));
      });
}

Result<void> check_not_filtered(StatementContext& context, const TableSchema& table,
                                std::uint16_t column_index) {
  for (const PublicationSchema* publication : context.catalog->list_objects<PublicationSchema>()) {
    const PublicationMember* member = find_member(*publication, table.id);
    if (member == nullptr || member->filter_sql.empty() ||
        std::ranges::count(TRY(analyze_filter(context, table, member->filter_sql)), column_index) ==
            0) {
      continue;
    }
    return make_error(
        ErrorCode::kFeatureNotSupported,
        R"(cannot alter type of column "{}", which the WHERE clause of publication "{}" reads)",
        table.columns[column_index].name, publication->name);
  }
  return {};
}

Result<void> remove_publication_member(CatalogEditor& editor, ObjectId id) {
  for (const PublicationSchema* stored : editor.get_catalog().list_objects<PublicationSchema>()) {
    if (find_member(*stored, id) == nullptr) continue;
    PublicationSchema publication = *stored;
    std::erase_if(publication.members,
                  [&](const PublicationMember& member) { return member.object_id == id; });
    TRY(editor.put_object(std::move(publication)));
  }
  return {};
}

Result<void> rename_filtered_column(CatalogEditor& editor, ObjectId table_id,
                                    std::string_view old_name, std::string_view new_name) {
  for (const PublicationSchema* stored : editor.get_catalog().list_objects<PublicationSchema>()) {
    const PublicationMember* member = find_member(*stored, table_id);
    if (member == nullptr || member->filter_sql.empty()) continue;
    PublicationSchema publication = *stored;
    publication.members[member - stored->members.data()].filter_sql =
        TRY(rename_column_references(member->filter_sql, old_name, new_name));
    TRY(editor.put_object(std::move(publication)));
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
