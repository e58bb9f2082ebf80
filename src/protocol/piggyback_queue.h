#pragma once

#include <map>
#include <string>
#include <vector>

#include "runtime/event_loop.h"
#include "runtime/network.h"

namespace quorate {

// Holds packets that are not urgent until another one goes to the same node, so that they need no
// frame of their own. Packets to one node keep their order. See
// journal/decisions/network-frames.md.
class PiggybackQueue {
 public:
  PiggybackQueue(EventLoop& loop, Network& network) : loop_(loop), network_(network) {}

  // Sends packet within max_delay. With a max_delay of zero, sends it and those before it now.
  void send(NodeId destination, std::string_view packet, Duration max_delay = {});

 private:
  struct Queue {
    std::vector<std::string> packets;
    MonotonicTime deadline = MonotonicTime::max();
  };
  using Queues = std::map<NodeId, Queue>;

  // Returns the next queue.
  Queues::iterator flush_queue(Queues::iterator queue);
  void flush_due_queues();
  void start_timer(MonotonicTime deadline);

  EventLoop& loop_;
  Network& network_;
  // No queue is empty.
  Queues queues_;
  // A timer is set for this time, which is not after any queue's deadline.
  MonotonicTime timer_deadline_ = MonotonicTime::max();
};

}  // namespace quorate
