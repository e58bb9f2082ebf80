#include "txn/dropped_trees.h"

#include "base/codec.h"
#include "base/probe.h"
#include "btree/merge.h"
#include "btree/search.h"
#include "txn/internal_trees.h"

namespace quorate {
namespace {

// A tree is freed from the root down, and each level from left to right.
struct Progress {
  // The number of trees in the list that have been started.
  std::uint64_t tree_count = 0;
  PageId next_page = PageId::kNone;
  // The leftmost page of the level below next_page, once known.
  PageId next_level = PageId::kNone;
};

// Sorts numerically.
std::string make_list_key(std::uint64_t number) {
  return fmt::format("{:016x}", number);
}

struct ListEntry {
  std::uint64_t number = 0;
  TreeId tree = PageId::kNone;
};

}  // namespace

Result<void> record_dropped_tree(Transaction& transaction, TreeId tree) {
  ListEntry entry{.tree = tree};
  const auto last =
      transaction.scan(kDroppedTreeListTree, {}, ScanDirection::kBackward, ReadMode::kSnapshot);
  if (TRY(last->advance())) entry.number = TRY(decode<ListEntry>(last->get_value())).number + 1;
  return transaction.put(kDroppedTreeListTree, make_list_key(entry.number), encode(entry));
}

Result<bool> free_dropped_pages(PageTransaction& transaction, std::size_t max_page_count) {
  const auto stored = TRY(transaction.get(kDroppedTreeProgressTree, "", ReadMode::kSnapshot));
  Progress progress = stored ? TRY(decode<Progress>(*stored)) : Progress();
  if (progress.next_page == PageId::kNone) {
    const auto entry = TRY(transaction.get(kDroppedTreeListTree, make_list_key(progress.tree_count),
                                           ReadMode::kSnapshot));
    if (!entry) return false;
    progress = {.tree_count = progress.tree_count + 1,
                .next_page = TRY(decode<ListEntry>(*entry)).tree};
  }
  TRY(transaction.restructure(kDroppedTreeProgressTree, [&](PageSource& source) -> Result<void> {
    for (std::size_t count = 0; count < max_page_count && progress.next_page != PageId::kNone;
         ++count) {
      PROBE("txn.freed_dropped_page");
      PageHandle page = TRY(source.read_page(progress.next_page));
      const Page& image = *page.image;
      if (progress.next_level == PageId::kNone && !image.is_leaf() && image.get_entry_count() > 0) {
        progress.next_level = TRY(get_child(image, 0));
      }
      progress.next_page = image.get_right_sibling();
      if (progress.next_page == PageId::kNone) std::swap(progress.next_page, progress.next_level);
      free_page(source, std::move(page));
    }
    return {};
  }));
  TRY(transaction.put(kDroppedTreeProgressTree, "", encode(progress)));
  return true;
}

}  // namespace quorate
