#include "sql/system/catalog_listing.h"

#include <algorithm>

#include "runtime/time_slice.h"
#include "sql/parser/parser.h"
#include "types/enum_type.h"

namespace quorate {
namespace {

void add_table_relations(const Catalog& catalog, const TableSchema& table,
                         std::vector<RelationEntry>& relations) {
  relations.push_back({.id = table.id,
                       .name = table.name,
                       .namespace_name = catalog.get_namespace_of(table.id),
                       .columns = table.columns,
                       .table = &table,
                       .has_triggers = !table.triggers.empty() || !table.foreign_keys.empty() ||
                                       !catalog.get_referencing_keys(table.id).empty(),
                       .comment = table.comment});
  for (const IndexSchema& index : table.indexes) {
    if (index.kind == IndexKind::kRowId) continue;
    relations.push_back({.id = index.id,
                         .name = index.name,
                         .namespace_name = catalog.get_namespace_of(table.id),
                         .kind = RelationKind::kIndex,
                         .table = &table,
                         .index = &index,
                         .comment = index.comment});
  }
}

void collect_columns(const TableSchema& table, const ast::Expression& expression,
                     ColumnList& columns) {
  if (const auto* reference = std::get_if<ast::ColumnReference>(&expression.node)) {
    const auto column = std::ranges::find(table.columns, reference->column, &ColumnSchema::name);
    if (column != table.columns.end() && std::ranges::count(columns, &*column) == 0) {
      columns.push_back(&*column);
    }
  }
  for (const ast::Expression& operand : expression.operands) {
    collect_columns(table, operand, columns);
  }
}

ColumnList find_check_columns(const TableSchema& table, const CheckConstraint& check) {
  ColumnList columns;
  if (const Result<ast::Expression> condition = parse_expression(check.sql)) {
    collect_columns(table, *condition, columns);
  }
  return columns;
}

ConstraintEntry describe_foreign_key(const Catalog& catalog, const TableSchema& table,
                                     const ForeignKey& foreign_key) {
  const auto* parent = catalog.find_object<TableSchema>(foreign_key.parent_table_id);
  ConstraintEntry entry{.id = foreign_key.id,
                        .name = foreign_key.name,
                        .kind = ConstraintKind::kForeignKey,
                        .table = &table,
                        .index = {parent, parent->find_index(foreign_key.parent_index_id)},
                        .foreign_key = &foreign_key};
  const ObjectOption* order =
      catalog.find_option({table.id}, get_column_order_option_name(foreign_key.id));
  const ColumnList index_columns = get_index_columns(entry.index);
  for (std::size_t index = 0; index < index_columns.size(); ++index) {
    const std::size_t position =
        order == nullptr ? index : static_cast<std::uint8_t>(order->value[index]);
    entry.columns.push_back(&table.columns[foreign_key.column_indexes[position]]);
    entry.referenced_columns.push_back(index_columns[position]);
  }
  return entry;
}

void add_table_constraints(const Catalog& catalog, const TableSchema& table,
                           std::vector<ConstraintEntry>& entries) {
  for (const IndexSchema& index : table.indexes) {
    if (!index.is_constraint()) continue;
    entries.push_back({.id = index.id,
                       .name = index.name,
                       .kind = index.kind == IndexKind::kPrimaryKey ? ConstraintKind::kPrimaryKey
                                                                    : ConstraintKind::kUnique,
                       .table = &table,
                       .columns = get_index_columns({&table, &index}),
                       .index = {&table, &index}});
  }
  for (const CheckConstraint& check : table.checks) {
    entries.push_back({.id = check.id,
                       .name = check.name,
                       .table = &table,
                       .columns = find_check_columns(table, check),
                       .check = &check});
  }
  for (const ForeignKey& foreign_key : table.foreign_keys) {
    entries.push_back(describe_foreign_key(catalog, table, foreign_key));
  }
}

RelationEntry describe_relation(const Catalog& catalog, const ViewSchema& view) {
  return {.id = view.id,
          .name = view.name,
          .namespace_name = catalog.get_namespace_of(view.id),
          .kind = RelationKind::kView,
          .columns = view.columns,
          .comment = view.comment};
}

RelationEntry describe_relation(const Catalog& catalog, const SequenceSchema& sequence) {
  return {.id = sequence.id,
          .name = sequence.name,
          .namespace_name = catalog.get_namespace_of(sequence.id),
          .kind = RelationKind::kSequence,
          .comment = sequence.comment};
}

RelationEntry describe_relation(const Catalog& catalog, const TypeSchema& type) {
  return {.id = type.id,
          .name = type.name,
          .namespace_name = catalog.get_namespace_of(type.id),
          .kind = RelationKind::kCompositeType,
          .columns = type.columns};
}

RelationEntry describe_relation(const VirtualTable& table) {
  return {.id = table.id,
          .name = table.name,
          .namespace_name = table.namespace_name,
          .kind = RelationKind::kView,
          .columns = table.columns};
}

}  // namespace

std::vector<NamedObject> list_collations(const StatementContext& /*context*/) {
  return {{kDefaultCollationId, "default"}, {kCCollationId, "C"}, {951, "POSIX"}};
}

std::vector<NamespaceEntry> list_namespaces(const StatementContext& context) {
  std::vector<NamespaceEntry> entries;
  for (const NamespaceEntry& entry : kBuiltInNamespaces) {
    if (entry.id == kTemporaryNamespaceId && !context.catalog->has_temporary_objects()) continue;
    if (context.catalog->find_namespace(entry.name)) entries.push_back(entry);
  }
  for (const NamespaceSchema* schema : list_schemas<NamespaceSchema>(context)) {
    entries.push_back({schema->id, schema->name});
  }
  return entries;
}

std::vector<RelationEntry> list_relations(const StatementContext& context) {
  const Catalog& catalog = *context.catalog;
  std::vector<RelationEntry> relations;
  for (const TableSchema* table : list_schemas<TableSchema>(context)) {
    yield_if_slice_expired();
    add_table_relations(catalog, *table, relations);
  }
  for (const ViewSchema* view : list_schemas<ViewSchema>(context)) {
    relations.push_back(describe_relation(catalog, *view));
  }
  for (const SequenceSchema* sequence : list_schemas<SequenceSchema>(context)) {
    relations.push_back(describe_relation(catalog, *sequence));
  }
  for (const TypeSchema* type : list_schemas<TypeSchema>(context)) {
    if (is_composite_type(type->type)) relations.push_back(describe_relation(catalog, *type));
  }
  for (const auto& [name, table] : context.catalog->get_system_objects().get_tables()) {
    relations.push_back(describe_relation(table));
  }
  return relations;
}

std::optional<RelationEntry> find_relation_entry(const Catalog& catalog, ObjectId id) {
  if (const auto* view = catalog.find_object<ViewSchema>(id))
    return describe_relation(catalog, *view);
  if (const auto* sequence = catalog.find_object<SequenceSchema>(id)) {
    return describe_relation(catalog, *sequence);
  }
  if (const auto* type = catalog.find_object<TypeSchema>(id);
      type != nullptr && is_composite_type(type->type)) {
    return describe_relation(catalog, *type);
  }
  const auto* table = catalog.find_object<TableSchema>(id);
  if (table == nullptr) table = catalog.find_owning_table(id);
  if (table != nullptr) {
    std::vector<RelationEntry> relations;
    add_table_relations(catalog, *table, relations);
    return find_entry(relations, id);
  }
  for (const auto& [name, virtual_table] : catalog.get_system_objects().get_tables()) {
    if (virtual_table.id == id) return describe_relation(virtual_table);
  }
  return std::nullopt;
}

std::vector<ColumnEntry> list_columns(const StatementContext& context) {
  std::vector<ColumnEntry> entries;
  for (const RelationEntry& relation : list_relations(context)) {
    yield_if_slice_expired();
    for (const ColumnSchema& column : relation.columns) {
      entries.push_back({relation, &column, get_attribute_number(column)});
    }
    if (relation.index == nullptr) continue;
    std::int16_t attribute_number = 0;
    for (const ColumnSchema* column : get_index_attributes({relation.table, relation.index})) {
      entries.push_back({relation, column, ++attribute_number});
    }
  }
  return entries;
}

std::vector<DefaultEntry> list_defaults(const StatementContext& context) {
  std::vector<DefaultEntry> entries;
  for (const ColumnEntry& column : list_columns(context)) {
    if (has_default(column)) entries.push_back({column, static_cast<ObjectId>(entries.size() + 1)});
  }
  return entries;
}

std::vector<CommentEntry> list_comments(const StatementContext& context) {
  std::vector<CommentEntry> entries;
  for (const RelationEntry& relation : list_relations(context)) {
    yield_if_slice_expired();
    if (!relation.comment.empty()) entries.push_back({relation.id, 0, relation.comment});
    for (const ColumnSchema& column : relation.columns) {
      if (column.comment.empty()) continue;
      entries.push_back({relation.id, get_attribute_number(column), column.comment});
    }
  }
  for (const TypeSchema* type : list_schemas<TypeSchema>(context)) {
    if (!type->comment.empty())
      entries.push_back({get_oid(type->type), 0, type->comment, kPgTypeId});
  }
  for (const RoutineSchema* routine : list_schemas<RoutineSchema>(context)) {
    if (!routine->comment.empty()) entries.push_back({routine->id, 0, routine->comment, kPgProcId});
  }
  for (const TableSchema* table : list_schemas<TableSchema>(context)) {
    for (const TriggerSchema& trigger : table->triggers) {
      if (!trigger.comment.empty())
        entries.push_back({trigger.id, 0, trigger.comment, kPgTriggerId});
    }
  }
  for (const PublicationSchema* publication : list_schemas<PublicationSchema>(context)) {
    if (!publication->comment.empty())
      entries.push_back({publication->id, 0, publication->comment, kPgPublicationId});
  }
  for (const NamespaceEntry& entry : list_namespaces(context)) {
    const std::string_view text = get_namespace_comment(*context.catalog, entry.id);
    if (!text.empty()) entries.push_back({entry.id, 0, text, kPgNamespaceId});
  }
  return entries;
}

std::vector<IndexReference> list_indexes(const StatementContext& context) {
  std::vector<IndexReference> indexes;
  for (const RelationEntry& relation : list_relations(context)) {
    yield_if_slice_expired();
    if (relation.index != nullptr) indexes.push_back({relation.table, relation.index});
  }
  return indexes;
}

std::vector<ConstraintEntry> list_constraints(const StatementContext& context) {
  std::vector<ConstraintEntry> entries;
  for (const TableSchema* table : list_schemas<TableSchema>(context)) {
    yield_if_slice_expired();
    add_table_constraints(*context.catalog, *table, entries);
  }
  return entries;
}

std::vector<ConstraintEntry> list_domain_constraints(const Catalog& catalog) {
  std::vector<ConstraintEntry> entries;
  for (const TypeSchema* type : catalog.list_objects<TypeSchema>()) {
    for (const CheckConstraint& check : type->checks) {
      entries.push_back({.id = check.id, .name = check.name, .check = &check, .domain = type});
    }
  }
  return entries;
}

std::optional<ConstraintEntry> find_constraint_entry(const Catalog& catalog, ObjectId id) {
  const TableSchema* table = catalog.find_owning_table(id);
  if (table == nullptr) return find_entry(list_domain_constraints(catalog), id);
  std::vector<ConstraintEntry> entries;
  add_table_constraints(catalog, *table, entries);
  return find_entry(entries, id);
}

std::vector<OwnedSequenceEntry> list_owned_sequences(const StatementContext& context) {
  std::vector<OwnedSequenceEntry> entries;
  for (const SequenceSchema* sequence : list_schemas<SequenceSchema>(context)) {
    const auto* table = context.catalog->find_object<TableSchema>(sequence->owner_table_id);
    if (table == nullptr) continue;
    const auto column =
        std::ranges::find(table->columns, sequence->owner_column_id, &ColumnSchema::id);
    if (column != table->columns.end()) entries.push_back({sequence, &*column});
  }
  return entries;
}

std::vector<RoleSchema> list_roles(const StatementContext& context) {
  std::vector<RoleSchema> roles = {{.id = kSuperuserId,
                                    .name = context.superuser_name,
                                    .can_log_in = true,
                                    .is_superuser = true}};
  for (const RoleSchema* role : list_schemas<RoleSchema>(context)) {
    if (role->name != kPublicRoleName) roles.push_back(*role);
  }
  return roles;
}

std::string get_type_name(const StatementContext& context, TypeId type) {
  const CatalogObject* object = context.catalog->find_type_object(type);
  if (object == nullptr) return std::string(get_type_info(type).name);
  return fmt::format("{}{}", is_array_type(type) ? "_" : "", get_object_name(*object));
}

ObjectId get_type_namespace_id(const Catalog& catalog, TypeId type) {
  const CatalogObject* object = catalog.find_type_object(type);
  return object == nullptr ? kSystemNamespaceId
                           : catalog.get_namespace_id_of(get_object_id(*object));
}

char get_storage_code(TypeId type) {
  return get_type_info(type).length < 0 ? 'x' : 'p';
}

ObjectId get_collation_id(TypeId type) {
  const TypeId element_type = get_type_info(type).element_type.value_or(type);
  return get_type_info(element_type).category == TypeCategory::kString ? kDefaultCollationId : 0;
}

bool has_default(const ColumnEntry& entry) {
  return entry.relation.kind == RelationKind::kTable &&
         !(entry.column->default_sql.empty() && entry.column->generation_sql.empty()) &&
         entry.column->identity == IdentityKind::kNone;
}

// pg_dump takes a missing comment on public for one that the user has removed.
std::string_view get_namespace_comment(const Catalog& catalog, ObjectId namespace_id) {
  if (const ObjectOption* option = catalog.find_option({namespace_id}, kCommentOptionName)) {
    return option->value;
  }
  return namespace_id == kPublicNamespaceId ? "standard public schema" : "";
}

ColumnList get_index_columns(IndexReference index) {
  ColumnList columns;
  for (const IndexColumn& column : index.index->columns) {
    columns.push_back(&index.table->get_key_column(column));
  }
  return columns;
}

ColumnList get_included_columns(IndexReference index) {
  ColumnList columns;
  for (const std::uint16_t column_index : index.index->included_columns) {
    columns.push_back(&index.table->columns[column_index]);
  }
  return columns;
}

ColumnList get_index_attributes(IndexReference index) {
  ColumnList columns = get_index_columns(index);
  std::ranges::copy(get_included_columns(index), std::back_inserter(columns));
  return columns;
}

}  // namespace quorate
