#pragma once

#include "protocol/transfer_pacer.h"
#include "storage/durable_log.h"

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

  // Requests a copy if the log has stopped growing by appends.
  void tick();

  void handle(NodeId sender, const CopyLogRequest& request);
  void handle(NodeId sender, CopyLogReply reply);

 private:
  void send_request(NodeId source);

  NodeContext& context_;
  Slot slot_;
  DurableLog& log_;
  std::size_t transfer_bytes_;
  // As reported since the last request to each peer, so that one that is down is asked only once.
  std::array<LogPosition, kReplicaCount> peer_positions_{};
  LogPosition position_at_last_tick_;
  std::uint64_t next_request_tick_ = 0;
  TransferPacer pacer_;
};

}  // namespace quorate
