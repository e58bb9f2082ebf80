#pragma once

#include <optional>

#include "storage/page_transfer.h"
#include "storage/segment_inventory.h"

namespace quorate {

// Computes the reply to request from about byte_limit bytes of pages.
void read_copied_pages(const NodeContext& context, PageDatabase& database,
                       const CopyPagesRequest& request, std::size_t byte_limit,
                       Completion<CopyPagesReply> completion);

// Fills the gaps of this node's segments by copying changed pages from their replicas (T2), and
// serves the peers that copy pages.
class PageCopier {
 public:
  PageCopier(NodeContext& context, const StorageOptions& options, PageDatabase& database,
             SegmentInventory& inventory, const ClusterProgress& progress)
      : context_(context),
        options_(options),
        database_(database),
        inventory_(inventory),
        transfer_(context, options, database, progress,
                  [this](const CopyPagesReply& reply) { advance_sweep(reply); }) {}

  // Call when the gaps have grown.
  void abandon_sweep() { transfer_.cancel_request(); }
  void handle_membership_change() {
    if (!inventory_.contains(sweep_.gap.segment)) abandon_sweep();
  }

  [[nodiscard]] std::uint64_t get_copied_bytes() const { return transfer_.get_copied_bytes(); }

  void tick();
  void handle(NodeId sender, const CopyPagesRequest& request);
  void handle(CopyPagesReply& reply) { transfer_.handle(reply); }

 private:
  // One pass over a segment. No single peer need have every log checkpointed far enough, so a gap
  // can take several.
  struct Sweep {
    SegmentGap gap;
    // The logs whose records every reply so far has held.
    SlotSet slots;
    PageId next_page = PageId::kNone;
    // The number of replies whose sender had damage at next_page.
    std::size_t damaged_reply_count = 0;
  };

  // Starts a sweep of the next segment that has a gap and a source.
  void start_sweep();
  void request_pages();
  void advance_sweep(const CopyPagesReply& reply);

  NodeContext& context_;
  const StorageOptions& options_;
  PageDatabase& database_;
  SegmentInventory& inventory_;
  PageTransfer transfer_;
  // The latest sweep. It has ended unless transfer_ is active.
  Sweep sweep_;
  // The segments take turns, so that one without an intact source does not block the others.
  SegmentId next_segment_ = 0;
};

}  // namespace quorate
