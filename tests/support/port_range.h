#pragma once

#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstdint>

#include "base/check.h"
#include "platform/socket_address.h"
#include "runtime/file.h"

namespace quorate {

// 100 consecutive free loopback ports below the ephemeral range. The first one stays bound, which
// reserves the range against concurrent tests.
class PortRange {
 public:
  static constexpr int kPortCount = 100;

  PortRange() {
    constexpr int kFirstPort = 10'000;
    constexpr int kRangeCount = 100;
    for (int attempt = 0; attempt < kRangeCount; ++attempt) {
      base_port_ = kFirstPort + (getpid() + attempt) % kRangeCount * kPortCount;
      reservation_ = listen_on_port(base_port_);
      bool is_free = reservation_.get_number() >= 0;
      for (int offset = 1; is_free && offset < kPortCount; ++offset) {
        is_free = listen_on_port(base_port_ + offset).get_number() >= 0;
      }
      if (is_free) return;
    }
    CHECK(false, "no range of {} ports is free", kPortCount);
  }

  [[nodiscard]] int get_base_port() const { return base_port_; }

  // Requires 0 < offset < kPortCount.
  [[nodiscard]] SocketAddress get_address(int offset) const {
    return {"127.0.0.1", static_cast<std::uint16_t>(base_port_ + offset)};
  }

 private:
  static FileDescriptor listen_on_port(int port) {
    FileDescriptor listener(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const int enabled = 1;
    setsockopt(listener.get_number(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
    const sockaddr_in address{.sin_family = AF_INET,
                              .sin_port = htons(static_cast<std::uint16_t>(port)),
                              .sin_addr = {htonl(INADDR_LOOPBACK)}};
    const bool is_listening =
        bind(listener.get_number(), reinterpret_cast<const sockaddr*>(&address), sizeof address) ==
            0 &&
        listen(listener.get_number(), 1) == 0;
    return is_listening ? std::move(listener) : FileDescriptor();
  }

  int base_port_ = 0;
  FileDescriptor reservation_;
};

}  // namespace quorate
