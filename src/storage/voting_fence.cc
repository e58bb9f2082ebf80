#include "storage/voting_fence.h"

#include <algorithm>

namespace quorate {

bool VotingFence::are_logs_rolled_back() const {
  return targets_ && !std::ranges::equal(checkpointed_, *targets_, std::ranges::less_equal(),
                                         &LogProgress::position);
}

bool VotingFence::covers_start(const AppliedLogs& logs) const {
  return targets_ &&
         std::ranges::equal(logs, *targets_, std::ranges::greater_equal(), &LogProgress::position);
}

bool VotingFence::is_passed(const AppliedLogs& applied) const {
  if (are_logs_rolled_back()) return false;
  if (!targets_ || !covers_start(applied)) return false;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    const LogProgress& log = applied.at(slot);
    const FenceReply& fence = fences_.at(slot);
    // An epoch after the target's was opened after this process started.
    const bool has_epoch_ended = log.is_closed || log.position.epoch > targets_->at(slot).epoch;
    const bool are_attempts_decided =
        fence.epoch == log.position.epoch && log.low_water_mark >= fence.next_sequence;
    if (!has_epoch_ended && !are_attempts_decided) return false;
  }
  return true;
}

}  // namespace quorate
