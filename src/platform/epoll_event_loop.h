#pragma once

#include <absl/functional/function_ref.h>

#include <initializer_list>
#include <memory>

#include "runtime/event_loop.h"
#include "runtime/machine.h"

namespace quorate {

class IoScheduler;
class Poller;

enum class PeerKind : std::uint8_t { kNode, kClient };

// The production event loop. An iteration collects all ready input, then runs posted tasks, due
// timers, deferred tasks and output tasks, in this order of priority, until none is left.
//
// Client requests come last and get a time budget per iteration, so that under any load a message
// from another node waits only that long.
class EpollEventLoop final : public EventLoop {
 public:
  // The loop runs on the thread that constructs it. core_count limits the threads for socket I/O
  // and TLS. With 1, the loop does all socket I/O.
  explicit EpollEventLoop(std::size_t core_count = get_core_count());
  ~EpollEventLoop() override;

  [[nodiscard]] MonotonicTime get_time() const override;
  [[nodiscard]] WallTime get_wall_time() const override;
  // Affects every loop of the process.
  void advance_wall_time(WallTime time) override;
  [[nodiscard]] WallTime get_system_time() const override;
  void set_reference_time(WallTime time, MonotonicTime read_time) override;
  std::uint64_t generate_random() override;
  [[nodiscard]] bool is_current_thread() const override;
  void post(Task task) override;
  void defer(Task task) override;
  void defer_until_idle(Task task) override;
  void schedule(Duration delay, Task task) override;
  void post_continuation(Task task) override;
  void run_in_background(Task job, Task completion) override;

  // Runs task in the current iteration, once no posted or deferred task is left.
  void defer_output(Task task);

  // Queues the start of a client request behind all other work.
  void post_request(Task task);

  // Makes defer_until_idle also consider the queued requests of other, which runs on another
  // thread.
  void add_request_loop(const EpollEventLoop& other);

  // Returns whether requests had to wait for a later iteration. Thread-safe.
  [[nodiscard]] bool is_saturated() const;

  // Like post on another thread.
  void post_from_any_thread(Task task);

  // Posts task when the process first receives one of signals. Call at most once, and before the
  // process starts other threads, which inherit the signal mask.
  void handle_signals(std::initializer_list<int> signals, Task task);

  // Runs iterations until is_finished returns true at the end of one.
  void run_until(absl::FunctionRef<bool()> is_finished);

  // Runs body on a new fiber, and the loop until body returns.
  void run_on_fiber(Task body);

  [[nodiscard]] Poller& get_poller();
  [[nodiscard]] IoScheduler& get_io_scheduler();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace quorate
