#pragma once

#include <bitset>

#include "storage/cluster_progress.h"
#include "storage/page_database.h"

namespace quorate {

// Makes up for entries that this node skipped because the logs had dropped them, or lost with a
// damaged page store, by copying changed pages from the other replicas of each segment (T2).
class PageCopier {
 public:
  PageCopier(NodeContext& context, PageDatabase& database, const ClusterProgress& progress,
             std::size_t transfer_bytes)
      : context_(context),
        database_(database),
        progress_(progress),
        transfer_bytes_(transfer_bytes) {}

  // Declares that the records of the entries in `missing` may be absent from this node, and
  // restarts the copy.
  void add_gaps(const Snapshot& missing);

  [[nodiscard]] bool has_gap(Slot slot) const { return gaps_[slot] > 0; }
  [[nodiscard]] bool is_complete() const { return gaps_ == Snapshot(); }

  void tick();
  void handle(NodeId sender, const CopyPagesRequest& request);
  void handle(CopyPagesReply reply);

 private:
  using SlotSet = std::bitset<kSlotCount>;

  // Returns the slots whose gap the checkpoint fills.
  [[nodiscard]] SlotSet get_filled_slots(const Snapshot& checkpoint) const;
  void start_segment(std::uint32_t segment);
  void start_sweep();
  void request_pages();
  void advance(std::optional<PageId> next_page);

  NodeContext& context_;
  PageDatabase& database_;
  const ClusterProgress& progress_;
  std::size_t transfer_bytes_;

  // Zero for a log without a gap.
  Snapshot gaps_;
  std::uint32_t segment_ = 0;
  // No single peer need have every log checkpointed far enough, so a segment can take several
  // sweeps. These are the slots that remain for segment_, and those that this sweep fills.
  SlotSet remaining_slots_;
  SlotSet sweep_slots_;
  PageId next_page_ = PageId::kNone;
  // Changes with each request and restart.
  Nonce nonce_ = 0;
  // Changes only after a timeout, so that a peer that is down costs one timeout, not one per
  // request.
  std::size_t source_index_ = context_.get_loop().generate_random();
  bool is_importing_ = false;
  std::uint64_t timeout_tick_ = 0;
};

}  // namespace quorate
