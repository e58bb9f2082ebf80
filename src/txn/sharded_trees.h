#pragma once

// A sharded tree stores a set of keys in shards, so that writers need no common leaf. The first
// byte of a stored key is its shard. Each writer slot has two:
//
//   entries   slot, key
//   markers   kSlotCount + slot, key, a unique stamp
//
// A key is in the set if the number of its entries and markers is odd. So a transaction inserts or
// deletes a key by adding or erasing any one of them, and ShardCompactor may erase any two. A key
// without markers has at most one entry. Values are empty, and no key is a prefix of another.

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "base/mutex.h"
#include "protocol/topology.h"
#include "txn/transaction.h"

namespace quorate {

class TreeReader;

using Shard = std::uint8_t;

inline constexpr Shard kFirstMarkerShard = kSlotCount;
inline constexpr Shard kShardCount = 2 * kSlotCount;
inline constexpr std::size_t kMarkerStampBytes = 13;
// See is_bulk_transaction.
inline constexpr std::size_t kMinBulkWriteCount = 512;
static_assert(kFirstMarkerShard == 16, "shard numbers are stored");

std::string make_shard_key(Shard shard, std::string_view key);
// Requires that no key is a proper prefix of range.end. If one is a proper prefix of range.begin,
// the result can include its markers.
KeyRange make_shard_range(Shard shard, const KeyRange& range);
// Returns the range of the markers of all slots.
KeyRange make_marker_range();

inline Shard get_shard(std::string_view stored_key) {
  return static_cast<Shard>(stored_key.front());
}

// Removes the shard, and the stamp of a marker.
inline std::string_view get_logical_key(std::string_view stored_key) {
  if (get_shard(stored_key) >= kFirstMarkerShard && stored_key.size() > kMarkerStampBytes) {
    stored_key.remove_suffix(kMarkerStampBytes);
  }
  return stored_key.substr(1);
}

// Returns the number of entries and markers of key, in first_shard and the later shards.
Result<std::size_t> count_stored_keys(TreeReader& reader, TreeId tree, std::string_view key,
                                      Shard first_shard = 0);

// The committed sharded trees that the transactions of one writer have used. Thread-safe.
class ShardedTreeRegistry {
 public:
  // Ignores a tree that user has created. ShardCompactor would change its spilled pages, and its id
  // can be allocated again if user does not commit (F3).
  void add_tree(Transaction& user, TreeId tree);
  void remove_tree(TreeId tree);
  [[nodiscard]] bool has_tree(TreeId tree) const;

  // Makes this writer's transactions erase entries of tree instead of adding markers, for the next
  // passes of ShardCompactor. Call when markers accumulate or slow down scans. Ignores a tree
  // that has not been added.
  void suspend_markers(TreeId tree);
  [[nodiscard]] bool are_markers_suspended(TreeId tree) const;

  // Counts a pass of ShardCompactor, and returns its trees.
  std::vector<TreeId> begin_pass();

 private:
  mutable Mutex mutex_;
  absl::btree_map<TreeId, int> suspended_pass_counts_ ABSL_GUARDED_BY(mutex_);
};

// A Transaction that forwards to one of the Engine implements this too.
class TransactionWrapper {
 public:
  virtual ~TransactionWrapper() = default;
  // function can suspend.
  virtual Result<bool> call_with_target(absl::FunctionRef<Result<bool>(Transaction&)> function) = 0;
  [[nodiscard]] virtual Transaction& get_target() = 0;
};

ShardedTreeRegistry& get_sharded_trees(Transaction& transaction);

// Returns whether transaction has written so much that its markers would slow down scans.
bool is_bulk_transaction(Transaction& transaction);

// These two ignore the writes of transaction, and its commit does not depend on their results.
// Unless transaction buffers its writes, the first result stays true of its view if that moves
// (W10).
Result<bool> has_snapshot_entry(Transaction& transaction, TreeId tree, std::string_view stored_key);
Result<bool> has_snapshot_marker(Transaction& transaction, TreeId tree, std::string_view key);

}  // namespace quorate
