#include "node/control.h"

#include "base/codec.h"
#include "platform/tcp_network.h"

namespace quorate {
namespace {

constexpr std::size_t kFiberStackBytes = std::size_t{1} << 20U;

Result<NodeReport> call_node(EpollEventLoop& loop, const Credentials& credentials,
                             const ControlCall& call) {
  const NodeAddress node{call.node.id, call.node.name, call.node.address};
  const std::string encoded_reply =
      TRY(send_control_request(loop, credentials, node, encode(call.request)));
  ControlReply reply = TRY(decode<ControlReply>(encoded_reply));
  if (reply.error) return make_error(ErrorCode::kInsufficientPrivilege, "{}", *reply.error);
  return std::move(reply.report);
}

}  // namespace

Result<std::vector<Result<NodeReport>>> call_nodes(const ClusterConfig& config,
                                                   const std::vector<ControlCall>& calls,
                                                   Duration timeout) {
  const Credentials credentials =
      TRY(load_credentials(config, kControlClientId, kControlClientName));
  std::vector<Result<NodeReport>> results(
      calls.size(), make_error(ErrorCode::kConnectionFailure, "not responding"));
  std::size_t pending_count = calls.size();
  bool is_timed_out = false;
  EpollEventLoop loop;
  FiberGroup fibers(loop, kFiberStackBytes);
  for (std::size_t index = 0; index < calls.size(); ++index) {
    fibers.spawn([&, index] {
      Result<NodeReport> result = call_node(loop, credentials, calls[index]);
      results[index] = std::move(result);
      --pending_count;
    });
  }
  loop.schedule(timeout, [&] { is_timed_out = true; });
  loop.run_until([&] { return pending_count == 0 || is_timed_out; });
  return results;
}

}  // namespace quorate
