#include "txn/locks/key_markers.h"

#include "base/checksum.h"
#include "base/codec.h"
#include "btree/search.h"
#include "txn/internal_trees.h"

namespace quorate {
namespace {

// The markers of one tree are in a group of trees, so that they do not start on a single leaf.
constexpr std::uint64_t kTreesPerGroup = 16;
constexpr std::uint64_t kMarkersPerTree = 1024;

TreeId get_marker_tree(TreeId tree, std::uint64_t index) {
  const std::uint64_t first_index = compute_checksum(encode(tree)) * kTreesPerGroup;
  return TreeId{static_cast<std::uint64_t>(kFirstMarkerTree) +
                (first_index + index) % kMarkerTreeCount};
}

}  // namespace

TreeKey locate_marker(TreeId tree, std::string_view key) {
  const std::uint64_t hash = compute_checksum(key);
  return {get_marker_tree(tree, hash % kTreesPerGroup),
          encode(tree) + encode(hash / kTreesPerGroup % kMarkersPerTree)};
}

bool is_marker_tree(TreeId tree) {
  return static_cast<std::uint64_t>(tree) - static_cast<std::uint64_t>(kFirstMarkerTree) <
         kMarkerTreeCount;
}

Result<void> change_key_marker(Transaction& transaction, TreeId tree, std::string_view key,
                               std::string_view unique_value) {
  transaction.record_row_lock(tree, key, RowLockKind::kKeyUpdate);
  const TreeKey marker = locate_marker(tree, key);
  return transaction.write_derived(marker.tree, marker.key, unique_value);
}

Result<bool> has_key_marker_changed(TreeReader& view, TreeReader& later_view,
                                    const TreeKey& marker) {
  const PageRef before = TRY(find_position(view, marker.tree, marker.key)).page.image;
  const PageRef after = TRY(find_position(later_view, marker.tree, marker.key)).page.image;
  return find_value(*before, marker.key) != find_value(*after, marker.key);
}

Result<void> erase_key_markers(Transaction& transaction, TreeId tree) {
  for (std::uint64_t index = 0; index < kTreesPerGroup; ++index) {
    const TreeId marker_tree = get_marker_tree(tree, index);
    const auto cursor = transaction.scan(marker_tree, {encode(tree), encode(tree) + "\xff\xff"},
                                         ScanDirection::kForward, ReadMode::kSnapshot);
    while (TRY(cursor->advance())) {
      TRY(transaction.erase(marker_tree, cursor->get_key()));
    }
  }
  return {};
}

}  // namespace quorate
