#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

namespace quorate {

// Identifies a writer or storage node within its cluster.
enum class NodeId : std::uint16_t {};

inline constexpr std::size_t kMaxMessageBytes = std::size_t{256} << 20U;

class MessageReceiver {
 public:
  virtual ~MessageReceiver() = default;

  // message is valid until the call returns.
  virtual void handle_message(NodeId sender, std::string_view message) = 0;

  // An established connection to peer was closed or reset. A hint for failure detection only.
  virtual void handle_disconnect(NodeId peer) = 0;

  // The local node has closed the connection, so the process at its other end may still be running.
  // Precedes the messages of any later connection.
  virtual void handle_local_close(NodeId /*peer*/) {}

  // A frame from peer has been arriving for a while, and delays the messages behind it. Repeated a
  // few times per second. A hint for failure detection only.
  virtual void handle_long_transfer(NodeId /*peer*/) {}
};

// Authenticated, checksummed, best-effort delivery between nodes. Messages can be lost, delayed,
// duplicated or reordered, but not altered.
class Network {
 public:
  virtual ~Network() = default;

  virtual void set_receiver(MessageReceiver& receiver) = 0;

  // Never blocks and never calls the receiver. The messages of one event loop iteration to one
  // peer travel in one frame. Drops message if the peer is unreachable or its bounded queue is
  // full. destination may be the local node. Requires message.size() <= kMaxMessageBytes.
  virtual void send(NodeId destination, std::string_view message) = 0;
};

}  // namespace quorate
