#pragma once

#include <deque>
#include <set>

#include "storage/repair/page_transfer.h"
#include "storage/repair/segment_inventory.h"

namespace quorate {

// Copies the frequently written pages of segments with gaps ahead of the other pages. Without the
// versions in the gap, the later ones cannot be collected, so such a page's history would grow for
// as long as the gap lasts, and every checkpoint would rewrite it. It fills no gap.
class HotPageCopier {
 public:
  HotPageCopier(TransferContext& shared, const StorageOptions& options,
                const SegmentInventory& inventory)
      : version_mask_((PageVersion{1} << options.hot_page_version_bits) - 1),
        inventory_(inventory),
        transfer_(shared, [this](const CopyPagesReply& /*reply*/) {
          known_pages_.insert(requested_page_);
        }) {}

  [[nodiscard]] std::uint64_t get_copied_bytes() const { return transfer_.get_copied_bytes(); }

  // Call for each version that the node applies.
  void record_version(PageId page, PageVersion version) {
    if ((version & version_mask_) == 0) enqueue_page(page);
  }
  // Call when the gaps have grown or the segments have changed.
  void forget_copies() {
    known_pages_ = {queue_.begin(), queue_.end()};
    transfer_.cancel_request();
  }

  // Starts at most one copy, because each becomes a file of the page store.
  void tick();
  void handle(CopyPagesReply& reply) { transfer_.handle(reply); }

 private:
  void enqueue_page(PageId page);

  PageVersion version_mask_;
  const SegmentInventory& inventory_;
  PageTransfer transfer_;
  std::deque<PageId> queue_;
  PageId requested_page_ = PageId::kNone;
  // The pages that are queued or have been copied.
  std::set<PageId> known_pages_;
};

}  // namespace quorate
