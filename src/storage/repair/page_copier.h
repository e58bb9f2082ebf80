#pragma once

#include <deque>
#include <optional>

#include "storage/repair/log_backfiller.h"
#include "storage/repair/page_transfer.h"

namespace quorate {

// Computes the reply to request from about byte_limit bytes of pages.
void read_copied_pages(const NodeContext& context, PageDatabase& database,
                       const CopyPagesRequest& request, std::size_t byte_limit,
                       Completion<CopyPagesReply> completion);

// Fills the gaps that the LogBackfiller cannot by copying changed pages from the segments' replicas
// (T2), and serves the peers that copy pages. It copies several segments at a time, each from
// another replica.
class PageCopier {
 public:
  PageCopier(TransferContext& shared, const StorageOptions& options, SegmentInventory& inventory,
             const LogBackfiller& backfiller);

  void handle_membership_change();

  [[nodiscard]] std::uint64_t get_copied_bytes() const;
  // Returns the stored part of each unfinished sweep. Call tick first.
  [[nodiscard]] const std::vector<CopyProgress>& get_copies() const { return copies_; }

  void tick();
  void handle(NodeId sender, const CopyPagesRequest& request);
  void handle(CopyPagesReply& reply);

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
    // See PageDatabase::get_reopen_count.
    std::uint64_t reopen_count = 0;
    // See CopyProgress.
    std::uint32_t history_id = 0;
  };

  struct Stream {
    Stream(PageCopier& copier, TransferContext& shared, std::size_t source_rank);

    PageTransfer transfer;
    // The latest sweep. It has ended unless transfer is active.
    Sweep sweep;
  };

  void forget_copy(SegmentId segment);
  void forget_invalid_copies();
  // Starts or continues a sweep of the next segment that has a gap, a source and no other sweep.
  void start_sweep(Stream& stream);
  // Returns whether sweep still fills a gap if it continues at a replica that holds `held`.
  [[nodiscard]] bool is_source(const Sweep& sweep, Snapshot held) const;
  void request_pages(Stream& stream);
  void advance_sweep(Stream& stream, const CopyPagesReply& reply);

  NodeContext& context_;
  const StorageOptions& options_;
  PageDatabase& database_;
  const ClusterProgress& progress_;
  SegmentInventory& inventory_;
  const LogBackfiller& backfiller_;
  std::deque<Stream> streams_;
  // At most one for each segment with a gap. All are of the opening of the store at reopen_count_.
  std::vector<CopyProgress> copies_;
  std::uint64_t reopen_count_;
  std::uint64_t start_tick_ = context_.get_tick_count();
  // The segments take turns, so that one without an intact source does not block the others.
  SegmentId next_segment_ = 0;
};

}  // namespace quorate
