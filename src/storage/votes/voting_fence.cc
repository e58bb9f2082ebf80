#include "storage/votes/voting_fence.h"

#include <algorithm>

namespace quorate {

void VotingFence::record_promotion(MembershipVersion version) {
  if (version <= promotion_version_) return;
  promotion_version_ = version;
  first_round_.reset();
  targets_.reset();
  passed_at_.reset();
}

bool VotingFence::request_targets(const AppliedLogs& applied, std::uint64_t next_round) {
  // A writer whose epoch opens after the round has started then knows the promotion too (M2).
  const bool is_promotion_logged = promotion_version_ <= kInitialMembershipVersion ||
                                   std::ranges::any_of(applied, [&](const LogProgress& log) {
                                     return log.membership_version >= promotion_version_;
                                   });
  if (first_round_ || !is_promotion_logged) return false;
  first_round_ = next_round;
  return true;
}

void VotingFence::record_targets(const SyncTargets& targets) {
  if (!targets_ && first_round_ && targets.round >= *first_round_) targets_ = targets.positions;
}

void VotingFence::try_pass(const AppliedLogs& applied) {
  if (passed_at_ || !targets_) return;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (!are_attempts_decided(slot, targets_->at(slot), applied.at(slot))) return;
  }
  passed_at_ = get_indexes(applied);
}

bool VotingFence::are_attempts_decided(Slot slot, LogPosition target,
                                       const LogProgress& log) const {
  if (log.position < target) return false;
  // An epoch after the target's was opened after the round started.
  if (log.is_closed || log.position.epoch > target.epoch) return true;
  const FenceReply& fence = fences_.at(slot);
  return fence.epoch == log.position.epoch && log.low_water_mark >= fence.next_sequence &&
         log.membership_version >= promotion_version_;
}

}  // namespace quorate
