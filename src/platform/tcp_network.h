#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "platform/handshake.h"
#include "platform/peer_link.h"

namespace quorate {

// A node closes a control connection that has been idle for this long.
inline constexpr Duration kControlIdleTimeout = std::chrono::minutes(1);

struct NodeAddress {
  NodeId id{};
  // For log messages.
  std::string name;
  SocketAddress address;
};

// Decides which authenticated nodes may exchange messages with the local one. After the handshake,
// each side of a connection sends one greeting.
class PeerAdmission {
 public:
  virtual ~PeerAdmission() = default;

  [[nodiscard]] virtual std::string create_greeting() const = 0;
  // Can be called several times for one connection.
  virtual Result<void> admit_peer(NodeId peer, std::string_view greeting) = 0;
};

// A Network with one TCP connection for each pair of nodes. The node with the lower id opens and
// reopens it. The other node does so only after a delay, which suffices for a pair of which only
// one knows the other's address. Any node with valid credentials may connect and be replied to,
// unless a PeerAdmission refuses it. Of two processes of one node, the one that started later keeps
// the connection. The same port serves control requests.
class TcpNetwork final : public Network {
 public:
  // Returns the reply to one request. Runs on a fiber of its own, which it may suspend.
  using ControlHandler = std::function<std::string(std::string_view request)>;

  // Calls set_peers(nodes).
  TcpNetwork(EpollEventLoop& loop, Credentials credentials, const std::vector<NodeAddress>& nodes);

  // Replaces the set of nodes to which this node opens connections. Closes the connection of a
  // node that is no longer listed or has another address. nodes may include the local node.
  void set_peers(const std::vector<NodeAddress>& nodes);

  // Call before the loop runs, on all nodes or on none.
  void set_admission(PeerAdmission& admission) { admission_ = &admission; }
  // Closes any connection to peer. It is opened again if the peer is still admitted.
  void disconnect_peer(NodeId peer, std::string_view cause);

  // Listens and starts connecting. Requires a receiver by the time the loop runs.
  Result<void> start(const SocketAddress& listen_address, ControlHandler control_handler);

  void set_receiver(MessageReceiver& receiver) override { receiver_ = &receiver; }
  void send(NodeId destination, std::string_view message) override;

 private:
  struct Peer {
    NodeId id{};
    std::string name;
    // Absent unless the latest set_peers listed the node.
    std::optional<SocketAddress> address;
    // Whether a fiber runs maintain_connection.
    bool is_maintained = false;
    MonotonicTime disconnect_time;
    // That of the process to which link is or was last connected.
    std::int64_t process_start_time = 0;
    PeerLink link;

    // Returns 0 without a connection.
    [[nodiscard]] std::int64_t get_connected_start_time() const {
      return link.is_connected() ? process_start_time : 0;
    }
  };

  struct Greeting {
    std::int64_t process_start_time = 0;
    // That of the process of the receiver's node to which the sender is connected, or 0.
    std::int64_t connected_start_time = 0;
    std::string admission_greeting;
  };

  Peer& get_or_add_peer(NodeId id);
  void send_to_self(std::string_view message);
  void maintain_connection(Peer& peer);
  Result<void> handle_accepted_stream(FramedStream stream);
  Result<Greeting> exchange_greetings(const Peer& peer, FramedStream& stream);
  Result<void> check_admission(const Peer& peer, const Greeting& greeting);
  [[nodiscard]] bool is_certificate_of(NodeId node, const std::string& common_name) const;
  void compare_tzdata_versions(const Peer& peer, const std::string& peer_version) const;
  Result<void> serve_peer(Peer& peer, NodeConnection connection);
  void tick();

  EpollEventLoop& loop_;
  Credentials credentials_;
  // On this machine's clock. Any order of two processes will do, as long as all nodes agree on it.
  std::int64_t process_start_time_ = loop_.get_system_time().time_since_epoch().count();
  // Entries are never erased, because fibers refer to them.
  absl::flat_hash_map<NodeId, std::unique_ptr<Peer>> peers_;
  MessageReceiver* receiver_ = nullptr;
  PeerAdmission* admission_ = nullptr;
  ControlHandler control_handler_;
  FrameBuilder local_queue_;
  std::size_t handshake_count_ = 0;
  // Rejected connections are not logged before this time.
  MonotonicTime next_rejection_log_time_;
  std::unique_ptr<Listener> listener_;
  FiberGroup fibers_;
};

// Sends request to a node's control handler, and returns the reply, which is valid until the next
// call. Suspends the calling fiber. Requires a stream that was opened as kControlClientId.
Result<std::string_view> send_control_request(FramedStream& stream, std::string_view request,
                                              Duration timeout);

}  // namespace quorate
