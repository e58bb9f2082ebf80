#include "txn/maintenance/dropped_trees.h"

#include "base/codec.h"
#include "base/probe.h"
#include "btree/merge.h"
#include "btree/search.h"
#include "txn/internal_records.h"
#include "txn/internal_trees.h"

namespace quorate {
namespace {

Result<bool> free_listed_pages(PageTransaction& transaction, TreeId list,
                               std::size_t max_page_count, TreeId* started_tree) {
  const std::string_view progress_key = list == kDroppedTreeListTree ? "" : "feed";
  const auto stored =
      TRY(transaction.get(kDroppedTreeProgressTree, progress_key, ReadMode::kSnapshot));
  DroppedTreeProgress progress =
      stored ? TRY(decode<DroppedTreeProgress>(*stored)) : DroppedTreeProgress();
  if (progress.next_page == PageId::kNone) {
    const auto entry =
        TRY(transaction.get(list, make_dropped_tree_key(progress.tree_count), ReadMode::kSnapshot));
    if (!entry) return false;
    progress = {.tree_count = progress.tree_count + 1,
                .next_page = TRY(decode<DroppedTreeEntry>(*entry)).tree};
    if (started_tree != nullptr) *started_tree = progress.next_page;
  }
  TRY(transaction.restructure(kDroppedTreeProgressTree, [&](PageSource& source) -> Result<void> {
    for (std::size_t count = 0; count < max_page_count && progress.next_page != PageId::kNone;
         ++count) {
      PROBE("txn.freed_dropped_page");
      PageHandle page = TRY(transaction.read_unreachable_page(progress.next_page));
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
  TRY(transaction.put(kDroppedTreeProgressTree, progress_key, encode(progress)));
  return true;
}

}  // namespace

Result<void> record_dropped_tree(Transaction& transaction, TreeId list, TreeId tree) {
  DroppedTreeEntry entry{.tree = tree};
  const auto last = transaction.scan(list, {}, ScanDirection::kBackward, ReadMode::kSnapshot);
  if (TRY(last->advance()))
    entry.number = TRY(decode<DroppedTreeEntry>(last->get_value())).number + 1;
  return transaction.put(list, make_dropped_tree_key(entry.number), encode(entry));
}

Result<bool> free_dropped_pages(PageTransaction& transaction, std::size_t max_page_count,
                                TreeId* started_tree) {
  for (const TreeId list : {kDroppedTreeListTree, kFeedDroppedTreeListTree}) {
    if (TRY(free_listed_pages(transaction, list, max_page_count, started_tree))) return true;
  }
  return false;
}

}  // namespace quorate
