#include <fmt/ranges.h>

#include <algorithm>

#include "sql/binder/view_upgrade.h"
#include "sql/catalog/column_collation.h"
#include "sql/catalog/object_names.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/published_table.h"
#include "sql/system/catalog_listing.h"
#include "sql/system/definitions.h"
#include "sql/system/operator_classes.h"
#include "sql/system/partition_tables.h"
#include "sql/system/system_catalog.h"
#include "sql/system/table_builder.h"

namespace quorate {
namespace {

using enum TypeId;
constexpr std::nullopt_t kNull = std::nullopt;

std::vector<std::int16_t> get_attribute_numbers(const ColumnList& columns) {
  std::vector<std::int16_t> numbers;
  for (const ColumnSchema* column : columns) {
    numbers.push_back(get_attribute_number(*column));
  }
  return numbers;
}

ObjectId get_access_method(const RelationEntry& relation) {
  if (relation.table == nullptr || (relation.index == nullptr && relation.table->partitioning))
    return 0;
  return relation.index == nullptr ? kHeapAccessMethodId : kBtreeAccessMethodId;
}

bool is_stored_table(const RelationEntry& relation) {
  return relation.kind == RelationKind::kTable;
}

// pg_type does not list the row types of system tables.
ObjectId get_row_type_id(const RelationEntry& relation) {
  const bool has_rows =
      relation.kind != RelationKind::kIndex && relation.kind != RelationKind::kSequence;
  return has_rows ? get_oid(make_user_type(UserTypeKind::kComposite, relation.id)) : 0;
}

// Includes the dropped columns of a table.
std::size_t count_attributes(const RelationEntry& relation) {
  if (relation.index != nullptr)
    return relation.index->columns.size() + relation.index->included_columns.size();
  return relation.table != nullptr ? relation.table->next_column_id : relation.columns.size();
}

// pg_dump repeats them in CREATE VIEW.
Result<Value> list_view_options(StatementContext& context, std::span<const Value> arguments) {
  const auto* view =
      context.catalog->find_object<ViewSchema>(static_cast<ObjectId>(arguments[0].get_integer()));
  if (view == nullptr || !needs_old_syntax_version(context, *view)) return Value();
  return Value::from_array(
      {Value::from_string(fmt::format("syntax_version={}", view->syntax_version))});
}

void add_pg_class(SystemObjects& objects) {
  using Item = RelationEntry;
  add_virtual_table<Item>(
      objects, {kPgClassId, "pg_class"}, list_relations,
      {{"oid", kOid, &Item::id},
       {"relname", kName, &Item::name},
       {"relnamespace", kOid,
        [](const Item& item, const StatementContext& context) {
          return context.catalog->find_namespace(item.namespace_name);
        }},
       {"reltype", kOid, get_row_type_id},
       {"reloftype", kOid, 0},
       {"relowner", kOid, kSuperuserId},
       {"relam", kOid, get_access_method},
       {"reltablespace", kOid, 0},
       {"relpages", kInt4, kNull},
       {"reltuples", kFloat4, kNull},
       {"relallvisible", kInt4, 0},
       {"reltoastrelid", kOid, 0},
       {"relhasindex", kBool,
        [](const Item& item) {
          return is_stored_table(item) &&
                 (item.table->indexes.size() > 1 || item.table->get_clustered_index().is_unique());
        }},
       {"relisshared", kBool, false},
       {"relpersistence", kChar,
        [](const Item& item) { return is_temporary_id(item.id) ? 't' : 'p'; }},
       {"relkind", kChar, get_relation_kind_code},
       {"relnatts", kInt2, count_attributes},
       {"relchecks", kInt2,
        [](const Item& item) { return is_stored_table(item) ? item.table->checks.size() : 0; }},
       {"relhasrules", kBool, false},
       // PostgreSQL enforces foreign keys by triggers, and psql looks for them only if this is set.
       {"relhastriggers", kBool, &Item::has_triggers},
       {"relhassubclass", kBool,
        [](const Item& item) {
          return item.table != nullptr && !list_partition_ids(*item.table).empty();
        }},
       {"relrowsecurity", kBool, false},
       {"relforcerowsecurity", kBool, false},
       {"relispopulated", kBool, true},
       {"relreplident", kChar,
        [](const Item& item) {
          return is_stored_table(item) ? get_identity_code(item.table->replica_identity) : 'n';
        }},
       {"relispartition", kBool,
        [](const Item& item) { return get_partitioned_relation_id(item) != 0; }},
       {"relfrozenxid", kXid8, 0},
       {"relminmxid", kXid8, 0},
       {"relacl", kTextArray,
        [](const Item& item, const StatementContext& context) {
          return format_access_list(context, item.id,
                                    item.kind == RelationKind::kSequence ? "s" : "r");
        }},
       {"reloptions", kTextArray, kNull},
       {"relpartbound", kText, find_partition_bound}},
      {{"relpages", "quorate_page_count"},
       {"reltuples", "quorate_row_count"},
       {"reloptions", "quorate_view_options"}});
  objects.add_function({.name = "quorate_view_options",
                        .argument_types = {{kRegclass}},
                        .result_type = {kTextArray},
                        .evaluate = list_view_options});
}

char get_identity_code(const ColumnEntry& entry) {
  if (!is_stored_table(entry.relation) || entry.column->identity == IdentityKind::kNone) {
    return '\0';
  }
  return entry.column->identity == IdentityKind::kAlways ? 'a' : 'd';
}

ObjectId get_column_collation_id(const ColumnEntry& entry, const StatementContext& context) {
  return has_c_collation(*context.catalog, entry.relation.id, *entry.column)
             ? kCCollationId
             : get_collation_id(entry.column->type.id);
}

// pg_dump requires a row for every attribute number of a table. A dropped column has no name here.
std::vector<ColumnEntry> list_attributes(const StatementContext& context) {
  static const ColumnSchema kDroppedColumn{.type = {kUnknown}};
  std::vector<ColumnEntry> entries;
  for (const ColumnEntry& entry : list_columns(context)) {
    const bool is_first = entries.empty() || entries.back().relation.id != entry.relation.id;
    const int first_number = is_first ? 1 : entries.back().attribute_number + 1;
    for (int number = first_number; number < entry.attribute_number; ++number) {
      entries.push_back({entry.relation, &kDroppedColumn, static_cast<std::int16_t>(number)});
    }
    entries.push_back(entry);
  }
  return entries;
}

bool is_dropped(const ColumnEntry& entry) {
  return is_stored_table(entry.relation) && entry.column->name.empty();
}

bool is_inherited(const ColumnEntry& entry) {
  return is_stored_table(entry.relation) && entry.relation.table->partitioned_table_id != 0;
}

std::string get_attribute_name(const ColumnEntry& entry) {
  if (!is_dropped(entry)) return entry.column->name;
  return fmt::format("........pg.dropped.{}........", entry.attribute_number);
}

void add_pg_attribute(SystemObjects& objects) {
  using Item = ColumnEntry;
  const auto get_length = [](const Item& item) {
    return get_type_info(item.column->type.id).length;
  };
  add_virtual_table<Item>(
      objects, {1249, "pg_attribute"}, list_attributes,
      {{"attrelid", kOid, [](const Item& item) { return item.relation.id; }},
       {"attname", kName, get_attribute_name},
       {"atttypid", kOid,
        [](const Item& item) {
          return is_dropped(item) ? 0 : get_oid(item.column->type.get_declared_id());
        }},
       {"attstattarget", kInt4, -1},
       {"attlen", kInt2, get_length},
       {"attnum", kInt2, &Item::attribute_number},
       {"attndims", kInt4,
        [](const Item& item) {
          return is_array_type(item.column->type.get_declared_id()) ? 1 : 0;
        }},
       {"atttypmod", kInt4,
        [](const Item& item) {
          return item.column->type.is_domain() ? kNoTypmod : item.column->type.typmod;
        }},
       // Stored fields are not aligned.
       {"attalign", kChar, 'c'},
       {"attstorage", kChar,
        [](const Item& item) { return get_storage_code(item.column->type.id); }},
       {"attcompression", kChar, '\0'},
       {"attnotnull", kBool,
        [](const Item& item) {
          return is_stored_table(item.relation) && item.column->is_not_null;
        }},
       {"atthasdef", kBool, has_default},
       {"atthasmissing", kBool, false},
       {"attidentity", kChar, get_identity_code},
       {"attgenerated", kChar,
        [](const Item& item) {
          return is_stored_table(item.relation) && item.column->is_generated() ? 's' : '\0';
        }},
       {"attisdropped", kBool, is_dropped},
       {"attislocal", kBool, std::not_fn(is_inherited)},
       {"attinhcount", kInt4, is_inherited},
       {"attcollation", kOid, get_column_collation_id},
       {"attacl", kTextArray, kNull},
       {"attoptions", kTextArray, kNull},
       {"attfdwoptions", kTextArray, kNull},
       {"attmissingval", kTextArray, kNull}});
}

// An expression column, which has the type pg_node_tree in PostgreSQL, holds SQL text.
void add_pg_attrdef(SystemObjects& objects) {
  using Item = DefaultEntry;
  add_virtual_table<Item>(objects, {kPgAttrdefId, "pg_attrdef"}, list_defaults,
                          {{"oid", kOid, &Item::number},
                           {"adrelid", kOid, [](const Item& item) { return item.relation.id; }},
                           {"adnum", kInt2, &Item::attribute_number},
                           {"adbin", kText, [](const Item& item) {
                              return item.column->is_generated() ? item.column->generation_sql
                                                                 : item.column->default_sql;
                            }}});
}

std::vector<int> get_index_options(const IndexReference& reference) {
  constexpr int kDescending = 1;
  constexpr int kNullsFirst = 2;
  std::vector<int> options;
  options.reserve(reference.index->columns.size());
  for (const IndexColumn& column : reference.index->columns) {
    options.push_back((column.is_descending ? kDescending : 0) +
                      (column.are_nulls_first ? kNullsFirst : 0));
  }
  return options;
}

std::vector<ObjectId> get_key_collations(const IndexReference& reference) {
  std::vector<ObjectId> ids;
  for (const ColumnSchema* column : get_index_columns(reference)) {
    ids.push_back(get_collation_id(column->type.id));
  }
  return ids;
}

// An expression has the number 0.
std::vector<std::int16_t> get_key_numbers(const IndexReference& reference) {
  std::vector<std::int16_t> numbers = get_attribute_numbers(get_index_attributes(reference));
  for (std::size_t position = 0; position < reference.index->columns.size(); ++position) {
    if (reference.index->columns[position].expression) numbers[position] = 0;
  }
  return numbers;
}

std::optional<std::string> format_key_expressions(const IndexReference& reference) {
  std::vector<std::string_view> expressions;
  for (const IndexColumn& column : reference.index->columns) {
    if (column.expression) expressions.emplace_back(column.expression->sql);
  }
  return make_optional_if(!expressions.empty(), fmt::to_string(fmt::join(expressions, ", ")));
}

void add_pg_index(SystemObjects& objects) {
  using Item = IndexReference;
  const auto count_columns = [](const Item& item) { return item.index->columns.size(); };
  add_virtual_table<Item>(
      objects, {2610, "pg_index"}, list_indexes,
      {{"indexrelid", kOid, [](const Item& item) { return item.index->id; }},
       {"indrelid", kOid, [](const Item& item) { return item.table->id; }},
       {"indnatts", kInt2, [](const Item& item) { return get_index_attributes(item).size(); }},
       {"indnkeyatts", kInt2, count_columns},
       {"indisunique", kBool, [](const Item& item) { return item.index->is_unique(); }},
       {"indnullsnotdistinct", kBool, [](const Item& item) { return item.index->are_nulls_equal; }},
       {"indisprimary", kBool,
        [](const Item& item) { return item.index->kind == IndexKind::kPrimaryKey; }},
       {"indisexclusion", kBool, false},
       {"indimmediate", kBool, true},
       {"indisclustered", kBool, false},
       {"indisvalid", kBool,
        [](const Item& item, const StatementContext& context) {
          return is_index_valid(*context.catalog, item);
        }},
       {"indisready", kBool, true},
       {"indislive", kBool, true},
       {"indisreplident", kBool,
        [](const Item& item) { return item.table->identity_index_id == item.index->id; }},
       {"indkey", kInt2Vector, get_key_numbers},
       {"indcollation", kOidVector, get_key_collations},
       {"indclass", kOidVector, list_operator_class_ids},
       {"indoption", kInt2Vector, get_index_options},
       {"indexprs", kText, format_key_expressions},
       {"indpred", kText, [](const Item& item) {
          return make_optional_if(!item.index->predicate_sql.empty(), item.index->predicate_sql);
        }}});
}

char get_action_code(const ConstraintEntry& entry, ReferentialAction ForeignKey::* action) {
  if (entry.foreign_key == nullptr) return ' ';
  return get_action_name(entry.foreign_key->*action).catalog_code;
}

std::optional<std::vector<std::int16_t>> get_referenced_numbers(const ConstraintEntry& entry) {
  if (entry.foreign_key == nullptr) return kNull;
  return get_attribute_numbers(entry.referenced_columns);
}

std::vector<ConstraintEntry> list_all_constraints(const StatementContext& context) {
  std::vector<ConstraintEntry> entries = list_constraints(context);
  std::ranges::move(list_domain_constraints(*context.catalog), std::back_inserter(entries));
  return entries;
}

void add_pg_constraint(SystemObjects& objects) {
  using Item = ConstraintEntry;
  add_virtual_table<Item>(
      objects, {kPgConstraintId, "pg_constraint"}, list_all_constraints,
      {{"oid", kOid, &Item::id},
       {"conname", kName, &Item::name},
       {"connamespace", kOid,
        [](const Item& item, const StatementContext& context) {
          return context.catalog->get_namespace_id_of(item.domain ? item.domain->id
                                                                  : item.table->id);
        }},
       {"contype", kChar, [](const Item& item) { return static_cast<char>(item.kind); }},
       {"condeferrable", kBool, &Item::is_deferrable},
       {"condeferred", kBool, &Item::is_initially_deferred},
       {"convalidated", kBool, &Item::is_validated},
       {"conrelid", kOid, [](const Item& item) { return item.table ? item.table->id : 0; }},
       {"contypid", kOid,
        [](const Item& item) { return item.domain ? get_oid(item.domain->type) : 0; }},
       {"conindid", kOid, [](const Item& item) { return item.check ? 0 : item.index.index->id; }},
       {"conparentid", kOid,
        [](const Item& item) { return item.check ? 0 : get_inherited_id(item); }},
       {"confrelid", kOid,
        [](const Item& item) { return item.foreign_key ? item.index.table->id : 0; }},
       {"confupdtype", kChar,
        [](const Item& item) { return get_action_code(item, &ForeignKey::on_update); }},
       {"confdeltype", kChar,
        [](const Item& item) { return get_action_code(item, &ForeignKey::on_delete); }},
       {"confmatchtype", kChar, [](const Item& item) { return item.foreign_key ? 's' : ' '; }},
       {"conislocal", kBool, [](const Item& item) { return get_inherited_id(item) == 0; }},
       {"coninhcount", kInt4, [](const Item& item) { return get_inherited_id(item) != 0; }},
       {"connoinherit", kBool, [](const Item& item) { return item.check == nullptr; }},
       {"conkey", kInt2Array,
        [](const Item& item) {
          return make_optional_if(!item.columns.empty(), get_attribute_numbers(item.columns));
        }},
       {"confkey", kInt2Array, get_referenced_numbers},
       {"conbin", kText,
        [](const Item& item) { return item.check ? std::optional(item.check->sql) : kNull; }}});
}

void add_pg_description(SystemObjects& objects) {
  using Item = CommentEntry;
  add_virtual_table<Item>(objects, {2609, "pg_description"}, list_comments,
                          {{"objoid", kOid, &Item::object_id},
                           {"classoid", kOid, &Item::class_id},
                           {"objsubid", kInt4, &Item::attribute_number},
                           {"description", kText, &Item::text}});
}

void add_convenience_views(SystemObjects& objects) {
  add_virtual_table<const TableSchema*>(objects, {12001, "pg_tables"}, list_schemas<TableSchema>,
                                        {{"schemaname", kName, kNamespaceOfItem},
                                         {"tablename", kName, &TableSchema::name},
                                         {"tableowner", kName, &StatementContext::superuser_name}});
  add_virtual_table<const ViewSchema*>(objects, {12002, "pg_views"}, list_schemas<ViewSchema>,
                                       {{"schemaname", kName, kNamespaceOfItem},
                                        {"viewname", kName, &ViewSchema::name},
                                        {"viewowner", kName, &StatementContext::superuser_name},
                                        {"definition", kText, &ViewSchema::sql}});
  using Index = IndexReference;
  add_virtual_table<Index>(objects, {12003, "pg_indexes"}, list_indexes,
                           {{"schemaname", kName, kNamespaceOfTable},
                            {"tablename", kName, [](Index index) { return index.table->name; }},
                            {"indexname", kName, [](Index index) { return index.index->name; }},
                            {"tablespace", kName, kNull},
                            {"indexdef", kText, [](Index index, const StatementContext& context) {
                               return format_index_definition(
                                   index, format_qualified_name(*context.catalog, index.table));
                             }}});
}

}  // namespace

void add_relation_tables(SystemObjects& objects) {
  add_pg_class(objects);
  add_pg_attribute(objects);
  add_pg_attrdef(objects);
  add_pg_index(objects);
  add_pg_opclass(objects);
  add_pg_constraint(objects);
  add_pg_description(objects);
  add_partition_objects(objects);
  add_convenience_views(objects);
}

}  // namespace quorate
