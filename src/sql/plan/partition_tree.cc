#include "sql/plan/partition_tree.h"

#include <algorithm>
#include <cstring>

#include "types/key_encoding.h"

namespace quorate::plan {
namespace {

using Restrictions = std::span<const PartitionTree::Restriction>;

// Selects the direct partitions of one table.
class PartitionSelector {
 public:
  PartitionSelector(const TableSchema& table, Restrictions restrictions)
      : table_(table), partitioning_(*table.partitioning), restrictions_(restrictions) {}

  // The result can have duplicates.
  PartitionIds select_partitions() && {
    select_with_prefix("", 0);
    return std::move(ids_);
  }

 private:
  [[nodiscard]] bool is_on_column(const PartitionCondition& condition, std::size_t position) const {
    return condition.column_index == partitioning_.column_indexes[position];
  }

  // Returns the restriction that fixes the column at position to the fewest values, or nullptr.
  [[nodiscard]] const PartitionTree::Restriction* find_equality(std::size_t position) const {
    const PartitionTree::Restriction* list = nullptr;
    for (const PartitionTree::Restriction& restriction : restrictions_) {
      const PartitionCondition& condition = *restriction.condition;
      if (!is_on_column(condition, position) || condition.comparison != ComparisonOperator::kEqual)
        continue;
      if (condition.key.kind != SearchKey::Kind::kList) return &restriction;
      // Lists on several columns would multiply.
      if (position == 0) list = &restriction;
    }
    return list;
  }

  [[nodiscard]] std::string extend_key(std::string key, std::size_t position,
                                       const Value& value) const {
    append_partition_key(table_, position, value, key);
    return key;
  }

  // prefix encodes the values of the key columns before position, none of which is NULL.
  void select_with_prefix(const std::string& prefix, std::size_t position) {
    if (position == partitioning_.column_indexes.size()) {
      select_range(prefix, get_partition_prefix_end(prefix), /*is_exact=*/true);
      return;
    }
    const PartitionTree::Restriction* equality = find_equality(position);
    if (equality == nullptr) {
      select_between_bounds(prefix, position);
    } else if (equality->condition->key.kind == SearchKey::Kind::kNull) {
      select_null();
    } else if (!equality->value.is_null()) {
      const bool is_list = equality->condition->key.kind == SearchKey::Kind::kList;
      for (const Value& value :
           is_list ? equality->value.get_array() : std::span(&equality->value, 1)) {
        if (!value.is_null()) select_with_prefix(extend_key(prefix, position, value), position + 1);
      }
    }
  }

  void select_null() {
    const std::string key(kNullsLastKey);
    select_range(key, get_partition_prefix_end(key), /*is_exact=*/true);
  }

  void select_between_bounds(const std::string& prefix, std::size_t position) {
    std::string lower_key = prefix + std::string(kFirstNonNullKey);
    std::string upper_key = prefix + std::string(kNullsLastKey);
    bool excludes_null = false;
    for (const auto& [condition, value] : restrictions_) {
      if (!is_on_column(*condition, position) || condition->key.kind != SearchKey::Kind::kValue)
        continue;
      if (value.is_null()) return;
      excludes_null = true;
      const auto admits = [comparison = condition->comparison](std::weak_ordering order) {
        return satisfies_operator(comparison, order);
      };
      const std::string key = extend_key(prefix, position, value);
      const std::string end_key = get_partition_prefix_end(key);
      const bool is_inclusive = admits(std::weak_ordering::equivalent);
      if (!admits(std::weak_ordering::less))
        lower_key = std::max(lower_key, is_inclusive ? key : end_key);
      if (!admits(std::weak_ordering::greater))
        upper_key = std::min(upper_key, is_inclusive ? end_key : key);
    }
    select_range(lower_key, upper_key, position + 1 == partitioning_.column_indexes.size());
    if (!excludes_null) select_null();
  }

  // Without is_exact, a later key column can be NULL, which sends a row to the default partition.
  void select_range(std::string_view lower_key, std::string_view upper_key, bool is_exact) {
    if (lower_key >= upper_key) return;
    bool is_covered = is_exact;
    for (const PartitionInterval& interval : find_intervals(partitioning_, lower_key, upper_key)) {
      ids_.push_back(interval.table_id);
      is_covered = is_covered && interval.lower_key <= lower_key;
      lower_key = interval.upper_key;
    }
    if ((!is_covered || lower_key < upper_key) && partitioning_.default_table_id != 0)
      ids_.push_back(partitioning_.default_table_id);
  }

  const TableSchema& table_;
  const Partitioning& partitioning_;
  Restrictions restrictions_;
  PartitionIds ids_;
};

template <typename Container>
void sort_distinct(Container& elements) {
  std::ranges::sort(elements);
  elements.erase(std::ranges::unique(elements).begin(), elements.end());
}

}  // namespace

PartitionTree::PartitionTree(const Catalog& catalog, const TableSchema& table)
    : root_(&table), key_columns_(table.columns.size()) {
  for (const TableSchema* member : list_table_hierarchy(catalog, table)) {
    members_[member->id] = {member, static_cast<std::uint32_t>(leaves_.size())};
    if (!member->partitioning) {
      leaves_.push_back(member);
      continue;
    }
    partitioned_tables_.push_back(member);
    for (const std::uint16_t column_index : member->partitioning->column_indexes) {
      key_columns_[column_index] = true;
    }
  }
}

void PartitionTree::hide_index(ObjectId index_id) {
  if (!copy_) copy_ = *root_;
  IndexSchema& index = *std::ranges::find(copy_->indexes, index_id, &IndexSchema::id);
  if (index.is_clustered()) {
    index = {.id = index.id, .tree = index.tree};
  } else {
    index.is_readable = false;
  }
}

const IndexSchema* PartitionTree::find_index(const TableSchema& member,
                                             const IndexSchema& index) const {
  if (member.id == root_->id) return &index;
  if (index.kind == IndexKind::kRowId) return &member.get_clustered_index();
  const IndexSchema* inherited = find_index(*members_.at(member.partitioned_table_id).table, index);
  return inherited == nullptr ? nullptr : find_inheriting_index(member, inherited->id);
}

bool PartitionTree::is_own_index(const TableSchema& leaf, const IndexSchema& index) const {
  return !index.columns.empty() &&
         std::ranges::none_of(get_table().indexes, [&](const IndexSchema& inherited) {
           return inherited.is_readable && !inherited.columns.empty() &&
                  find_index(leaf, inherited) == &index;
         });
}

const TableSchema& PartitionTree::route_row(std::span<const Value> row, std::string& key) const {
  const TableSchema* table = root_;
  while (table->partitioning) {
    const ObjectId id = quorate::route_row(*table, row, key);
    if (id == 0) break;
    table = members_.at(id).table;
  }
  return *table;
}

void PartitionTree::select_leaves(std::span<const Restriction> restrictions,
                                  LeafIndexes& leaf_indexes) const {
  select_below(*root_, restrictions, leaf_indexes);
  std::ranges::sort(leaf_indexes);
}

void PartitionTree::select_below(const TableSchema& table,
                                 std::span<const Restriction> restrictions,
                                 LeafIndexes& leaf_indexes) const {
  PartitionIds ids = PartitionSelector(table, restrictions).select_partitions();
  sort_distinct(ids);
  for (const ObjectId id : ids) {
    const Member& member = members_.at(id);
    if (member.table->partitioning) {
      select_below(*member.table, restrictions, leaf_indexes);
    } else {
      leaf_indexes.push_back(member.leaf_index);
    }
  }
}

void encode_located_row(LocatedRow row, std::string& slot_value) {
  slot_value.resize(sizeof(ObjectId));
  std::memcpy(slot_value.data(), &row.table->id, sizeof(ObjectId));
  slot_value += row.key;
}

LocatedRow locate_row(const TableSchema& table, const PartitionTree* tree,
                      std::string_view slot_value) {
  if (tree == nullptr) return {&table, slot_value};
  ObjectId id = 0;
  std::memcpy(&id, slot_value.data(), sizeof(id));
  return {tree->get_leaves()[tree->get_leaf_index(id)], slot_value.substr(sizeof(id))};
}

}  // namespace quorate::plan
