#pragma once

#include <map>
#include <tuple>
#include <vector>

#include "protocol/messages.h"
#include "tests/simulation/runtime/scheduler.h"

namespace quorate::simulation {

// Computes every version of every page from the chosen entries alone, as a reference for the pages
// that replicas serve. A mismatch fails a CHECK.
class PageOracle {
 public:
  PageOracle(const Scheduler& scheduler, Duration silent_writer_timeout);

  // header and record must outlive this object.
  void record_commit(Slot slot, const EntryHeader& header, const Record& record);

  // A writer has announced that it reads no snapshot older than oldest_snapshot.
  void record_release(const Snapshot& oldest_snapshot) { horizon_.unite(oldest_snapshot); }
  void record_hold(NodeId sender, const SnapshotHold& hold);
  void record_request(NodeId requester, const PageRequest& request);
  void record_reply(NodeId replica, NodeId requester, const PageReply& reply);
  // The destination stores or relays (T5) histories that source may have collected.
  void record_copy(NodeId source, NodeId destination, const CopyPagesReply& reply);
  // These two determine whether a writer has been silent at replica for silent_writer_timeout.
  void record_start(NodeId replica);
  void record_delivery(NodeId replica, const Message& message);

  void check_replies() const;

  // Returns the allocated pages that are neither freed nor reachable from an initial tree or from
  // one of created_trees.
  [[nodiscard]] std::vector<PageId> find_leaked_pages(std::vector<TreeId> created_trees) const;

 private:
  struct Commit {
    EntryId origin;
    const Snapshot* dependencies = nullptr;
    std::string_view redo;
  };

  struct Reply {
    NodeId replica{};
    Snapshot snapshot;
    EntryId origin;
    std::uint32_t image_checksum = 0;
  };

  struct PageHistory {
    // By the version that each produces.
    std::map<PageVersion, Commit> commits;
    std::multimap<PageVersion, Reply> replies;
  };

  // What one process of a replica has received about one slot.
  struct WriterSilence {
    Time start_time{};
    bool has_heartbeat = false;
    // listed_horizon_ when the last silence of at least silence_timeout_ ended.
    Snapshot collectable;
  };

  // Returns what the replica may have collected because the holds of that slot had expired.
  [[nodiscard]] const Snapshot& get_collectable(const WriterSilence& silence) const;
  // Also counts the replicas from which replica has copied page.
  [[nodiscard]] Snapshot get_collectable(NodeId replica, PageId page, Slot slot) const;
  static void check_page(PageId id, const PageHistory& history);

  const Scheduler& scheduler_;
  // Rounded down to ticks, in which a replica counts it.
  Duration silence_timeout_;
  std::map<NodeId, std::array<WriterSilence, kSlotCount>> silences_;
  // By the destination and page of a copy, and a slot: what the sources could collect.
  std::map<std::tuple<NodeId, PageId, Slot>, Snapshot> copied_collectables_;
  // Includes every snapshot that a writer has listed in a hold.
  Snapshot listed_horizon_;
  std::map<PageId, PageHistory> pages_;
  // No replica has been allowed to collect a version whose successor is outside this snapshot.
  Snapshot horizon_;
  // The holds that list later snapshots, with their senders, in the order of sending.
  std::vector<std::pair<NodeId, SnapshotHold>> listing_holds_;
  // The size of listing_holds_ when each request was first sent.
  std::map<std::pair<NodeId, std::uint64_t>, std::size_t> first_hold_indexes_;
  std::map<std::pair<NodeId, Nonce>, PageRequest> requests_;
};

}  // namespace quorate::simulation
