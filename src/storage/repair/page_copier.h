#pragma once

#include <optional>

#include "storage/repair/log_backfiller.h"
#include "storage/repair/page_transfer.h"

namespace quorate {

// Computes the reply to request from about byte_limit bytes of pages.
void read_copied_pages(const NodeContext& context, PageDatabase& database,
                       const CopyPagesRequest& request, std::size_t byte_limit,
                       Completion<CopyPagesReply> completion);

// Fills the gaps that the LogBackfiller cannot by copying changed pages from the segments' replicas
// (T2), and serves the peers that copy pages.
class PageCopier {
 public:
  PageCopier(NodeContext& context, const StorageOptions& options, PageDatabase& database,
             SegmentInventory& inventory, const LogBackfiller& backfiller,
             const ClusterProgress& progress)
      : context_(context),
        options_(options),
        database_(database),
        inventory_(inventory),
        backfiller_(backfiller),
        transfer_(context, options, database, progress,
                  [this](const CopyPagesReply& reply) { advance_sweep(reply); }) {}

  void handle_membership_change() {
    if (!inventory_.contains(sweep_.segment)) transfer_.cancel_request();
  }

  [[nodiscard]] std::uint64_t get_copied_bytes() const { return transfer_.get_copied_bytes(); }

  void tick();
  void handle(NodeId sender, const CopyPagesRequest& request);
  void handle(CopyPagesReply& reply) { transfer_.handle(reply); }

 private:
  // One pass over a segment. No single peer need have every log checkpointed far enough, so a gap
  // can take several.
  struct Sweep {
    SegmentId segment = 0;
    // See SegmentGap::closed_snapshot.
    Snapshot closed_snapshot;
    // The entries whose records every reply so far has held.
    Snapshot copied = make_unbounded_snapshot();
    PageId next_page = PageId::kNone;
    // The number of replies whose sender had damage at next_page.
    std::size_t damaged_reply_count = 0;
  };

  // Starts a sweep of the next segment that has a gap and a source.
  void start_sweep();
  // Returns whether the sweep still fills a gap if it continues at a replica that holds `held`.
  [[nodiscard]] bool is_source(Snapshot held) const;
  void request_pages();
  void advance_sweep(const CopyPagesReply& reply);

  NodeContext& context_;
  const StorageOptions& options_;
  PageDatabase& database_;
  SegmentInventory& inventory_;
  const LogBackfiller& backfiller_;
  PageTransfer transfer_;
  // The latest sweep. It has ended unless transfer_ is active.
  Sweep sweep_;
  // The segments take turns, so that one without an intact source does not block the others.
  SegmentId next_segment_ = 0;
};

}  // namespace quorate
