#pragma once

#include <optional>

#include "storage/cluster_progress.h"
#include "storage/page_database.h"
#include "storage/segment_inventory.h"
#include "storage/storage_options.h"

namespace quorate {

// Fills the gaps of this node's segments by copying changed pages from their replicas (T2), at a
// limited rate, and serves the peers that do the same.
class PageCopier {
 public:
  PageCopier(NodeContext& context, const StorageOptions& options, PageDatabase& database,
             SegmentInventory& inventory, const ClusterProgress& progress)
      : context_(context),
        options_(options),
        database_(database),
        inventory_(inventory),
        progress_(progress) {}

  // Call when the gaps have grown.
  void abandon_sweep() { sweep_.reset(); }
  void handle_membership_change() {
    if (sweep_ && !inventory_.contains(sweep_->gap.segment)) abandon_sweep();
  }

  [[nodiscard]] std::uint64_t get_copied_bytes() const { return copied_bytes_; }

  void tick();
  void handle(NodeId sender, const CopyPagesRequest& request);
  void handle(CopyPagesReply reply);

 private:
  // One pass over a segment. No single peer need have every log checkpointed far enough, so a gap
  // can take several.
  struct Sweep {
    SegmentGap gap;
    // The logs whose records every reply so far has held.
    SlotSet slots;
    PageId next_page = PageId::kNone;
    NodeId source{};
  };

  // Starts a sweep of the next segment that has a gap and a source.
  void start_sweep();
  [[nodiscard]] std::optional<NodeId> choose_source(const Sweep& sweep) const;
  // These abandon the sweep if it has no source. The first starts a new request.
  void request_pages(std::optional<NodeId> source);
  void send_request(std::optional<NodeId> source);
  void advance(std::optional<PageId> next_page);

  NodeContext& context_;
  const StorageOptions& options_;
  PageDatabase& database_;
  SegmentInventory& inventory_;
  const ClusterProgress& progress_;

  std::optional<Sweep> sweep_;
  // A repeated request keeps it, so that a reply that takes longer than the timeout still counts.
  Nonce nonce_ = 0;
  // Changes only after a timeout, so that a peer that is down is not tried for every segment.
  std::size_t source_rank_ = context_.get_loop().generate_random();
  std::uint64_t timeout_tick_ = 0;
  // A reply is being written, or the rate limit is delaying the next request.
  bool is_busy_ = false;
  MonotonicTime request_time_;
  // How long the previous request took. On a slow link, repetitions would delay the next further.
  Duration reply_delay_{};
  std::uint64_t copied_bytes_ = 0;
};

}  // namespace quorate
