#pragma once

#include <optional>

#include "protocol/messages.h"

namespace quorate {

// Derives from the replicas' statuses how much of one log is chosen.
class ChosenTracker {
 public:
  void record(std::size_t replica_index, const LogStatus& status);

  // Returns the highest position known to be chosen. Never decreases.
  [[nodiscard]] LogPosition get_chosen() const { return chosen_; }

  // Returns false for an entry of an earlier epoch, which a later one may have replaced.
  [[nodiscard]] bool is_chosen(LogPosition position) const {
    return position.epoch == chosen_.epoch && position <= chosen_;
  }

  [[nodiscard]] const std::optional<LogStatus>& get_status(std::size_t replica_index) const {
    return statuses_.get_replies().at(replica_index);
  }

 private:
  ReplySet<LogStatus> statuses_;
  LogPosition chosen_;
};

}  // namespace quorate
