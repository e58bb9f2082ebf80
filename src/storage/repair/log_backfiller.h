#pragma once

#include <bitset>
#include <optional>

#include "storage/pages/page_store.h"
#include "storage/repair/page_transfer.h"
#include "storage/repair/segment_inventory.h"

namespace quorate {

// Returns the reply to request from the entries that follow its after_index.
[[nodiscard]] BackfillReply create_backfill_reply(const BackfillRequest& request,
                                                  std::span<const LogEntry> entries);

// Fills the gaps of this node's segments with their records from the log replicas' cold logs (T4).
// It has one request open per log.
class LogBackfiller {
 public:
  LogBackfiller(TransferContext& shared, PageStore& pages, SegmentInventory& inventory);

  // Returns false if gap needs a page copy instead.
  [[nodiscard]] bool can_fill(const SegmentGap& gap) const;
  // Returns the entries that a process that starts from checkpoint would not read.
  [[nodiscard]] Snapshot get_consumed_entries(const Checkpoint& checkpoint) const;
  [[nodiscard]] std::uint64_t get_copied_bytes() const { return copied_bytes_; }

  void tick();
  void handle(NodeId sender, const BackfillReply& reply);

 private:
  struct Request {
    // A repetition keeps the nonce, so that a late reply still counts.
    BackfillRequest message;
    std::uint64_t start_tick = 0;
    std::uint64_t timeout_tick = UINT64_MAX;
    MonotonicTime send_time;
    std::size_t send_count = 0;
    std::bitset<kReplicaCount> refusals;
  };

  struct Log {
    std::optional<Request> request;
    // Changes only after a refusal or a timeout.
    std::size_t source_index = 0;
    // How long the previous request took.
    std::uint64_t reply_ticks = 0;
    // The last entry that the replicas have been found to lack.
    LogIndex unavailable_index = 0;
  };

  void start_request(Slot slot);
  void send_request(const Log& log, Request& request);
  [[nodiscard]] bool has_page_source(const BackfillRequest& request) const;
  // Asks the next replica, or gives up.
  void change_source(Log& log, Request& request);
  void apply_reply(const BackfillRequest& request, const BackfillReply& reply);

  NodeContext& context_;
  PageStore& pages_;
  SegmentInventory& inventory_;
  const ClusterProgress& progress_;
  RepairPacer& pacer_;
  std::array<Log, kSlotCount> logs_{};
  std::uint64_t copied_bytes_ = 0;
};

}  // namespace quorate
