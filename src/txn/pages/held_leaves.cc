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

Result<std::size_t> HeldLeaves::load_leaves(ReadView& view, TreeId tree,
                                            std::span<const std::string_view> keys) {
  if (keys.size() < kMinHeldKeyCount)
    return view.load_leaves(tree, keys).map([] { return std::size_t{0}; });
  std::size_t leaf_count = 0;
  PageId last_leaf = PageId::kNone;
  while (!keys.empty()) {
    const std::span next_keys = keys.first(std::min(keys.size(), kKeysPerLoad));
    const std::vector<PageId> leaves = TRY(list_leaves(view, tree, next_keys));
    for (const PageId leaf : leaves) {
      leaf_count += std::exchange(last_leaf, leaf) != leaf ? 1 : 0;
    }
    hold_leaves(leaves);
    TRY(view.load_leaves(tree, next_keys));
    keys = keys.subspan(next_keys.size());
  }
  return leaf_count;
}

}  // namespace quorate
