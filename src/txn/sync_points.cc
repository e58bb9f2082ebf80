#include "txn/sync_points.h"

namespace quorate {

SyncPointRef SyncPoints::request_point() {
  while (!points_.empty() && points_.front().expired()) {
    points_.pop_front();
  }
  const std::uint64_t round = writer_.get_sync().request_round();
  std::shared_ptr<SyncPoint> point = points_.empty() ? nullptr : points_.back().lock();
  if (!point || point->round != round) {
    point = std::make_shared<SyncPoint>();
    point->round = round;
    points_.push_back(point);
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
