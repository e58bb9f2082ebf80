#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sql/catalog/partitions.h"
#include "sql/plan/node.h"

namespace quorate::plan {

// A partitioned table with the partitions of all levels, as of the catalog of a plan. A leaf is a
// partition that stores rows.
class PartitionTree {
 public:
  // Indexes into get_leaves.
  using LeafIndexes = absl::InlinedVector<std::uint32_t, 4>;

  // A PartitionCondition with the result of its expression.
  struct Restriction {
    const PartitionCondition* condition = nullptr;
    Value value;
  };

  // Requires a partitioned table.
  PartitionTree(const Catalog& catalog, const TableSchema& table);

  // Returns the definition to plan a scan with. It lacks the indexes that were hidden.
  [[nodiscard]] const TableSchema& get_table() const { return copy_ ? *copy_ : *root_; }
  // Invalidates the pointers to the indexes of get_table.
  void hide_index(ObjectId index_id);

  // In the order of list_table_hierarchy.
  [[nodiscard]] std::span<const TableSchema* const> get_leaves() const { return leaves_; }
  [[nodiscard]] std::span<const TableSchema* const> get_partitioned_tables() const {
    return partitioned_tables_;
  }
  [[nodiscard]] std::uint32_t get_leaf_index(ObjectId leaf_id) const {
    return members_.at(leaf_id).leaf_index;
  }

  // Returns whether the column is in the partition key of any level.
  [[nodiscard]] bool is_key_column(std::size_t column_index) const {
    return key_columns_[column_index];
  }

  // Returns the counterpart in member of an index of the root, or nullptr.
  [[nodiscard]] const IndexSchema* find_index(const TableSchema& member,
                                              const IndexSchema& index) const;

  // Returns whether an index of leaf has keys, and is the counterpart of no index of get_table.
  [[nodiscard]] bool is_own_index(const TableSchema& leaf, const IndexSchema& index) const;

  // Returns the leaf for row, or else the partitioned table that has no partition for it.
  [[nodiscard]] const TableSchema& route_row(std::span<const Value> row, std::string& key) const;

  // Appends, in ascending order, each leaf that can have a row which satisfies all restrictions.
  void select_leaves(std::span<const Restriction> restrictions, LeafIndexes& leaf_indexes) const;

 private:
  struct Member {
    const TableSchema* table = nullptr;
    std::uint32_t leaf_index = 0;
  };

  void select_below(const TableSchema& table, std::span<const Restriction> restrictions,
                    LeafIndexes& leaf_indexes) const;

  const TableSchema* root_;
  std::optional<TableSchema> copy_;
  absl::flat_hash_map<ObjectId, Member> members_;
  std::vector<const TableSchema*> leaves_;
  std::vector<const TableSchema*> partitioned_tables_;
  std::vector<bool> key_columns_;
};

// A row of a leaf.
struct LocatedRow {
  const TableSchema* table = nullptr;
  std::string_view key;
};

// The key slot of a scan of a partitioned table holds the id of the leaf, then the row's key.
void encode_located_row(LocatedRow row, std::string& slot_value);

// Returns the row that the key slot of a scan of table identifies. tree is that of the scan.
[[nodiscard]] LocatedRow locate_row(const TableSchema& table, const PartitionTree* tree,
                                    std::string_view slot_value);

}  // namespace quorate::plan
