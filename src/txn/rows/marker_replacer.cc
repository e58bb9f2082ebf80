#include "txn/rows/marker_replacer.h"

#include "btree/search.h"

namespace quorate {

void MarkerReplacer::record_scan(TreeId tree, const RowBuffer& writes) {
  if (writes.get_write_count() < kMinBulkWriteCount) return;
  std::size_t& count = scanned_write_counts_[tree];
  count = std::max(count, writes.get_write_count());
}

bool MarkerReplacer::is_replaceable(const RowBuffer& writes, const RowBuffer::Write& write,
                                    PageTransaction& target) const {
  if (write.index < kMinBulkWriteCount || write.is_row || write.value != "" ||
      write.key.size() <= 1 + kMarkerStampBytes || get_shard(write.key) < kFirstMarkerShard ||
      get_shard(write.key) >= kShardCount || writes.has_visibility_limit()) {
    return false;
  }
  const auto scanned = scanned_write_counts_.find(write.tree);
  return (scanned == scanned_write_counts_.end() || write.index >= scanned->second) &&
         get_sharded_trees(target).has_tree(write.tree);
}

Result<void> MarkerReplacer::apply_write(const RowBuffer& writes, const RowBuffer::Write& write,
                                         PageTransaction& target) {
  if (!is_replaceable(writes, write, target)) return write.apply_to(target);
  for (Shard shard = 0; shard < kFirstMarkerShard; ++shard) {
    const std::string entry = make_shard_key(shard, get_logical_key(write.key));
    // Another write of the entry depends on its state in the snapshot.
    if (TRY(find_position(target.get_view(), write.tree, entry)).has_key(entry) &&
        writes.find_write(write.tree, entry) == nullptr &&
        erased_entries_.insert({write.tree, entry}).second) {
      return target.write_derived(write.tree, entry, std::nullopt);
    }
  }
  return write.apply_to(target);
}

}  // namespace quorate
