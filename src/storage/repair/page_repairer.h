#pragma once

#include "storage/repair/page_transfer.h"
#include "storage/repair/segment_inventory.h"

namespace quorate {

// Copies the damaged pages of this node's segments from their replicas (D2). It cycles through the
// damage, with another source each time, so no replica needs to be intact as a whole.
class PageRepairer {
 public:
  PageRepairer(TransferContext& shared, const SegmentInventory& inventory)
      : database_(shared.database),
        inventory_(inventory),
        transfer_(shared, [this](const CopyPagesReply& reply) { record_copy(reply); }) {}

  [[nodiscard]] std::uint64_t get_copied_bytes() const { return transfer_.get_copied_bytes(); }

  // Forgets the damage outside the inventory. Requires that no checkpoint lists another segment.
  void forget_other_segments();

  void tick();
  void handle(CopyPagesReply& reply) { transfer_.handle(reply); }

 private:
  void request_next_range();
  void record_copy(const CopyPagesReply& reply);

  PageDatabase& database_;
  const SegmentInventory& inventory_;
  PageTransfer transfer_;
  // Where the active request starts, or the search for the next one.
  PageId next_page_ = PageId::kNone;
};

}  // namespace quorate
