#pragma once

#include <absl/functional/function_ref.h>

#include <initializer_list>
#include <memory>

#include "runtime/event_loop.h"

namespace boost::asio {
class io_context;  // NOLINT(readability-identifier-naming)
}  // namespace boost::asio

namespace quorate {

class SendThread;

enum class PeerKind : std::uint8_t { kNode, kClient };

// The production event loop. An iteration collects all ready input, then runs posted tasks, due
// timers, deferred tasks and output tasks, in this order of priority, until none is left.
//
// Client requests come last and get a time budget per iteration, so that under any load a message
// from another node waits only that long.
//
// Asio completion handlers only post or wake: they never start the next operation. That bounds
// the input phase, however busy the sockets are.
class AsioEventLoop final : public EventLoop {
 public:
  AsioEventLoop();
  ~AsioEventLoop() override;

  [[nodiscard]] MonotonicTime get_time() const override;
  [[nodiscard]] WallTime get_wall_time() const override;
  std::uint64_t generate_random() override;
  void post(Task task) override;
  void defer(Task task) override;
  void defer_until_idle(Task task) override;
  void schedule(Duration delay, Task task) override;

  // Runs task in the current iteration, once no posted or deferred task is left.
  void defer_output(Task task);

  // Queues the start of a client request behind all other work.
  void post_request(Task task);

  // Returns whether requests had to wait for a later iteration.
  [[nodiscard]] bool is_saturated() const;

  // Returns the thread that should make the send calls to such peers, or nullptr unless the loop is
  // saturated or has just been.
  SendThread* find_send_thread(PeerKind peer_kind);

  // Like post, but thread-safe.
  void post_from_any_thread(Task task);

  // Posts task when the process first receives one of signals.
  void handle_signals(std::initializer_list<int> signals, Task task);

  // Runs iterations until is_finished returns true at the end of one.
  void run_until(absl::FunctionRef<bool()> is_finished);

  // Runs body on a new fiber, and the loop until body returns.
  void run_on_fiber(Task body);

  [[nodiscard]] boost::asio::io_context& get_io_context();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace quorate
