#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "sql/catalog/catalog.h"
#include "txn/transaction.h"

namespace quorate {

// What a transaction has done with each table. A rollback to a savepoint keeps all of it, because
// the client may have seen the results. The rows of a table are identified by its clustered tree.
class UsedTrees {
 public:
  // See sql/session/implicit_locks.h.
  struct ImplicitLock {
    bool is_access_exclusive = false;
    // The transaction had used the table before the lock.
    bool follows_use = false;
    // A later statement has used any table, so its result depends on the wait for the lock.
    bool precedes_query = false;
  };

  void record_read(const TableSchema& table, const IndexSchema& index, bool is_unbounded = false) {
    const Read read{table.id, table.get_clustered_index().tree, index.tree, is_unbounded};
    if (std::find(reads_.rbegin(), reads_.rend(), read) == reads_.rend()) reads_.push_back(read);
  }
  // For a table or view that a plan reads.
  void record_relation(ObjectId id) {
    if (std::ranges::count(relation_ids_, id) == 0) relation_ids_.push_back(id);
    record_locked_relation(id);
  }
  // For one that PostgreSQL locks against schema changes, although no plan may read it.
  void record_locked_relation(ObjectId id) {
    if (std::ranges::count(locked_relation_ids_, id) == 0) locked_relation_ids_.push_back(id);
  }
  void record_outdated_relation() { has_outdated_relation_ = true; }
  void record_write(const TableSchema& table) {
    const TreeId tree = table.get_clustered_index().tree;
    auto* const written = std::ranges::find(written_trees_, tree, &WrittenTree::tree);
    ++(written == written_trees_.end() ? written_trees_.emplace_back(tree) : *written).write_count;
  }
  // Call before transaction may move to another snapshot.
  void retain_snapshot(Transaction& transaction) {
    std::shared_ptr<Transaction> snapshot;
    for (const Read& read : reads_) {
      if (earlier_snapshots_.contains(read.table_id)) continue;
      if (!snapshot) snapshot = transaction.copy_snapshot();
      earlier_snapshots_.emplace(read.table_id, snapshot);
    }
    for (const std::string& counter_key : read_counter_keys_) {
      if (counter_snapshots_.contains(counter_key)) continue;
      if (!snapshot) snapshot = transaction.copy_snapshot();
      counter_snapshots_.emplace(counter_key, snapshot);
    }
  }
  // Call when READ COMMITTED has moved to catalog, in which tables can have other trees, and
  // names other tables.
  void update_trees(const Catalog& old_catalog, const Catalog& catalog) {
    for (const auto& [id, snapshot] : std::map(earlier_snapshots_)) {
      const auto* old_table = old_catalog.find_object<TableSchema>(id);
      if (old_table == nullptr) continue;
      const auto relation =
          catalog.find_relation(old_catalog.get_namespace_of(id), old_table->name);
      const auto* successor = relation ? get_relation_as<TableSchema>(*relation) : nullptr;
      if (successor == nullptr || successor->id == id) continue;
      record_read(*successor, successor->get_clustered_index());
      earlier_snapshots_.emplace(successor->id, snapshot);
      replaced_table_ids_.insert(successor->id);
    }
    for (Read& read : reads_) {
      const auto* table = catalog.find_object<TableSchema>(read.table_id);
      if (table == nullptr) continue;
      read.index_tree = table->get_clustered_index().tree;
      if (std::exchange(read.table_tree, read.index_tree) != read.index_tree)
        replaced_table_ids_.insert(table->id);
    }
  }
  void record_alteration(ObjectId table_id) { altered_table_ids_.insert(table_id); }
  void record_implicit_lock(const TableSchema& table, bool is_access_exclusive) {
    const bool follows_use = has_written(table) || has_read(table) ||
                             std::ranges::count(locked_relation_ids_, table.id) > 0;
    implicit_locks_.try_emplace(table.id, ImplicitLock{.follows_use = follows_use})
        .first->second.is_access_exclusive |= is_access_exclusive;
  }
  void record_query_under_locks() {
    for (auto& [id, lock] : implicit_locks_)
      lock.precedes_query = true;
  }
  // For the untracked scan of a new index or constraint, which the commit repeats.
  void record_schema_scan(const TableSchema& table) {
    schema_scans_.push_back({table.id, table.get_clustered_index().tree, TreeId::kNone, true});
  }
  // Makes those scans count as reads of a dropped index, so that the commit locks their tables.
  void lock_schema_scans() {
    for (const Read& scan : std::exchange(schema_scans_, {})) {
      reads_.push_back(scan);
      record_alteration(scan.table_id);
    }
  }
  void record_counter_read(const std::string& counter_key) {
    if (!has_read_counter(counter_key)) read_counter_keys_.push_back(counter_key);
  }

  // Returns whether the transaction has taken a value or read the position of a sequence counter.
  [[nodiscard]] bool has_read_counter(const std::string& counter_key) const {
    return std::ranges::count(read_counter_keys_, counter_key) > 0;
  }
  [[nodiscard]] bool has_counter_reads() const { return !read_counter_keys_.empty(); }
  [[nodiscard]] bool has_written(const TableSchema& table) const {
    return get_write_count(table) > 0;
  }
  [[nodiscard]] std::uint64_t get_write_count(const TableSchema& table) const {
    const auto* const written =
        std::ranges::find(written_trees_, table.get_clustered_index().tree, &WrittenTree::tree);
    return written == written_trees_.end() ? 0 : written->write_count;
  }
  [[nodiscard]] bool has_writes() const { return !written_trees_.empty(); }
  [[nodiscard]] bool has_reads() const { return !reads_.empty(); }
  [[nodiscard]] bool has_read(const TableSchema& table) const {
    return std::ranges::count(reads_, table.get_clustered_index().tree, &Read::table_tree) > 0;
  }
  [[nodiscard]] bool has_schema_scan(const TableSchema& table) const {
    return std::ranges::count(schema_scans_, table.get_clustered_index().tree, &Read::table_tree) >
           0;
  }
  // Returns whether a read of table had no search key.
  [[nodiscard]] bool has_scanned(const TableSchema& table) const {
    return std::ranges::any_of(reads_, [&](const Read& read) {
      return read.table_tree == table.get_clustered_index().tree && read.is_unbounded;
    });
  }
  // Returns whether the rows of table were read through a tree that this definition lacks.
  [[nodiscard]] bool has_read_other_index(const TableSchema& table) const {
    return std::ranges::any_of(reads_, [&](const Read& read) {
      return read.table_tree == table.get_clustered_index().tree &&
             std::ranges::count(table.indexes, read.index_tree, &IndexSchema::tree) == 0;
    });
  }
  // Returns the snapshot of the first read of the table, or nullptr if that is the current one.
  [[nodiscard]] Transaction* find_earlier_snapshot(ObjectId table_id) const {
    const auto entry = earlier_snapshots_.find(table_id);
    return entry == earlier_snapshots_.end() ? nullptr : entry->second.get();
  }
  // Likewise for the first read of a sequence counter.
  [[nodiscard]] Transaction* find_counter_snapshot(const std::string& counter_key) const {
    const auto entry = counter_snapshots_.find(counter_key);
    return entry == counter_snapshots_.end() ? nullptr : entry->second.get();
  }
  // Returns whether another transaction has rewritten or truncated the table after a read.
  [[nodiscard]] bool was_replaced(ObjectId table_id) const {
    return replaced_table_ids_.contains(table_id);
  }
  [[nodiscard]] std::span<const ObjectId> get_relation_ids() const { return relation_ids_; }
  // Includes those of get_relation_ids.
  [[nodiscard]] std::span<const ObjectId> get_locked_relation_ids() const {
    return locked_relation_ids_;
  }
  // Returns whether another transaction has redefined one of those after the read.
  [[nodiscard]] bool has_outdated_relation() const { return has_outdated_relation_; }
  // Returns the tables whose definition was replaced or erased.
  [[nodiscard]] const std::set<ObjectId>& get_altered_table_ids() const {
    return altered_table_ids_;
  }
  [[nodiscard]] const std::map<ObjectId, ImplicitLock>& get_implicit_locks() const {
    return implicit_locks_;
  }
  [[nodiscard]] bool has_query_under_lock() const {
    return std::ranges::any_of(implicit_locks_,
                               [](const auto& entry) { return entry.second.precedes_query; });
  }

  void clear() {
    reads_.clear();
    relation_ids_.clear();
    locked_relation_ids_.clear();
    has_outdated_relation_ = false;
    schema_scans_.clear();
    written_trees_.clear();
    read_counter_keys_.clear();
    altered_table_ids_.clear();
    implicit_locks_.clear();
    replaced_table_ids_.clear();
    earlier_snapshots_.clear();
    counter_snapshots_.clear();
  }

 private:
  struct WrittenTree {
    TreeId tree{};
    std::uint64_t write_count = 0;
  };

  struct Read {
    ObjectId table_id;
    TreeId table_tree;
    TreeId index_tree;
    bool is_unbounded;

    bool operator==(const Read&) const = default;
  };

  absl::InlinedVector<Read, 16> reads_;
  absl::InlinedVector<ObjectId, 8> relation_ids_;
  absl::InlinedVector<ObjectId, 8> locked_relation_ids_;
  bool has_outdated_relation_ = false;
  std::vector<Read> schema_scans_;
  absl::InlinedVector<WrittenTree, 8> written_trees_;
  absl::InlinedVector<std::string, 4> read_counter_keys_;
  std::set<ObjectId> altered_table_ids_;
  std::map<ObjectId, ImplicitLock> implicit_locks_;
  std::set<ObjectId> replaced_table_ids_;
  std::map<ObjectId, std::shared_ptr<Transaction>> earlier_snapshots_;
  std::map<std::string, std::shared_ptr<Transaction>> counter_snapshots_;
};

}  // namespace quorate
