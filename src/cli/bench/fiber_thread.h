#pragma once

#include <functional>
#include <vector>

#include "cli/client/socket_waiter.h"

namespace quorate::bench {

using client::Clock;

// The waits of one fiber. Each lets the other fibers of its thread run.
class FiberWaiter : public client::SocketWaiter {
 public:
  virtual void sleep_until(Clock::time_point time) = 0;
};

using FiberBody = std::function<void(FiberWaiter&)>;

// Runs each body as a fiber of the calling thread, and returns when all have finished.
void run_fibers(const std::vector<FiberBody>& bodies);

}  // namespace quorate::bench
