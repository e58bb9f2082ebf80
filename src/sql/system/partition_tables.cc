#include "sql/system/partition_tables.h"

#include "base/check.h"
#include "sql/catalog/partition_bounds.h"
#include "sql/catalog/partitions.h"
#include "sql/system/operator_classes.h"
#include "sql/system/set_function_builder.h"
#include "sql/system/table_builder.h"

namespace quorate {
namespace {

using enum TypeId;
using Arguments = std::span<const Value>;

bool is_partitioned(const RelationEntry& relation) {
  return relation.table != nullptr && relation.table->partitioning;
}

std::vector<RelationEntry> list_partitions(const StatementContext& context) {
  std::vector<RelationEntry> relations = list_relations(context);
  std::erase_if(relations, [](const RelationEntry& relation) {
    return get_partitioned_relation_id(relation) == 0;
  });
  return relations;
}

std::vector<const TableSchema*> list_partitioned_tables(const StatementContext& context) {
  std::vector<const TableSchema*> tables = list_schemas<TableSchema>(context);
  std::erase_if(tables, [](const TableSchema* table) { return !table->partitioning; });
  return tables;
}

// Returns what get_value gives for each column of the partition key.
template <auto kGetValue>
std::vector<std::int64_t> describe_key_columns(const TableSchema* table) {
  std::vector<std::int64_t> values;
  for (const std::uint16_t column_index : table->partitioning->column_indexes) {
    values.push_back(kGetValue(table->columns[column_index]));
  }
  return values;
}

ObjectId get_column_collation(const ColumnSchema& column) {
  return get_collation_id(column.type.id);
}

std::vector<ObjectId> list_key_class_ids(const TableSchema* table) {
  IndexSchema index;
  for (const std::uint16_t column_index : table->partitioning->column_indexes) {
    index.columns.push_back({.column_index = column_index});
  }
  return list_operator_class_ids({table, &index});
}

void add_tables(SystemObjects& objects) {
  add_virtual_table<RelationEntry>(objects, {2611, "pg_inherits"}, list_partitions,
                                   {{"inhrelid", kOid, &RelationEntry::id},
                                    {"inhparent", kOid, get_partitioned_relation_id},
                                    {"inhseqno", kInt4, 1},
                                    {"inhdetachpending", kBool, false}});
  using Item = const TableSchema*;
  add_virtual_table<Item>(
      objects, {3350, "pg_partitioned_table"}, list_partitioned_tables,
      {{"partrelid", kOid, &TableSchema::id},
       {"partstrat", kChar,
        [](Item item) {
          return item->partitioning->strategy == Partitioning::Strategy::kList ? 'l' : 'r';
        }},
       {"partnatts", kInt2, [](Item item) { return item->partitioning->column_indexes.size(); }},
       {"partdefid", kOid, [](Item item) { return item->partitioning->default_table_id; }},
       {"partattrs", kInt2Vector, describe_key_columns<get_attribute_number>},
       {"partclass", kOidVector, list_key_class_ids},
       {"partcollation", kOidVector, describe_key_columns<get_column_collation>},
       {"partexprs", kText, std::nullopt}});
}

const TableSchema* find_table(const StatementContext& context, const Value& id) {
  return context.catalog->find_object<TableSchema>(static_cast<ObjectId>(id.get_integer()));
}

Result<Value> evaluate_get_partkeydef(StatementContext& context, Arguments arguments) {
  const TableSchema* table = find_table(context, arguments[0]);
  if (table == nullptr || !table->partitioning) return Value();
  return make_value(format_partition_key(*table));
}

Result<Value> evaluate_get_partition_constraintdef(StatementContext& context, Arguments arguments) {
  const TableSchema* table = find_table(context, arguments[0]);
  if (table == nullptr) return Value();
  const std::string sql =
      TRY(format_partition_condition(*context.catalog, *table, context.evaluation));
  return sql.empty() ? Value() : make_value(sql);
}

// Returns nullopt unless id is a table or index that is partitioned or is a partition.
std::optional<RelationEntry> find_member(const StatementContext& context, const Value& id) {
  const auto relation =
      find_relation_entry(*context.catalog, static_cast<ObjectId>(id.get_integer()));
  return relation && (is_partitioned(*relation) || get_partitioned_relation_id(*relation) != 0)
             ? relation
             : std::nullopt;
}

// Starts with id itself.
std::vector<Value> list_ancestor_ids(const StatementContext& context, Value id) {
  std::vector<Value> ids;
  while (const std::optional<RelationEntry> relation = find_member(context, id)) {
    ids.push_back(std::exchange(id, make_value(get_partitioned_relation_id(*relation))));
  }
  return ids;
}

Result<Value> evaluate_partition_root(StatementContext& context, Arguments arguments) {
  const std::vector<Value> ids = list_ancestor_ids(context, arguments[0]);
  return ids.empty() ? Value() : ids.back();
}

Result<void> generate_ancestors(StatementContext& context, Arguments arguments,
                                const RowAppender& append_row) {
  for (const Value& id : list_ancestor_ids(context, arguments[0])) {
    TRY(append_row({id}));
  }
  return {};
}

Result<void> generate_partition_tree(StatementContext& context, Arguments arguments,
                                     const RowAppender& append_row) {
  std::vector<std::pair<RelationEntry, int>> members;
  if (const auto root = find_member(context, arguments[0])) members.emplace_back(*root, 0);
  // The loop appends to members.
  for (std::size_t index = 0; index < members.size(); ++index) {
    const auto [relation, level] = members[index];
    const ObjectId parent_id = get_partitioned_relation_id(relation);
    TRY(append_row({make_value(relation.id),
                    make_value(make_optional_if(parent_id != 0, parent_id)),
                    make_value(!is_partitioned(relation)), make_value(level)}));
    for (ObjectId id : list_partition_ids(*relation.table)) {
      if (relation.index != nullptr) {
        const IndexSchema* counterpart =
            find_inheriting_index(*context.catalog->find_object<TableSchema>(id), relation.id);
        id = counterpart == nullptr ? 0 : counterpart->id;
      }
      if (const auto member = find_member(context, make_value(id)))
        members.emplace_back(*member, level + 1);
    }
  }
  return {};
}

}  // namespace

void add_partition_objects(SystemObjects& objects) {
  add_tables(objects);
  const auto add_function = [&](std::string name, TypeId argument_type, TypeId result_type,
                                Result<Value> (*evaluate)(StatementContext&, Arguments)) {
    objects.add_function({.name = std::move(name),
                          .argument_types = {{argument_type}},
                          .result_type = {result_type},
                          .evaluate = evaluate});
  };
  add_function("pg_get_partkeydef", kOid, kText, evaluate_get_partkeydef);
  add_function("pg_get_partition_constraintdef", kOid, kText, evaluate_get_partition_constraintdef);
  add_function("pg_partition_root", kRegclass, kRegclass, evaluate_partition_root);
  add_set_function(objects, {.name = "pg_partition_ancestors", .argument_types = {{kRegclass}}},
                   {{"relid", {kRegclass}}}, generate_ancestors);
  add_set_function(objects, {.name = "pg_partition_tree", .argument_types = {{kRegclass}}},
                   {{"relid", {kRegclass}},
                    {"parentrelid", {kRegclass}},
                    {"isleaf", {kBool}},
                    {"level", {kInt4}}},
                   generate_partition_tree);
}

char get_relation_kind_code(const RelationEntry& relation) {
  if (!is_partitioned(relation)) return static_cast<char>(relation.kind);
  return relation.index == nullptr ? 'p' : 'I';
}

ObjectId get_partitioned_relation_id(const RelationEntry& relation) {
  if (relation.index != nullptr) return relation.index->inherited_id;
  return relation.table == nullptr ? 0 : relation.table->partitioned_table_id;
}

std::optional<std::string> find_partition_bound(const RelationEntry& relation,
                                                const StatementContext& context) {
  if (relation.index != nullptr || get_partitioned_relation_id(relation) == 0) return std::nullopt;
  Result<std::string> sql =
      format_partition_bound(*context.catalog, *relation.table, context.evaluation);
  CHECK(sql.has_value(), "the bound of partition {} is malformed", relation.name);
  return std::move(*sql);
}

bool is_partition_bound(std::string_view sql) {
  return sql == "DEFAULT" || sql.starts_with("FOR VALUES ");
}

ObjectId get_inherited_id(const ConstraintEntry& constraint) {
  if (constraint.check != nullptr) return constraint.check->inherited_id;
  return constraint.foreign_key != nullptr ? constraint.foreign_key->inherited_id
                                           : constraint.index.index->inherited_id;
}

}  // namespace quorate
