#include "protocol/chosen_tracker.h"

namespace quorate {

void ChosenTracker::record(std::size_t replica_index, const LogStatus& status) {
  statuses_.record(replica_index, status.incarnations, status);
  chosen_ = std::max(chosen_, status.chosen);
  for (const std::optional<LogStatus>& candidate : statuses_.get_replies()) {
    if (!candidate || candidate->last <= chosen_) continue;
    const LogPosition position = candidate->last;
    // L3: a replica that has promised a later epoch may have reported a shorter log to its
    // candidate, and copied this entry afterwards.
    const auto is_holder = [&](const LogStatus& other) {
      return other.promised_epoch == position.epoch && other.last >= position;
    };
    if (statuses_.count_if(is_holder) >= kQuorum) chosen_ = position;
  }
}

}  // namespace quorate
