#include "txn/contention/split_tracker.h"

#include <algorithm>

#include "btree/search.h"
#include "txn/pages/read_view.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxNewLeafCount = 8192;
constexpr std::size_t kMaxTreeLeafCount = 16'384;

}  // namespace

SplitTracker::SplitTracker(const WriteSet& write_set) {
  for (const PageAccess& access : write_set.pages) {
    // RowPlacer lists the page of a conflict without a version, unless the execution has read it.
    if (access.is_private || access.base_version == 0) continue;
    leaves_.emplace_back(access.page, access.base_version, access.base_right_sibling);
  }
}

Result<std::vector<PageId>> SplitTracker::add_tree(Writer& writer, ClientFiber& fiber,
                                                   TreeId tree) {
  TRY(fiber.wait_until_available());
  ReadView view(writer, fiber, Visibility::kCommitted);
  std::vector<PageId> pages;
  std::vector<Leaf> leaves;
  for (std::optional<std::string> end; end != "" && leaves.size() < kMaxTreeLeafCount;) {
    TRY(fiber.get_interrupt());
    std::string low_key;
    const PageHandle leaf = TRY(find_leaf_below(view, tree, end, low_key));
    pages.push_back(leaf.id);
    leaves.emplace_back(leaf.id, leaf.version, leaf.image->get_right_sibling());
    end = std::move(low_key);
  }
  // The new version of a leaf replaces the old one.
  std::ranges::copy(leaves_, std::back_inserter(leaves));
  std::ranges::stable_sort(leaves, {}, &Leaf::page);
  leaves.erase(std::ranges::unique(leaves, {}, &Leaf::page).begin(), leaves.end());
  leaves_ = std::move(leaves);
  return pages;
}

std::vector<PageId> SplitTracker::list_new_leaves(Writer& writer, ClientFiber& fiber) const {
  std::vector<PageId> new_leaves;
  if (leaves_.empty() || !writer.is_available()) return new_leaves;
  ReadView view(writer, fiber, Visibility::kCommitted);
  std::size_t read_count = 0;
  for (const Leaf& leaf : leaves_) {
    if (writer.get_reader().find_newest_version(leaf.page) <= leaf.version) continue;
    std::vector<PageId> chain;
    while (read_count++ < kMaxNewLeafCount) {
      const Result<PageHandle> page =
          view.read_newest_page(chain.empty() ? leaf.page : chain.back());
      if (!page || !page->image->is_leaf()) break;
      const PageId next = page->image->get_right_sibling();
      if (next == leaf.right_sibling) {
        std::ranges::copy(chain, std::back_inserter(new_leaves));
        break;
      }
      // A merge has removed right_sibling, so the chain has left the key range of the leaf.
      if (next == PageId::kNone || std::ranges::binary_search(leaves_, next, {}, &Leaf::page))
        break;
      chain.push_back(next);
    }
  }
  return new_leaves;
}

}  // namespace quorate
