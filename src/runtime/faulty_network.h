#pragma once

#include <absl/container/node_hash_map.h>

#include <string>

#include "runtime/event_loop.h"
#include "runtime/network.h"

namespace quorate {

// What happens to the messages between the local node and one peer.
struct LinkFaults {
  Duration send_delay{};
  bool drops_outgoing = false;
  bool drops_incoming = false;
};

// Delays or drops the messages of another Network.
class FaultyNetwork final : public Network, private MessageReceiver {
 public:
  FaultyNetwork(EventLoop& loop, Network& network) : loop_(loop), network_(network) {}

  // The faults are initially none. Changes apply to later messages.
  [[nodiscard]] LinkFaults& get_faults(NodeId peer) { return links_[peer].faults; }

  void set_receiver(MessageReceiver& receiver) override;
  void send(NodeId destination, std::string_view message) override;

 private:
  struct Link {
    LinkFaults faults;
    // The delayed messages of the current iteration, which share one timer.
    std::string batch;
    std::size_t delayed_bytes = 0;
  };

  void handle_message(NodeId sender, std::string_view message) override;
  void handle_disconnect(NodeId peer) override;
  void handle_local_close(NodeId peer) override { receiver_->handle_local_close(peer); }
  void handle_long_transfer(NodeId peer) override;

  void schedule_batch(NodeId destination, Link& link);

  EventLoop& loop_;
  Network& network_;
  MessageReceiver* receiver_ = nullptr;
  absl::node_hash_map<NodeId, Link> links_;
};

}  // namespace quorate
