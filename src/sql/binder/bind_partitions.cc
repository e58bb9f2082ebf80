#include "sql/binder/bind_partitions.h"

#include <algorithm>

#include "sql/binder/index_time_zones.h"
#include "sql/binder/new_row.h"

namespace quorate::binder {
namespace {

using Checks = std::optional<std::vector<plan::RowCheck>>;

Result<bool> is_usable_in_all_leaves(const Catalog& catalog, const plan::PartitionTree& tree,
                                     const IndexSchema& index) {
  for (const TableSchema* leaf : tree.get_leaves()) {
    const IndexSchema* counterpart = tree.find_index(*leaf, index);
    if (counterpart == nullptr || !counterpart->is_readable ||
        (index.has_expressions() && !TRY(has_current_time_zones(catalog, *leaf, *counterpart)))) {
      return false;
    }
  }
  return true;
}

Result<Checks> bind_leaf_checks(StatementState& state, const TableSchema& table,
                                const TableSchema& leaf, const plan::NewRow& row) {
  const auto is_same = [](const CheckConstraint& left, const CheckConstraint& right) {
    return left.name == right.name && left.sql == right.sql;
  };
  if (std::ranges::equal(table.checks, leaf.checks, is_same)) return std::nullopt;
  return bind_row_checks(state, leaf, row.first_slot);
}

// Without a conflict target, the unique indexes that only the leaf has are arbiters too.
Result<std::vector<const IndexSchema*>> list_leaf_arbiters(const plan::Modify& modify,
                                                           const TableSchema& leaf,
                                                           const ast::OnConflict& syntax) {
  std::vector<const IndexSchema*> arbiters;
  if (syntax.keys.empty() && syntax.constraint_name.empty()) {
    for (const IndexSchema& index : leaf.indexes) {
      if (index.is_unique() && index.is_maintained) arbiters.push_back(&index);
    }
    return arbiters;
  }
  for (const IndexSchema* index : modify.on_conflict->arbiters) {
    const IndexSchema* counterpart = modify.partitions->find_index(leaf, *index);
    if (counterpart != nullptr && counterpart->is_readable) arbiters.push_back(counterpart);
  }
  if (!arbiters.empty()) return arbiters;
  return make_error(ErrorCode::kInvalidColumnReference,
                    R"(partition "{}" has no unique index that matches the ON CONFLICT target)",
                    leaf.name);
}

}  // namespace

Result<std::shared_ptr<const plan::PartitionTree>> bind_partitions(const Catalog& catalog,
                                                                   const TableSchema& table) {
  if (!table.partitioning) return nullptr;
  auto tree = std::make_shared<plan::PartitionTree>(catalog, table);
  for (const IndexSchema& index : table.indexes) {
    if (!TRY(is_usable_in_all_leaves(catalog, *tree, index))) tree->hide_index(index.id);
  }
  return tree;
}

Result<void> bind_leaf_targets(StatementState& state, plan::Modify& modify,
                               const ast::OnConflict* conflict_syntax) {
  if (!modify.partitions) return {};
  for (const TableSchema* leaf : modify.partitions->get_leaves()) {
    TRY(state.check_for_interrupt());
    plan::LeafTarget& target = modify.leaf_targets.emplace_back();
    if (modify.kind == plan::Modify::Kind::kDelete) continue;
    target.checks = TRY(bind_leaf_checks(state, *modify.table, *leaf, modify.new_row));
    if (conflict_syntax == nullptr) continue;
    target.arbiters = TRY(list_leaf_arbiters(modify, *leaf, *conflict_syntax));
    if (const std::optional<plan::NewRow>& row = modify.on_conflict->updated_row)
      target.conflict_checks = TRY(bind_leaf_checks(state, *modify.table, *leaf, *row));
  }
  return {};
}

}  // namespace quorate::binder
