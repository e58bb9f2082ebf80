#pragma once

#include "protocol/node_context.h"
#include "storage/log/log_copier.h"

namespace quorate {

// The log of a replica that was replaced. It takes part in no quorum, and hands its state over to
// its successor (M3) for as long as the membership lists the node as retired (M8).
class RetiredLog {
 public:
  // was_active is whether log belonged to an active replica of this process until now.
  RetiredLog(NodeContext& context, DurableLog log, bool was_active, std::size_t transfer_bytes);

  [[nodiscard]] DurableLog& get_log() { return log_; }
  [[nodiscard]] const DurableLog& get_log() const { return log_; }

  void tick();
  void handle(NodeId sender, const HandoverRequest& request);
  void handle(NodeId sender, const CopyLogRequest& request) { copier_.handle(sender, request); }
  void handle(NodeId sender, CopyLogReply reply) { copier_.handle(sender, std::move(reply)); }

 private:
  NodeContext& context_;
  DurableLog log_;
  Slot slot_;
  LogCopier copier_;
  bool was_active_;
  // The first process that asked. Only it may continue the active replica.
  std::optional<ProcessId> first_successor_;
};

}  // namespace quorate
