#include "txn/pages/held_leaves.h"

#include "btree/search.h"

namespace quorate {
namespace {

constexpr std::size_t kMinHeldKeyCount = 32;
// Limits the fetches in flight, which would otherwise queue until they are hedged.
constexpr std::size_t kKeysPerLoad = 512;

}  // namespace

HeldLeaves::~HeldLeaves() {
  if (leaves_.empty()) return;
  const MonitorScope lock = reader_.acquire_lock();
  if (reader_.get_cache_generation() != cache_generation_) return;
  for (const PageId leaf : leaves_) {
    reader_.release_image(leaf);
  }
}

void HeldLeaves::hold_leaves(std::span<const PageId> leaves) {
  // Leaves that are all cached are likely to stay, and holds would cost time under the lock.
  const auto is_cached = [&](PageId leaf) {
    return reader_.visit_page(leaf,
                              [](const PageEntry& entry) { return entry.newest.image != nullptr; });
  };
  if (leaves_.empty() && std::ranges::all_of(leaves, is_cached)) return;
  const MonitorScope lock = reader_.acquire_lock();
  const std::uint64_t generation = reader_.get_cache_generation();
  if (std::exchange(cache_generation_, generation) != generation) leaves_.clear();
  for (const PageId leaf : leaves) {
    reader_.hold_image(leaves_.emplace_back(leaf));
  }
}

// A leaf that has changed since the snapshot ends the walk, because any number of splits can have
// followed it.
Result<PageId> HeldLeaves::load_right_siblings(ReadView& view, PageId leaf,
                                               std::string_view last_key) {
  const auto find_sibling = [&](const PageEntry& entry) {
    const CommittedPage& newest = entry.newest;
    return newest.image != nullptr && newest.image->is_leaf() &&
                   newest.image->get_right_sibling() != PageId::kNone &&
                   view.get_snapshot().includes(newest.origin) &&
                   newest.image->get_high_key() <= last_key
               ? newest.image->get_right_sibling()
               : PageId::kNone;
  };
  while (true) {
    const PageId sibling = reader_.visit_page(leaf, find_sibling);
    if (sibling == PageId::kNone) return leaf;
    leaf = sibling;
    hold_leaves({&leaf, 1});
    TRY(view.read_newest_page(leaf));
  }
}

Result<std::size_t> HeldLeaves::load_leaves(ReadView& view, TreeId tree,
                                            std::span<const std::string_view> keys) {
  if (keys.size() < kMinHeldKeyCount)
    return view.load_leaves(tree, keys).map([] { return std::size_t{0}; });
  std::size_t leaf_count = 0;
  PageId last_leaf = PageId::kNone;
  PageId last_sibling = PageId::kNone;
  while (!keys.empty()) {
    const std::span next_keys = keys.first(std::min(keys.size(), kKeysPerLoad));
    std::vector<PageId> leaves;
    std::vector<std::string_view> last_keys;
    TRY(visit_leaves(view, tree, next_keys, [&](PageId leaf, std::size_t end_index) {
      if (leaf == tree) return;
      leaves.push_back(leaf);
      last_keys.push_back(next_keys[end_index - 1]);
    }));
    hold_leaves(leaves);
    TRY(view.load_leaves(tree, next_keys));
    // The parents lack the leaves whose separators had not been posted at the snapshot.
    for (std::size_t index = 0; index < leaves.size(); ++index) {
      if (std::exchange(last_leaf, leaves[index]) != leaves[index]) {
        ++leaf_count;
        last_sibling = last_leaf;
      }
      last_sibling = TRY(load_right_siblings(view, last_sibling, last_keys[index]));
    }
    keys = keys.subspan(next_keys.size());
  }
  return leaf_count;
}

}  // namespace quorate
