#include "writer/sync_points.h"

#include <algorithm>

namespace quorate {

void SyncPoints::start_round(std::uint64_t round) {
  std::uint64_t requested_round = requested_round_;
  do {
    if (requested_round >= round) return;
  } while (!requested_round_.compare_exchange_weak(requested_round, round));
  reader_.get_monitor().dispatch_task([this, round] {
    if (sync_.get_next_round() == round) sync_.request_round();
  });
}

std::uint64_t SyncPoints::request_round() {
  const std::uint64_t round = sync_.get_next_round();
  start_round(round);
  return round;
}

SyncPointRef SyncPoints::request_point() {
  std::shared_ptr<SyncPoint> point;
  {
    const MutexLock lock(mutex_);
    while (!points_.empty() && points_.front().expired()) {
      points_.pop_front();
    }
    // Under mutex_, so that the round cannot complete before its point is listed.
    const std::uint64_t round = sync_.get_next_round();
    if (!points_.empty()) point = points_.back().lock();
    if (!point || point->round != round) {
      point = std::make_shared<SyncPoint>(round);
      points_.push_back(point);
    }
  }
  start_round(point->round);
  return point;
}

bool SyncPoints::try_add_waiter(std::uint64_t round, WaiterRef waiter) {
  const MutexLock lock(mutex_);
  if (is_complete(round)) return false;
  waiters_.at(round % kWaitListCount).add(std::move(waiter));
  return true;
}

void SyncPoints::handle_sync_completion() {
  // A fiber that sees completed_round_ opens the published snapshot next (S3).
  reader_.publish_state();
  const std::shared_ptr<const ReadState> state = reader_.open_snapshot().state;
  const std::uint64_t round = sync_.get_completed_round();
  const MutexLock lock(mutex_);
  for (; !points_.empty(); points_.pop_front()) {
    const std::shared_ptr<SyncPoint> point = points_.front().lock();
    if (!point) continue;
    if (point->round > round) break;
    point->state = state;
  }
  const std::uint64_t round_count =
      std::min(round - completed_round_.exchange(round), kWaitListCount);
  for (std::uint64_t offset = 0; offset < round_count; ++offset) {
    waiters_.at((round - offset) % kWaitListCount).notify_all();
  }
}

void SyncPoints::tick() {
  const MutexLock lock(mutex_);
  std::ranges::for_each(waiters_, &WaitList::notify_all);
}

}  // namespace quorate
