#include "node/control_client.h"

#include "base/codec.h"
#include "platform/tcp_network.h"

namespace quorate {
namespace {

constexpr std::size_t kFiberStackBytes = std::size_t{1} << 20U;
// A connection survives a reply that is late by up to this.
constexpr Duration kReplyGracePeriod = std::chrono::seconds(5);
constexpr Duration kPendingCallWait = std::chrono::milliseconds(100);
constexpr Duration kTimeoutStep = std::chrono::milliseconds(100);
constexpr ErrorCode kRefusalCode = ErrorCode::kInsufficientPrivilege;

}  // namespace

ControlClient::ControlClient(Credentials credentials)
    : credentials_(std::move(credentials)), fibers_(loop_, kFiberStackBytes) {}

std::vector<Result<NodeReport>> ControlClient::call_nodes(const std::vector<ControlCall>& calls,
                                                          Duration timeout) {
  struct Outcome {
    std::vector<Result<NodeReport>> results;
    std::size_t pending_count = 0;
  };
  // Pending calls advance only while the loop runs, which it would not if every call failed at
  // once.
  const auto is_idle = [&](const ControlCall& call) {
    return peers_[call.node.id].pending_count == 0;
  };
  run_loop(kPendingCallWait, [&] { return calls.empty() || std::ranges::any_of(calls, is_idle); });

  const auto outcome = std::make_shared<Outcome>();
  outcome->results.resize(calls.size(),
                          make_error(ErrorCode::kConnectionFailure, "not responding"));
  for (std::size_t index = 0; index < calls.size(); ++index) {
    if (!is_idle(calls[index])) continue;
    Peer& peer = peers_[calls[index].node.id];
    ++outcome->pending_count;
    fibers_.spawn([this, &peer, index, timeout, node = calls[index].node,
                   request = encode(calls[index].request), receiver = std::weak_ptr(outcome)] {
      ++peer.pending_count;
      Result<NodeReport> result = call_node(node, request, timeout + kReplyGracePeriod);
      --peer.pending_count;
      if (const std::shared_ptr<Outcome> awaited = receiver.lock()) {
        awaited->results[index] = std::move(result);
        --awaited->pending_count;
      }
    });
  }
  // A stall of this thread uses up only one step of the timeout.
  for (Duration remaining = timeout; remaining > Duration::zero() && outcome->pending_count > 0;
       remaining -= kTimeoutStep) {
    run_loop(std::min(remaining, kTimeoutStep), [&] { return outcome->pending_count == 0; });
  }
  return std::move(outcome->results);
}

Result<NodeReport> ControlClient::call_node(const NodeConfig& node, std::string_view request,
                                            Duration timeout) {
  std::optional<FramedStream> stream = std::exchange(peers_[node.id].idle_stream, std::nullopt);
  if (!stream || std::chrono::steady_clock::now() - peers_[node.id].last_reply_time >
                     kControlIdleTimeout / 2) {
    const Credentials credentials = credentials_;
    stream = TRY(connect_to_node(loop_, credentials, node.id, node.name, node.address)).stream;
  }
  ControlReply reply =
      TRY(decode<ControlReply>(TRY(send_control_request(*stream, request, timeout))));
  peers_[node.id].idle_stream = std::move(stream);
  peers_[node.id].last_reply_time = std::chrono::steady_clock::now();
  if (reply.error) return make_error(kRefusalCode, "{}", *reply.error);
  return std::move(reply.report);
}

void ControlClient::sleep_for(Duration duration) {
  run_loop(duration, [] { return false; });
}

void ControlClient::run_loop(Duration timeout, absl::FunctionRef<bool()> is_finished) {
  if (is_finished()) return;
  const auto is_timed_out = std::make_shared<bool>();
  loop_.schedule(timeout, [is_timed_out] { *is_timed_out = true; });
  loop_.run_until([&] { return *is_timed_out || is_finished(); });
}

bool is_refusal(const Error& error) {
  return error->code == kRefusalCode;
}

Result<Credentials> load_control_credentials(const ClusterConfig& config) {
  return load_credentials(config, kControlClientId, kControlClientName);
}

Result<std::vector<Result<NodeReport>>> call_nodes(const ClusterConfig& config,
                                                   const std::vector<ControlCall>& calls,
                                                   Duration timeout) {
  return ControlClient(TRY(load_control_credentials(config))).call_nodes(calls, timeout);
}

}  // namespace quorate
