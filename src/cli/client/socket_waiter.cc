#include "cli/client/socket_waiter.h"

#include <poll.h>

namespace quorate::client {
namespace {

class BlockingWaiter final : public SocketWaiter {
 public:
  bool wait_for_socket(int socket, SocketEvent event, Clock::time_point deadline) override {
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
    if (timeout.count() <= 0) return false;
    pollfd request = {.fd = socket};
    if (event != SocketEvent::kWritable) request.events |= POLLIN;
    if (event != SocketEvent::kReadable) request.events |= POLLOUT;
    return poll(&request, 1, static_cast<int>(timeout.count())) != 0;
  }
};

}  // namespace

SocketWaiter& get_blocking_waiter() {
  static BlockingWaiter waiter;
  return waiter;
}

}  // namespace quorate::client
