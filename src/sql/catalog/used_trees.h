#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <set>

#include "sql/catalog/schema.h"

namespace quorate {

// What a transaction has done with each table. A rollback to a savepoint keeps all of it, because
// the client may have seen the results. The rows of a table are identified by its clustered tree.
class UsedTrees {
 public:
  void record_read(const TableSchema& table, const IndexSchema& index) {
    const Read read{table.get_clustered_index().tree, index.tree};
    if (std::find(reads_.rbegin(), reads_.rend(), read) == reads_.rend()) reads_.push_back(read);
  }
  void record_write(const TableSchema& table) {
    if (!has_written(table)) written_trees_.push_back(table.get_clustered_index().tree);
  }
  void record_alteration(ObjectId table_id) { altered_table_ids_.insert(table_id); }

  [[nodiscard]] bool has_written(const TableSchema& table) const {
    return std::ranges::count(written_trees_, table.get_clustered_index().tree) > 0;
  }
  [[nodiscard]] bool has_read(const TableSchema& table) const {
    return std::ranges::count(reads_, table.get_clustered_index().tree, &Read::table_tree) > 0;
  }
  // Returns whether the rows of table were read through a tree that this definition lacks.
  [[nodiscard]] bool has_read_other_index(const TableSchema& table) const {
    return std::ranges::any_of(reads_, [&](const Read& read) {
      return read.table_tree == table.get_clustered_index().tree &&
             std::ranges::count(table.indexes, read.index_tree, &IndexSchema::tree) == 0;
    });
  }
  // Returns the tables whose definition was replaced or erased.
  [[nodiscard]] const std::set<ObjectId>& get_altered_table_ids() const {
    return altered_table_ids_;
  }

  void clear() {
    reads_.clear();
    written_trees_.clear();
    altered_table_ids_.clear();
  }

 private:
  struct Read {
    TreeId table_tree;
    TreeId index_tree;

    bool operator==(const Read&) const = default;
  };

  absl::InlinedVector<Read, 16> reads_;
  absl::InlinedVector<TreeId, 8> written_trees_;
  std::set<ObjectId> altered_table_ids_;
};

}  // namespace quorate
