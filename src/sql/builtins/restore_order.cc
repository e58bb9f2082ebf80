#include "sql/builtins/restore_order.h"

#include "sql/catalog/partitions.h"
#include "sql/ddl/dependencies.h"
#include "sql/ddl/relation_references.h"
#include "sql/ddl/stored_expression.h"
#include "sql/parser/parser.h"
#include "sql/system/catalog_listing.h"
#include "sql/system/definitions.h"

namespace quorate {
namespace {

// This many overflow references fit beside the largest key. A wider row may fit only if it omits
// the initial values of added columns.
constexpr std::size_t kMaxNarrowColumnCount = 29;

std::vector<ObjectId> list_relation_ids(const Catalog& catalog, std::string_view sql) {
  std::vector<ObjectId> ids = list_named_objects(catalog, sql).value_or(std::vector<ObjectId>());
  std::erase_if(ids, [&](ObjectId id) {
    return !find_relation_entry(catalog, id) && catalog.find_object<RoutineSchema>(id) == nullptr;
  });
  return ids;
}

// Returns the index of the last column that index reads, plus one.
std::size_t count_required_columns(const IndexSchema& index) {
  std::vector<std::uint16_t> columns = index.get_column_indexes();
  columns.insert(columns.end(), index.included_columns.begin(), index.included_columns.end());
  return columns.empty() ? 0 : std::ranges::max(columns) + 1;
}

// Only CREATE TABLE can have a partition key, or a generated column that reads a later one. Returns
// how many columns that takes.
std::size_t count_inseparable_columns(const TableSchema& table) {
  std::size_t count =
      table.partitioning ? std::ranges::max(table.partitioning->column_indexes) + 1 : 0;
  for (std::size_t index = 0; index < table.columns.size(); ++index) {
    if (!table.columns[index].is_generated()) continue;
    ast::Expression root =
        parse_expression(table.columns[index].generation_sql).value_or(ast::Expression());
    visit_expressions(root, [&](const ast::Expression& expression) {
      const auto* reference = std::get_if<ast::ColumnReference>(&expression.node);
      const std::size_t input_index =
          reference == nullptr ? 0 : table.find_column(reference->column).value_or(0);
      if (input_index > index) count = std::max(count, input_index + 1);
    });
  }
  return count;
}

bool accept_same_argument_count(const RoutineSchema& left, const RoutineSchema& right) {
  for (std::size_t count = 0; count <= left.parameters.size() + right.parameters.size(); ++count) {
    if (left.accepts_argument_count(count) && right.accepts_argument_count(count)) return true;
  }
  return false;
}

}  // namespace

RestoreOrder::RestoreOrder(const Catalog& catalog) : catalog_(catalog) {
  for (const TableSchema* table : catalog.list_objects<TableSchema>()) {
    const auto first_added = std::ranges::find_if(table->columns, [&](const ColumnSchema& column) {
      return (column.initial_value && table->columns.size() > kMaxNarrowColumnCount) ||
             !list_relation_ids(catalog, column.generation_sql).empty();
    });
    const std::size_t initial_count = std::max<std::size_t>(first_added - table->columns.begin(),
                                                            count_inseparable_columns(*table));
    initial_column_counts_[table->id] = initial_count;
    table_steps_[table->id] = {table->id, initial_count};
    if (has_initial_primary_key(*table)) {
      table_steps_[table->get_clustered_index().id] = {table->id, initial_count};
    }
    for (std::size_t index = 0; index < table->columns.size(); ++index) {
      if (table->columns[index].identity == IdentityKind::kNone || table->partitioned_table_id != 0)
        continue;
      if (const auto* sequence =
              find_default_sequence(catalog, table->columns[index]).value_or(nullptr)) {
        table_steps_[sequence->id] = {table->id, std::max(index + 1, initial_count)};
      }
    }
    for (const IndexSchema& index : table->indexes) {
      if (index.is_clustered() ? has_valid_primary_key(*table) && !has_initial_primary_key(*table)
                               : index.is_readable) {
        indexes_[index.id] = {table, &index};
      }
    }
  }
}

bool RestoreOrder::has_valid_primary_key(const TableSchema& table) const {
  const IndexSchema& index = table.get_clustered_index();
  return index.is_constraint() &&
         (!table.partitioning || is_index_valid(catalog_, {&table, &index}));
}

bool RestoreOrder::has_initial_primary_key(const TableSchema& table) const {
  return has_valid_primary_key(table) &&
         count_required_columns(table.get_clustered_index()) <= get_initial_column_count(table);
}

std::vector<Definition> RestoreOrder::take_definitions(Definition target) {
  std::vector<Definition> result;
  // Each element has the prerequisites that remain to be visited.
  std::vector<std::pair<Definition, std::vector<Definition>>> stack;
  const auto visit_definition = [&](Definition definition) {
    if (visited_.insert(definition).second) {
      stack.emplace_back(definition, list_prerequisites(definition));
    }
  };
  visit_definition(target);
  while (!stack.empty()) {
    auto& [definition, prerequisites] = stack.back();
    if (prerequisites.empty()) {
      result.push_back(definition);
      stack.pop_back();
    } else {
      const Definition prerequisite = prerequisites.back();
      prerequisites.pop_back();
      visit_definition(prerequisite);
    }
  }
  return result;
}

std::vector<Definition> RestoreOrder::list_prerequisites(Definition definition) const {
  std::vector<Definition> result;
  if (const auto* table = catalog_.find_object<TableSchema>(definition.relation_id)) {
    const bool is_creation = definition.column_count == get_initial_column_count(*table);
    const std::size_t first_index = is_creation ? 0 : definition.column_count - 1;
    if (!is_creation) add_columns(*table, first_index, result);
    for (std::size_t index = first_index; index < definition.column_count; ++index) {
      add_named_relations(table->columns[index].generation_sql, result);
    }
  } else if (const auto* view = catalog_.find_object<ViewSchema>(definition.relation_id)) {
    for (std::size_t index = 0; index < view->dependencies.size(); ++index) {
      add_relation(view->dependencies[index], result);
      const auto* source = catalog_.find_object<TableSchema>(view->dependencies[index]);
      if (source == nullptr) continue;
      const auto first_hidden = std::ranges::lower_bound(
          source->columns, view->column_id_limits[index], {}, &ColumnSchema::id);
      add_columns(*source, first_hidden - source->columns.begin(), result);
    }
  } else if (const auto* routine = catalog_.find_object<RoutineSchema>(definition.relation_id)) {
    const auto add_type = [&](Type type) {
      if (const CatalogObject* object = catalog_.find_type_object(type.id))
        add_relation(get_object_id(*object), result);
    };
    add_type(routine->result_type);
    for (const RoutineParameter& parameter : routine->parameters) {
      add_type(parameter.type);
      add_named_relations(parameter.default_sql, result);
    }
  } else {
    const IndexReference index = get_index(definition.relation_id);
    add_columns(*index.table, count_required_columns(*index.index), result);
    for (const std::string_view sql : list_index_expressions(*index.index)) {
      add_named_relations(sql, result);
    }
  }
  return result;
}

void RestoreOrder::add_relation(ObjectId id, std::vector<Definition>& definitions) const {
  if (indexes_.contains(id) || catalog_.find_object<ViewSchema>(id) != nullptr) {
    definitions.push_back({id});
  } else if (const auto* routine = catalog_.find_object<RoutineSchema>(id)) {
    // A routine cannot be overloaded with as many arguments once stored SQL calls it.
    for (const RoutineSchema* overload :
         catalog_.list_routines(catalog_.get_namespace_of(id), routine->name)) {
      if (accept_same_argument_count(*routine, *overload)) definitions.push_back({overload->id});
    }
  } else if (table_steps_.contains(id)) {
    definitions.push_back(table_steps_.at(id));
  }
}

void RestoreOrder::add_named_relations(std::string_view sql,
                                       std::vector<Definition>& definitions) const {
  for (const ObjectId id : list_relation_ids(catalog_, sql)) {
    add_relation(id, definitions);
  }
}

// The primary key follows its columns at once, because adding it discards the initial values.
void RestoreOrder::add_columns(const TableSchema& table, std::size_t count,
                               std::vector<Definition>& definitions) const {
  const IndexSchema& primary_key = table.get_clustered_index();
  if (count >= count_required_columns(primary_key)) add_relation(primary_key.id, definitions);
  definitions.push_back({table.id, std::max(count, get_initial_column_count(table))});
}

}  // namespace quorate
