#include "runtime/tcp_network.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"
#include "runtime/tcp.h"

namespace quorate {
namespace {

// The receiver's handlers run on these stacks.
constexpr std::size_t kFiberStackBytes = std::size_t{8} << 20U;
// Bounds the memory that unauthenticated connections can take.
constexpr std::size_t kMaxHandshakeCount = 512;
constexpr Duration kMinReconnectDelay = std::chrono::milliseconds(2);
constexpr Duration kMaxReconnectDelay = std::chrono::milliseconds(50);
constexpr Duration kRejectionLogInterval = std::chrono::seconds(10);
constexpr Duration kControlTimeout = std::chrono::seconds(5);
constexpr std::size_t kMaxControlBytes = std::size_t{16} << 20U;

}  // namespace

TcpNetwork::TcpNetwork(AsioEventLoop& loop, Credentials credentials,
                       const std::vector<NodeAddress>& nodes)
    : loop_(loop), credentials_(std::move(credentials)), fibers_(loop, kFiberStackBytes) {
  for (const NodeAddress& node : nodes) {
    if (node.id == credentials_.local_id) continue;
    peers_[node.id] = std::make_unique<Peer>(Peer{node, PeerLink(loop, node.id)});
  }
}

Result<void> TcpNetwork::start(const SocketAddress& listen_address,
                               ControlHandler control_handler) {
  control_handler_ = std::move(control_handler);
  listener_ = create_tcp_listener(loop_, listen_address, credentials_.tls);
  TRY(listener_->open([this](std::unique_ptr<Stream> stream) {
    if (handshake_count_ == kMaxHandshakeCount) return;
    ++handshake_count_;
    fibers_.spawn([this, stream = std::move(stream)]() mutable {
      const Result<void> result = handle_accepted_stream(FramedStream(std::move(stream)));
      if (result || loop_.get_time() < next_rejection_log_time_) return;
      next_rejection_log_time_ = loop_.get_time() + kRejectionLogInterval;
      spdlog::warn("incoming connection failed: {}", result.error()->message);
    });
  }));
  for (auto& [id, peer] : peers_) {
    if (id < credentials_.local_id) continue;
    fibers_.spawn([this, &target = *peer] { maintain_connection(target); });
  }
  loop_.schedule(PeerLink::kTickInterval, [this] { tick(); });
  return {};
}

void TcpNetwork::send(NodeId destination, std::string_view message) {
  if (const auto found = peers_.find(destination); found != peers_.end()) {
    found->second->link.send(message);
  } else if (destination == credentials_.local_id) {
    send_to_self(message);
  }
}

// Delivery waits for the next iteration, so that a node that answers itself cannot starve input.
void TcpNetwork::send_to_self(std::string_view message) {
  if (local_queue_.get_payload_size() == 0) {
    loop_.schedule(Duration::zero(), [this] {
      const FrameBuilder frame = std::exchange(local_queue_, {});
      CHECK(deliver_messages(frame.get_payload(), credentials_.local_id, *receiver_));
    });
  }
  if (local_queue_.get_payload_size() < PeerLink::kMaxQueuedBytes) {
    local_queue_.append_message(message);
  }
}

void TcpNetwork::maintain_connection(Peer& peer) {
  std::string logged_cause;
  for (Duration delay = kMinReconnectDelay;; delay = std::min(2 * delay, kMaxReconnectDelay)) {
    Result<FramedStream> stream =
        connect_to_node(loop_, credentials_, peer.node.id, peer.node.address);
    if (stream) {
      serve_peer(peer, std::move(*stream));
      logged_cause.clear();
      delay = kMinReconnectDelay;
    } else if (stream.error()->message != logged_cause) {
      logged_cause = stream.error()->message;
      spdlog::info("cannot connect to {} at {}: {}", peer.node.name,
                   format_socket_address(peer.node.address), logged_cause);
    }
    sleep_fiber(delay);
  }
}

Result<void> TcpNetwork::handle_accepted_stream(FramedStream stream) {
  const Result<NodeId> initiator = authenticate_initiator(credentials_, stream);
  --handshake_count_;
  const NodeId sender = TRY(initiator);
  if (sender == kControlClientId) {
    const std::string_view request = TRY(stream.read_frame(kMaxControlBytes, kControlTimeout));
    return stream.write_frame(control_handler_(request));
  }
  const auto found = peers_.find(sender);
  if (found == peers_.end()) {
    return make_error(ErrorCode::kConfigFileError, "node id {} is not in the cluster file",
                      static_cast<int>(sender));
  }
  serve_peer(*found->second, std::move(stream));
  return {};
}

void TcpNetwork::serve_peer(Peer& peer, FramedStream stream) {
  spdlog::info("connected to {}", peer.node.name);
  const Error cause = peer.link.serve(std::move(stream), fibers_, *receiver_);
  spdlog::info("disconnected from {}: {}", peer.node.name, cause->message);
  receiver_->handle_disconnect(peer.node.id);
}

void TcpNetwork::tick() {
  for (auto& [id, peer] : peers_) {
    peer->link.tick();
  }
  loop_.schedule(PeerLink::kTickInterval, [this] { tick(); });
}

Result<std::string> send_control_request(AsioEventLoop& loop, const Credentials& credentials,
                                         const NodeAddress& node, std::string_view request) {
  FramedStream stream = TRY(connect_to_node(loop, credentials, node.id, node.address));
  TRY(stream.write_frame(request));
  return std::string(TRY(stream.read_frame(kMaxControlBytes, kControlTimeout)));
}

}  // namespace quorate
