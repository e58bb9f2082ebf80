#include "txn/freshness_check.h"

#include "base/probe.h"

namespace quorate {

FreshnessCheck::FreshnessCheck(TransactionServices& services, ClientFiber& fiber, ReadView& view,
                               bool is_required)
    : services_(services),
      fiber_(fiber),
      view_(view),
      schema_version_(view.get_start_state().start.schema_version),
      state_(is_required ? State::kRecording : State::kFresh) {}

void FreshnessCheck::set_fresh() {
  state_ = State::kFresh;
  reads_.clear();
  point_.reset();
}

void FreshnessCheck::request_sync_point() {
  if (!point_ && is_unconfirmed()) point_ = services_.sync_points.request_point();
}

Result<SyncPointRef> FreshnessCheck::wait_for_sync_point() {
  CHECK(is_unconfirmed());
  request_sync_point();
  TRY(fiber_.wait_for_round(point_->round));
  return point_;
}

Result<bool> FreshnessCheck::confirm_leaves() {
  CHECK(state_ == State::kRecording);
  const SyncPointRef point = TRY(wait_for_sync_point());
  const PageReader& reader = services_.writer.get_reader();
  // The version that was read is the higher one if a commit that the view includes is still
  // pending.
  const auto is_unchanged = [&](const LeafRead& read) {
    const std::optional<PageVersion> version =
        reader.find_version_at(read.page, point->get_snapshot());
    return version && *version <= read.version;
  };
  if (view_.has_fixed_snapshot() || !view_.get_predecessors().empty() ||
      point->get_schema_version() != schema_version_ ||
      !std::ranges::all_of(reads_, is_unchanged)) {
    state_ = State::kLeavesChanged;
    reads_.clear();
    return false;
  }
  PROBE("txn.moved_to_sync_point");
  view_.move_to(point);
  set_fresh();
  return true;
}

}  // namespace quorate
