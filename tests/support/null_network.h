#pragma once

#include "runtime/network.h"

namespace quorate {

// Discards every message.
class NullNetwork final : public Network {
  void set_receiver(MessageReceiver& /*receiver*/) override {}
  void send(NodeId /*destination*/, std::string_view /*message*/) override {}
};

}  // namespace quorate
