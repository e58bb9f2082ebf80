#include "txn/sync_points.h"

namespace quorate {

SyncPoints::SyncPoints(Writer& writer)
    : writer_(writer), start_round_(writer.get_batch_timer(), [this] {
        LogSync& sync = writer_.get_sync();
        if (sync.get_next_round() == requested_round_) sync.request_round();
      }) {}

SyncPointRef SyncPoints::request_point() {
  while (!points_.empty() && points_.front().expired()) {
    points_.pop_front();
  }
  requested_round_ = writer_.get_sync().get_next_round();
  std::shared_ptr<SyncPoint> point = points_.empty() ? nullptr : points_.back().lock();
  if (!point || point->round != requested_round_) {
    point = std::make_shared<SyncPoint>();
    point->round = requested_round_;
    points_.push_back(point);
    start_round_.request(/*is_urgent=*/false);
  }
  return point;
}

void SyncPoints::handle_sync_completion() {
  for (; !points_.empty(); points_.pop_front()) {
    const std::shared_ptr<SyncPoint> point = points_.front().lock();
    if (!point) continue;
    if (!writer_.get_sync().is_complete(point->round)) return;
    const std::shared_ptr<const ReadState> state = writer_.get_reader().open_snapshot().state;
    point->snapshot = {state, &state->snapshot};
    point->schema_version = state->start.schema_version;
  }
}

}  // namespace quorate
