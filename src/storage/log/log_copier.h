#pragma once

#include "protocol/transfer_pacer.h"
#include "storage/log/durable_log.h"

namespace quorate {

// Fills the gaps of one log replica from peers that are ahead (L5), and serves theirs.
class LogCopier {
 public:
  LogCopier(NodeContext& context, Slot slot, DurableLog& log, std::size_t transfer_bytes)
      : context_(context), slot_(slot), log_(log), transfer_bytes_(transfer_bytes) {}

  void record_peer_position(std::size_t replica_index, LogPosition last) {
    peer_positions_.at(replica_index) = last;
  }

  // Asks a peer that is ahead, if there is one and no recent request is open.
  void request_copy();
  // Asks source, which need not be a replica, unless a recent request is open.
  void request_copy_from(NodeId source);

  // Requests a copy if the log has stopped growing by appends.
  void tick();

  void handle(NodeId sender, const CopyLogRequest& request);
  void handle(NodeId sender, CopyLogReply reply);

 private:
  [[nodiscard]] LogIndex get_request_index() const {
    return std::max(log_.get_entries().get_chosen().index, received_index_);
  }
  [[nodiscard]] bool has_open_request() const;
  void send_request(NodeId source);
  void forget_partial_copy() {
    received_index_ = 0;
    held_reply_ = {};
  }
  // Puts the entries of held_reply_ before those of reply, if reply continues them.
  void prepend_held_entries(CopyLogReply& reply);
  // Leaves in reply the entries that were not stored.
  void store_entries(CopyLogReply& reply);

  NodeContext& context_;
  Slot slot_;
  DurableLog& log_;
  std::size_t transfer_bytes_;
  // As reported since the last request to each peer, so that one that is down is asked only once.
  std::array<LogPosition, kReplicaCount> peer_positions_{};
  LogPosition position_at_last_tick_;
  std::uint64_t next_request_tick_ = 0;
  TransferPacer pacer_;
  // The last index received of a peer's log that takes several replies, or zero.
  LogIndex received_index_ = 0;
  // The received entries that L5 does not permit storing until a later reply ends above this log.
  CopyLogReply held_reply_;
};

}  // namespace quorate
