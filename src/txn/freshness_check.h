#pragma once

#include <span>

#include "txn/pages/read_view.h"
#include "txn/pages/write_buffer.h"
#include "txn/transaction_services.h"

namespace quorate {

// Establishes that one execution missed no commit that was acknowledged before its transaction
// arrived (W10). Normally the vote round does that, by validating the few leaves that were read.
// Otherwise they are compared with a sync point. See journal/decisions/current-writes.md.
class FreshnessCheck {
 public:
  FreshnessCheck(TransactionServices& services, ClientFiber& fiber, ReadView& view,
                 bool is_required);

  [[nodiscard]] bool is_unconfirmed() const { return state_ != State::kFresh; }
  // Returns whether votes on get_unconfirmed_reads would confirm the execution.
  [[nodiscard]] bool has_all_reads() const { return state_ != State::kLeavesChanged; }
  [[nodiscard]] bool can_move_view() const { return state_ == State::kRecording; }
  void set_fresh();

  void record_read(const LeafRead& read) {
    if (state_ == State::kRecording && (reads_.empty() || reads_.back().page != read.page)) {
      reads_.push_back(read);
    }
  }
  [[nodiscard]] std::span<const LeafRead> get_unconfirmed_reads() const { return reads_; }

  // Returns whether a round trip now costs less than votes on all the leaves.
  [[nodiscard]] bool is_overfull() const {
    return reads_.size() > services_.limits.max_unconfirmed_leaf_count;
  }

  // The earlier the point is requested, the fewer concurrent commits count as missed.
  void request_sync_point();
  [[nodiscard]] bool has_sync_point() const {
    return point_ && services_.sync_points.is_complete(point_->round);
  }

  Result<SyncPointRef> wait_for_sync_point();

  // Returns whether the leaves read so far are unchanged at the sync point. If they are, the view
  // moves there, so that later reads need no check. Requires can_move_view.
  Result<bool> confirm_leaves();

  [[nodiscard]] TransactionServices& get_services() const { return services_; }

 private:
  enum class State : std::uint8_t { kRecording, kFresh, kLeavesChanged };

  TransactionServices& services_;
  ClientFiber& fiber_;
  ReadView& view_;
  std::uint64_t schema_version_;
  State state_;
  SyncPointRef point_;
  absl::InlinedVector<LeafRead, 8> reads_;
};

}  // namespace quorate
