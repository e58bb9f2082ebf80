#pragma once

#include <array>

#include "protocol/chosen_tracker.h"
#include "protocol/log_fetcher.h"

namespace quorate {

// Learns that a rival's attempt has committed from the rival's log replicas, when the rival does.
// The stream would bring the entry one message delay later, in every turn on a hot page.
class CommitWatcher {
 public:
  CommitWatcher(NodeContext& context, LogConsumer& consumer)
      : context_(context), consumer_(consumer) {}

  // Asks the replicas of the log of slot to report when they hold the outcome of attempt, unless
  // that or a later attempt is already watched. Nothing is resent: the stream is the fallback.
  void watch_attempt(Slot slot, AttemptId attempt);

  void handle(NodeId sender, WatchReply reply);

 private:
  struct WatchedLog {
    std::optional<AttemptId> last_attempt;
    ChosenTracker tracker;
  };

  NodeContext& context_;
  LogConsumer& consumer_;
  std::array<WatchedLog, kSlotCount> logs_;
};

}  // namespace quorate
