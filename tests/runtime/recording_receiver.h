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

}  // namespace quorate
