#pragma once

#include <map>

#include "storage/cluster_progress.h"
#include "storage/repair/segment_inventory.h"

namespace quorate {

// T5: obtains for a single read the versions that the page may lack because of this node's gaps. It
// stores nothing. Only the writer knows whether a complete replica answers it, and asks those
// first.
class GapReader {
 public:
  using HistoryHandler = absl::AnyInvocable<void(std::string history)>;

  GapReader(NodeContext& context, const SegmentInventory& inventory,
            const ClusterProgress& progress)
      : context_(context), inventory_(inventory), progress_(progress) {}

  // Returns the peers that hold the entries of the gaps.
  [[nodiscard]] std::vector<NodeId> find_sources(SegmentId segment) const;

  // Returns false if there is no source.
  // on_history gets a history with every version in the gaps as of that call. It is not called
  // after a failure, because the writer repeats its request.
  bool request_history(PageId page, HistoryHandler on_history);

  void tick();
  void handle(CopyPagesReply& reply);

 private:
  struct Request {
    SegmentId segment = 0;
    std::uint64_t timeout_tick = 0;
    HistoryHandler on_history;
  };

  [[nodiscard]] bool covers_gaps(SegmentId segment, const Snapshot& held) const;

  NodeContext& context_;
  const SegmentInventory& inventory_;
  const ClusterProgress& progress_;
  std::map<Nonce, Request> requests_;
};

}  // namespace quorate
