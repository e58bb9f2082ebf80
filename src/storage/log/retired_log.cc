#include "storage/log/retired_log.h"

namespace quorate {

RetiredLog::RetiredLog(NodeContext& context, DurableLog log, bool was_active,
                       std::size_t transfer_bytes)
    : context_(context),
      log_(std::move(log)),
      slot_(log_.get_status().slot),
      copier_(context, slot_, log_, transfer_bytes),
      was_active_(was_active) {}

// An entry that is not known to be chosen cannot be truncated, and would retain every later WAL
// file. The log therefore keeps following the replicas.
void RetiredLog::tick() {
  if (!context_.is_heartbeat_tick()) return;
  const ReplicaSet& replicas = context_.get_placement().get_log_replicas(slot_);
  copier_.request_copy_from(replicas.at(context_.get_loop().generate_random() % kReplicaCount));
}

void RetiredLog::handle(NodeId sender, const HandoverRequest& request) {
  if (!first_successor_) first_successor_ = request.sender;
  log_.run_when_durable(
      [this, sender,
       reply = HandoverReply{.nonce = request.nonce,
                             .sender = context_.get_process(),
                             .is_active = was_active_ && first_successor_ == request.sender,
                             .is_empty = log_.is_empty(),
                             .status = log_.get_status(),
                             .registry = log_.get_registry()}] { context_.send(sender, reply); });
}

}  // namespace quorate
