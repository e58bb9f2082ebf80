#include "txn/key_markers.h"

#include "base/checksum.h"
#include "base/codec.h"
#include "btree/search.h"
#include "txn/internal_trees.h"

namespace quorate {
namespace {

// The markers of one tree are in a group of trees, so that they do not start on a single leaf.
constexpr std::uint64_t kTreesPerGroup = 16;
constexpr std::uint64_t kMarkersPerTree = 1024;

struct Marker {
  TreeId tree;
  std::string key;
};

Marker locate_marker(TreeId tree, std::string_view key) {
  const std::uint64_t first_index = compute_checksum(encode(tree)) * kTreesPerGroup;
  const std::uint64_t hash = compute_checksum(key);
  return {TreeId{static_cast<std::uint64_t>(kFirstMarkerTree) +
                 (first_index + hash % kTreesPerGroup) % kMarkerTreeCount},
          encode(static_cast<std::uint16_t>(hash / kTreesPerGroup % kMarkersPerTree))};
}

}  // namespace

Result<void> change_key_marker(Transaction& transaction, TreeId tree, std::string_view key,
                               std::string_view unique_value) {
  const Marker marker = locate_marker(tree, key);
  return transaction.write_derived(marker.tree, marker.key, unique_value);
}

Result<bool> has_key_marker_changed(TreeReader& view, TreeReader& later_view, TreeId tree,
                                    std::string_view key) {
  const Marker marker = locate_marker(tree, key);
  const PageRef before = TRY(find_position(view, marker.tree, marker.key)).page.image;
  const PageRef after = TRY(find_position(later_view, marker.tree, marker.key)).page.image;
  return find_value(*before, marker.key) != find_value(*after, marker.key);
}

}  // namespace quorate
