#pragma once

#include <absl/functional/function_ref.h>

#include <chrono>
#include <cstdint>

namespace quorate::client {

using Clock = std::chrono::steady_clock;

enum class SocketEvent : std::uint8_t { kReadable, kWritable, kReadableOrWritable };

// Decides how a Connection waits: by blocking its thread or by suspending its fiber.
class SocketWaiter {
 public:
  virtual ~SocketWaiter() = default;

  // Returns false if deadline passes first. May return true although the socket is not ready.
  virtual bool wait_for_socket(int socket, SocketEvent event, Clock::time_point deadline) = 0;

  // Declares that later waits concern a new socket, which can have the number of a closed one.
  virtual void forget_socket() {}

  // Calls compute, possibly on another thread, and returns when it has returned.
  virtual void run_computation(absl::FunctionRef<void()> compute) { compute(); }
};

// Returns a stateless waiter that blocks the calling thread.
SocketWaiter& get_blocking_waiter();

}  // namespace quorate::client
