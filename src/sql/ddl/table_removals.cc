#include "sql/ddl/table_removals.h"

#include <algorithm>
#include <set>

#include "sql/catalog/partitions.h"
#include "sql/ddl/dependencies.h"
#include "sql/ddl/relation_references.h"
#include "sql/ddl/stored_expression.h"

namespace quorate {
namespace {

// What the defaults of an insert into a table, directly or through its ancestors, depend on.
struct DefaultSources {
  std::set<ObjectId> object_ids;
  bool has_computed_sequence = false;
};

Result<DefaultSources> find_default_sources(const Catalog& catalog, const TableSchema& table) {
  std::vector<const TableSchema*> targets = list_partition_ancestors(catalog, table);
  targets.push_back(&table);
  std::set<std::string_view> defaults;
  for (const TableSchema* target : targets) {
    for (const ColumnSchema& column : target->columns) {
      defaults.insert(catalog.get_default_sql(column));
    }
  }
  defaults.erase("");
  DefaultSources sources;
  for (const std::string_view sql : defaults) {
    const std::vector<ObjectId> ids = TRY(list_named_objects(catalog, sql));
    sources.object_ids.insert(ids.begin(), ids.end());
    ast::Expression root = TRY(parse_stored_expression(sql));
    visit_expressions(root, [&](ast::Expression& node) {
      const auto* call = std::get_if<ast::FunctionCall>(&node.node);
      if (call == nullptr || call->name.name != "nextval" || node.operands.size() != 1) return;
      sources.has_computed_sequence |=
          !find_named_relation(catalog, node) && !find_named_relation(catalog, node.operands[0]);
    });
  }
  return sources;
}

// Returns whether an insert into table runs a routine that can assign a column.
Result<bool> has_assigning_routine(const Catalog& catalog, const TableSchema& table) {
  const auto is_routine = [&](ObjectId id) {
    return catalog.find_object<RoutineSchema>(id) != nullptr;
  };
  return std::ranges::any_of(table.triggers,
                             [](const TriggerSchema& trigger) {
                               return trigger.is_for_each_row && trigger.is_before;
                             }) ||
         std::ranges::any_of(TRY(find_default_sources(catalog, table)).object_ids, is_routine);
}

// A routine or a client can call nextval on a sequence that no default names. The change of a table
// makes PostgreSQL wait for the inserts of such clients.
Result<bool> may_use_restarted_sequence(const Catalog& old_catalog, const TableSchema& old_table,
                                        const Catalog& catalog) {
  const bool is_changed = catalog.find_object<TableSchema>(old_table.id) != &old_table;
  const std::vector<const TableSchema*> owners = list_overlapping_tables(old_catalog, old_table);
  for (const SequenceSchema* old_sequence : old_catalog.list_objects<SequenceSchema>()) {
    const SequenceSchema* sequence = find_successor_sequence(old_catalog, *old_sequence, catalog);
    if (sequence == nullptr || sequence->counter_key == old_sequence->counter_key) continue;
    if (is_changed) return true;
    const ObjectId owner_id = old_sequence->owner_table_id;
    if (owner_id == 0 || std::ranges::count(owners, owner_id, &TableSchema::id) > 0)
      return has_assigning_routine(old_catalog, old_table);
  }
  return false;
}

}  // namespace

std::vector<const TableSchema*> list_overlapping_tables(const Catalog& catalog,
                                                        const TableSchema& table) {
  std::vector<const TableSchema*> tables = list_table_hierarchy(catalog, table);
  std::ranges::copy(list_partition_ancestors(catalog, table), std::back_inserter(tables));
  return tables;
}

bool has_read_overlapping_table(const UsedTrees& uses, const Catalog& catalog,
                                const TableSchema& table) {
  return std::ranges::any_of(list_overlapping_tables(catalog, table),
                             [&](const TableSchema* other) { return uses.has_read(*other); });
}

Result<std::vector<const SequenceSchema*>> list_default_sequences(const Catalog& catalog,
                                                                  const TableSchema& table) {
  const DefaultSources sources = TRY(find_default_sources(catalog, table));
  if (sources.has_computed_sequence) return catalog.list_objects<SequenceSchema>();
  std::vector<const SequenceSchema*> sequences;
  for (const ObjectId id : sources.object_ids) {
    if (const auto* sequence = catalog.find_object<SequenceSchema>(id))
      sequences.push_back(sequence);
  }
  return sequences;
}

const SequenceSchema* find_successor_sequence(const Catalog& old_catalog,
                                              const SequenceSchema& old_sequence,
                                              const Catalog& catalog) {
  const std::optional<Relation> relation =
      catalog.find_relation(old_catalog.get_namespace_of(old_sequence.id), old_sequence.name);
  const auto* sequence = relation ? get_relation_as<SequenceSchema>(*relation) : nullptr;
  return sequence != nullptr ? sequence : catalog.find_object<SequenceSchema>(old_sequence.id);
}

TableRemovals find_removals(const Catalog& old_catalog, const TableSchema& old_table,
                            const Catalog& catalog) {
  const auto* table = catalog.find_object<TableSchema>(old_table.id);
  const auto has_tree = [&](TreeId tree) {
    return table != nullptr && std::ranges::count(table->indexes, tree, &IndexSchema::tree) > 0;
  };
  TableRemovals removals;
  for (const IndexSchema& index : old_table.indexes) {
    if (index.is_maintained && !has_tree(index.tree)) removals.dropped_trees.push_back(index.tree);
  }
  const std::optional<Relation> successor =
      catalog.find_relation(old_catalog.get_namespace_of(old_table.id), old_table.name);
  removals.leaves_partitioned_table = has_left_partitioned_table(old_catalog, old_table, catalog);
  if (table == nullptr || !has_tree(old_table.get_clustered_index().tree) ||
      removals.leaves_partitioned_table) {
    removals.discards_data = true;
    removals.reuses_name = table != nullptr || successor || removals.leaves_partitioned_table;
    return removals;
  }
  removals.reuses_name = successor && get_relation_id(*successor) != table->id;
  for (const ColumnSchema& column : old_table.columns) {
    removals.discards_data |= std::ranges::count(table->columns, column.id, &ColumnSchema::id) == 0;
    const std::optional<std::uint16_t> column_index = table->find_column(column.name);
    removals.reuses_name |= column_index && table->columns[*column_index].id != column.id;
  }
  return removals;
}

bool drops_newly_constrained_column(const TableSchema& committed_table,
                                    const TableSchema& old_table, const TableSchema& table) {
  const auto contains_id = [](const auto& parts, auto id) {
    return std::ranges::any_of(parts, [&](const auto& part) { return part.id == id; });
  };
  const auto drops_new_part = [&](auto member) {
    return std::ranges::any_of(old_table.*member, [&](const auto& part) {
      return !contains_id(table.*member, part.id) && !contains_id(committed_table.*member, part.id);
    });
  };
  return std::ranges::any_of(committed_table.columns, [&](const ColumnSchema& committed_column) {
    const auto column =
        std::ranges::find(old_table.columns, committed_column.id, &ColumnSchema::id);
    if (column == old_table.columns.end() || contains_id(table.columns, column->id)) return false;
    return (column->is_not_null && !committed_column.is_not_null) ||
           drops_new_part(&TableSchema::checks) || drops_new_part(&TableSchema::indexes) ||
           drops_new_part(&TableSchema::foreign_keys);
  });
}

Result<bool> has_replaced_counter(const Catalog& old_catalog, const TableSchema& old_table,
                                  const Catalog& catalog) {
  const std::optional<Relation> successor =
      catalog.find_relation(old_catalog.get_namespace_of(old_table.id), old_table.name);
  if (TRY(may_use_restarted_sequence(old_catalog, old_table, catalog))) return true;
  const auto old_sequences = TRY(list_default_sequences(old_catalog, old_table));
  for (const TableSchema* table :
       {catalog.find_object<TableSchema>(old_table.id),
        successor ? get_relation_as<TableSchema>(*successor) : nullptr}) {
    if (table == nullptr) continue;
    for (const SequenceSchema* sequence : TRY(list_default_sequences(catalog, *table))) {
      if (std::ranges::count(old_sequences, sequence->counter_key, &SequenceSchema::counter_key) ==
          0)
        return true;
    }
  }
  return false;
}

}  // namespace quorate
