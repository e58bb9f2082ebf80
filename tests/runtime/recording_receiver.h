#pragma once

#include <fmt/core.h>

#include <string>
#include <vector>

#include "runtime/network.h"

namespace quorate {

struct RecordingReceiver final : MessageReceiver {
  void handle_message(NodeId sender, std::string_view message) override {
    messages.push_back(fmt::format("{}:{}", static_cast<int>(sender), message));
  }
  void handle_disconnect(NodeId peer) override { disconnected_peers.push_back(peer); }
  void handle_long_transfer(NodeId peer) override { transferring_peers.push_back(peer); }

  // Each is "<sender>:<message>".
  std::vector<std::string> messages;
  std::vector<NodeId> disconnected_peers;
  std::vector<NodeId> transferring_peers;
};

// Returns every message at once, as if its destination had sent it.
struct EchoNetwork final : Network {
  void set_receiver(MessageReceiver& new_receiver) override { receiver = &new_receiver; }
  void send(NodeId destination, std::string_view message) override {
    receiver->handle_message(destination, message);
  }

  MessageReceiver* receiver = nullptr;
};

}  // namespace quorate
