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
  point->own_position.reset();
  if (writer_.is_available()) point->own_position = writer_.get_pipeline().get_last_position();
  return point;
}

bool SyncPoints::is_replaced_after(const SyncPoint& point, PageRead leaf) const {
  const Slot slot = writer_.get_slot();
  const CommittedPage* const page = writer_.get_reader().find_at(leaf.page, *point.snapshot);
  // The entries of a later epoch may be those of another process.
  return point.own_position &&
         writer_.get_applier().get_applied(slot).position.epoch == point.own_position->epoch &&
         page != nullptr && page->version == leaf.version + 1 && page->origin.slot == slot &&
         page->origin.index > point.own_position->index;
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
