#include "platform/tcp_network.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"
#include "base/probe.h"
#include "platform/tcp.h"

namespace quorate {
namespace {

// The receiver's handlers run on these stacks.
constexpr std::size_t kFiberStackBytes = std::size_t{8} << 20U;
// Bounds the memory that unauthenticated connections can take.
constexpr std::size_t kMaxHandshakeCount = 512;
constexpr Duration kMinReconnectDelay = std::chrono::milliseconds(2);
constexpr Duration kMaxReconnectDelay = std::chrono::milliseconds(50);
// Exceeds kMaxReconnectDelay, so that both nodes of a pair rarely connect at the same time.
constexpr Duration kFallbackConnectDelay = std::chrono::milliseconds(150);
// Each failed attempt lengthens the delay by this, up to kMaxBackoff. A peer that starts does not
// depend on it, because it makes attempts of its own.
constexpr Duration kBackoffStep = std::chrono::milliseconds(1);
constexpr Duration kMaxBackoff = std::chrono::milliseconds(500);
constexpr Duration kConfirmationTimeout = std::chrono::seconds(5);
constexpr Duration kRejectionLogInterval = std::chrono::seconds(10);
constexpr std::size_t kMaxGreetingBytes = std::size_t{64} << 10U;

}  // namespace

TcpNetwork::TcpNetwork(EpollEventLoop& loop, Credentials credentials,
                       const std::vector<NodeAddress>& nodes)
    : loop_(loop), credentials_(std::move(credentials)), fibers_(loop, kFiberStackBytes) {
  set_peers(nodes);
}

void TcpNetwork::set_peers(const std::vector<NodeAddress>& nodes) {
  for (auto& [id, peer] : peers_) {
    const auto listed = std::ranges::find(nodes, id, &NodeAddress::id);
    if (!peer->address || (listed != nodes.end() && listed->address == peer->address)) continue;
    peer->address.reset();
    peer->link.disconnect("the node was removed or has another address");
  }
  for (const NodeAddress& node : nodes) {
    if (node.id == credentials_.local_id) continue;
    Peer& peer = get_or_add_peer(node.id);
    peer.name = node.name;
    peer.address = node.address;
    if (!std::exchange(peer.is_maintained, true)) {
      fibers_.spawn([this, &peer] { maintain_connection(peer); });
    }
  }
}

void TcpNetwork::disconnect_peer(NodeId peer, std::string_view cause) {
  if (const auto found = peers_.find(peer); found != peers_.end()) {
    found->second->link.disconnect(cause);
  }
}

TcpNetwork::Peer& TcpNetwork::get_or_add_peer(NodeId id) {
  std::unique_ptr<Peer>& peer = peers_[id];
  if (peer == nullptr) {
    peer = std::make_unique<Peer>(
        Peer{.id = id, .name = fmt::format("node {}", static_cast<int>(id)), .link = {loop_, id}});
  }
  return *peer;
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
  const bool is_fallback = peer.id < credentials_.local_id;
  std::string logged_cause;
  Duration backoff{};
  for (Duration delay{};; delay = std::clamp(2 * delay, kMinReconnectDelay, kMaxReconnectDelay)) {
    sleep_fiber((is_fallback ? kFallbackConnectDelay : delay) + backoff);
    backoff =
        peer.link.is_connected() ? Duration::zero() : std::min(backoff + kBackoffStep, kMaxBackoff);
    if (!peer.address) break;
    if (peer.link.is_connected()) continue;
    if (is_fallback && loop_.get_time() < peer.disconnect_time + kFallbackConnectDelay) continue;
    const SocketAddress address = *peer.address;
    Result<NodeConnection> connection =
        connect_to_node(loop_, credentials_, peer.id, peer.name, address);
    if (peer.address != address) continue;
    const Result<void> result = connection.and_then(
        [&](NodeConnection& connected) { return serve_peer(peer, std::move(connected)); });
    if (result) {
      logged_cause.clear();
      delay = backoff = {};
    } else if (result.error()->message != logged_cause) {
      logged_cause = result.error()->message;
      spdlog::info("cannot connect to {} at {}: {}", peer.name, format_socket_address(address),
                   logged_cause);
    }
  }
  peer.is_maintained = false;
}

Result<void> TcpNetwork::handle_accepted_stream(FramedStream stream) {
  Result<NodeConnection> connection = accept_node(
      credentials_, std::move(stream), std::bind_front(&TcpNetwork::is_certificate_of, this));
  --handshake_count_;
  if (!connection) return Failure(connection.error());
  const NodeId sender = connection->peer;
  if (sender == kControlClientId) {
    while (const auto request =
               connection->stream.read_frame(kMaxMessageBytes, kControlIdleTimeout)) {
      TRY(connection->stream.write_frame(control_handler_(*request)));
    }
    return {};
  }
  if (sender == credentials_.local_id) {
    return make_error(ErrorCode::kConfigFileError, "peer has the local node's id {}",
                      static_cast<int>(sender));
  }
  return serve_peer(get_or_add_peer(sender), std::move(*connection));
}

// A node that is newer than the local cluster file may have any name that no listed node has.
bool TcpNetwork::is_certificate_of(NodeId node, const std::string& common_name) const {
  const auto is_consistent_with = [&](NodeId id, std::string_view name) {
    return (id == node) == (name == common_name);
  };
  return is_consistent_with(kControlClientId, kControlClientName) &&
         is_consistent_with(credentials_.local_id, credentials_.local_name) &&
         std::ranges::all_of(peers_, [&](const auto& entry) {
           return !entry.second->address || is_consistent_with(entry.first, entry.second->name);
         });
}

void TcpNetwork::compare_tzdata_versions(const Peer& peer, const std::string& peer_version) const {
  const std::string& local_version = credentials_.tzdata_version;
  if (local_version.empty() || peer_version.empty() || local_version == peer_version) return;
  PROBE("network.tzdata_mismatch");
  spdlog::error(
      "{} has tzdata {}, but this writer has {}: an index on an expression with a time "
      "zone can get inconsistent entries; see upgrading.md",
      peer.name, peer_version, local_version);
}

Result<TcpNetwork::Greeting> TcpNetwork::exchange_greetings(const Peer& peer,
                                                            FramedStream& stream) {
  if (admission_ == nullptr) return {};
  TRY(stream.write_frame(encode(Greeting{process_start_time_, peer.get_connected_start_time(),
                                         admission_->create_greeting()})));
  return decode<Greeting>(TRY(stream.read_frame(kMaxGreetingBytes, kConfirmationTimeout)));
}

// Two processes would otherwise replace each other's connections forever. A silent one loses its
// connection after PeerLink::kMaxSilentTicks.
Result<void> TcpNetwork::check_admission(const Peer& peer, const Greeting& greeting) {
  if (admission_ == nullptr) return {};
  TRY(admission_->admit_peer(peer.id, greeting.admission_greeting));
  const bool is_replaced = greeting.connected_start_time > process_start_time_;
  if (!is_replaced && peer.get_connected_start_time() <= greeting.process_start_time) return {};
  return make_error(ErrorCode::kConnectionFailure, "a later process of {} is connected",
                    is_replaced ? credentials_.local_name : peer.name);
}

// If both nodes connect at once, the one with the lower id chooses a connection, and confirms it
// with an empty frame. The other connection then ends without a report of a disconnect, which would
// cast suspicion on a healthy writer.
Result<void> TcpNetwork::serve_peer(Peer& peer, NodeConnection connection) {
  FramedStream& stream = connection.stream;
  const Greeting greeting = TRY(exchange_greetings(peer, stream));
  TRY(check_admission(peer, greeting));
  const bool is_duplicate =
      peer.link.is_connected() && peer.process_start_time == greeting.process_start_time;
  const bool is_confirmed = credentials_.local_id < peer.id
                                ? !is_duplicate && stream.write_frame({})
                                : stream.read_frame(0, kConfirmationTimeout).has_value();
  if (!is_confirmed) return {};
  // disconnect_peer has no effect on a connection that is waiting for its confirmation.
  TRY(check_admission(peer, greeting));
  spdlog::info("connected to {} with protocol version {}", peer.name, connection.protocol_version);
  compare_tzdata_versions(peer, connection.peer_tzdata_version);
  peer.process_start_time = greeting.process_start_time;
  const Error cause = peer.link.serve(std::move(stream), fibers_, *receiver_);
  spdlog::info("disconnected from {}: {}", peer.name, cause->message);
  peer.disconnect_time = loop_.get_time();
  receiver_->handle_disconnect(peer.id);
  return {};
}

void TcpNetwork::tick() {
  for (auto& [id, peer] : peers_) {
    peer->link.tick(*receiver_);
  }
  loop_.schedule(PeerLink::kTickInterval, [this] { tick(); });
}

Result<std::string_view> send_control_request(FramedStream& stream, std::string_view request,
                                              Duration timeout) {
  TRY(stream.write_frame(request));
  return stream.read_frame(kMaxMessageBytes, timeout);
}

}  // namespace quorate
