#pragma once

#include <span>
#include <string>

#include "protocol/messages.h"
#include "protocol/placement.h"
#include "runtime/event_loop.h"
#include "runtime/network.h"

namespace quorate {

// Each node calls its state machines' tick methods at this interval. Failure detection counts
// ticks instead of reading the clock, so that a node does not blame its own stall on others.
inline constexpr Duration kTickInterval = std::chrono::milliseconds(20);

// The interval of heartbeats, sync_logs rounds and idle gossip.
inline constexpr std::uint64_t kTicksPerHeartbeat = 5;

// A large message gets one more tick per this many bytes before it is resent or times out.
inline constexpr std::size_t kBytesPerTick = std::size_t{256} << 10U;

// What the state machines of one process share: its identity, its event loop and typed messaging.
class NodeContext {
 public:
  NodeContext(Topology topology, NodeId self, EventLoop& loop, Network& network);

  [[nodiscard]] const Placement& get_placement() const { return placement_; }
  [[nodiscard]] NodeId get_self() const { return self_; }
  [[nodiscard]] ProcessId get_process() const { return process_; }
  [[nodiscard]] EventLoop& get_loop() const { return loop_; }
  [[nodiscard]] MonotonicTime get_time() const { return loop_.get_time(); }

  // Calls tick now and then every kTickInterval.
  void start_ticking(Task tick);
  [[nodiscard]] std::uint64_t get_tick_count() const { return tick_count_; }
  [[nodiscard]] bool is_heartbeat_tick() const { return tick_count_ % kTicksPerHeartbeat == 0; }

  void send(NodeId destination, const Message& message) { send({&destination, 1}, message); }

  void send(std::span<const NodeId> destinations, const Message& message);

 private:
  Placement placement_;
  NodeId self_;
  ProcessId process_;
  EventLoop& loop_;
  Network& network_;
  std::uint64_t tick_count_ = 0;
  std::string buffer_;
};

// Returns the message, or logs why it is invalid.
std::optional<Message> decode_message(NodeId sender, std::string_view encoded);

// Runs a function at the end of an event loop iteration, once however often it was requested.
class DeferredCall {
 public:
  DeferredCall(EventLoop& loop, Task function) : loop_(loop), function_(std::move(function)) {}

  void request() {
    if (!std::exchange(is_requested_, true)) loop_.defer([this] { run(is_requested_); });
  }

  void request(bool is_urgent) { is_urgent ? request() : request_when_idle(); }

  // See EventLoop::defer_until_idle.
  void request_when_idle() {
    if (!std::exchange(is_requested_when_idle_, true)) {
      loop_.defer_until_idle([this] { run(is_requested_when_idle_); });
    }
  }

 private:
  void run(bool& is_pending) {
    is_pending = false;
    function_();
  }

  EventLoop& loop_;
  Task function_;
  bool is_requested_ = false;
  bool is_requested_when_idle_ = false;
};

}  // namespace quorate
