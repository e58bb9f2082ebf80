#include <cmath>

#include "btree/tree_size.h"
#include "sql/system/catalog_listing.h"
#include "sql/system/system_catalog.h"
#include "sql/system/table_builder.h"

namespace quorate {
namespace {

using enum TypeId;
using Arguments = std::span<const Value>;
using TreeLister = std::vector<TreeId> (*)(const RelationEntry&);

// The rows of a table are in the tree of its primary key.
std::vector<TreeId> list_main_tree(const RelationEntry& relation) {
  if (relation.table == nullptr) return {};
  return {relation.index != nullptr ? relation.index->tree
                                    : relation.table->get_clustered_index().tree};
}

// A primary key takes no space of its own, so that the sizes of all relations add up.
std::vector<TreeId> list_own_tree(const RelationEntry& relation) {
  if (relation.index != nullptr && relation.index->is_clustered()) return {};
  return list_main_tree(relation);
}

std::vector<TreeId> list_table_trees(const RelationEntry& relation) {
  std::vector<TreeId> trees = list_own_tree(relation);
  if (relation.kind == RelationKind::kTable) trees.push_back(relation.table->overflow_tree);
  return trees;
}

std::vector<TreeId> list_index_trees(const RelationEntry& relation) {
  std::vector<TreeId> trees;
  if (relation.kind != RelationKind::kTable) return trees;
  for (const IndexSchema& index : std::span(relation.table->indexes).subspan(1)) {
    trees.push_back(index.tree);
  }
  return trees;
}

std::vector<TreeId> list_all_trees(const RelationEntry& relation) {
  std::vector<TreeId> trees = list_table_trees(relation);
  std::ranges::copy(list_index_trees(relation), std::back_inserter(trees));
  return trees;
}

Result<TreeSize> estimate_total_size(const StatementContext& context,
                                     std::span<const TreeId> trees) {
  TreeSize total;
  for (const TreeId tree : trees) {
    const TreeSize size = TRY(context.transaction->estimate_size(tree));
    total.page_count += size.page_count;
    total.entry_count += size.entry_count;
  }
  return total;
}

Value get_byte_count(TreeSize size) {
  return make_value(std::llround(size.page_count) * kPageBytes);
}

Result<Value> evaluate_database_size(StatementContext& context, Arguments arguments) {
  if (arguments[0].get_string() != context.database_name) {
    return make_error(ErrorCode::kInvalidCatalogName, R"(database "{}" does not exist)",
                      arguments[0].get_string());
  }
  std::vector<TreeId> trees;
  for (const RelationEntry& relation : list_relations(context)) {
    std::ranges::copy(list_table_trees(relation), std::back_inserter(trees));
  }
  return get_byte_count(TRY(estimate_total_size(context, trees)));
}

void add_size_function(SystemObjects& objects, std::string name, TreeLister list_trees,
                       TypeId result_type = kInt8, Value (*convert)(TreeSize) = get_byte_count) {
  const auto evaluate = [=](StatementContext& context, Arguments arguments) -> Result<Value> {
    const std::optional<RelationEntry> relation =
        find_relation_entry(*context.catalog, static_cast<ObjectId>(arguments[0].get_integer()));
    if (!relation) return Value();
    return convert(TRY(estimate_total_size(context, list_trees(*relation))));
  };
  objects.add_function({.name = std::move(name),
                        .argument_types = {{kRegclass}},
                        .result_type = {result_type},
                        .evaluate = evaluate});
}

}  // namespace

void add_size_functions(SystemObjects& objects) {
  add_size_function(objects, "pg_relation_size", list_own_tree);
  add_size_function(objects, "pg_table_size", list_table_trees);
  add_size_function(objects, "pg_indexes_size", list_index_trees);
  add_size_function(objects, "pg_total_relation_size", list_all_trees);
  add_size_function(objects, "quorate_page_count", list_own_tree, kInt4, [](TreeSize size) {
    return make_value(std::lround(std::min<double>(size.page_count, INT32_MAX)));
  });
  add_size_function(objects, "quorate_row_count", list_main_tree, kFloat4, [](TreeSize size) {
    return make_value(static_cast<float>(std::round(size.entry_count)));
  });
  objects.add_function({.name = "pg_database_size",
                        .argument_types = {{kName}},
                        .result_type = {kInt8},
                        .evaluate = evaluate_database_size});
}

}  // namespace quorate
