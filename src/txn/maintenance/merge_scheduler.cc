#include "txn/maintenance/merge_scheduler.h"

namespace quorate {
namespace {

constexpr Duration kGroupInterval = std::chrono::milliseconds(100);
constexpr Duration kPollInterval = std::chrono::milliseconds(5);
constexpr std::uint64_t kMergeWaitTicks = 10;
constexpr Duration kRemotePostponementDuration = std::chrono::seconds(2);

}  // namespace

void MergeScheduler::remove_ended_groups() {
  std::erase_if(groups_, [](const Group& group) { return group.token.use_count() == 1; });
}

std::optional<MonotonicTime> MergeScheduler::find_oldest_start_time() {
  const MutexLock lock(mutex_);
  remove_ended_groups();
  return groups_.empty() ? std::nullopt : std::optional(groups_.front().start_time);
}

MergeScheduler::Token MergeScheduler::register_transaction() {
  const MonotonicTime now = writer_.get_context().get_time();
  const MutexLock lock(mutex_);
  if (groups_.empty() || now - groups_.back().start_time > kGroupInterval) {
    remove_ended_groups();
    groups_.push_back({now, std::make_shared<char>()});
  }
  return groups_.back().token;
}

MergeScheduler::Token MergeScheduler::wait_for_merge(ClientFiber& fiber) {
  Token token = register_transaction();
  if (!has_exclusive_merge_) return token;
  const MonitorScope lock = writer_.acquire_lock();
  const NodeContext& context = writer_.get_context();
  const std::uint64_t timeout_tick = context.get_tick_count() + kMergeWaitTicks;
  fiber.wait_until(writer_.get_progress_waiters(), [&] {
    return !has_exclusive_merge_ || context.get_tick_count() >= timeout_tick;
  });
  has_exclusive_merge_ = false;
  return token;
}

bool MergeScheduler::are_merges_postponed(Duration long_duration) {
  NodeContext& context = writer_.get_context();
  const MonotonicTime now = context.get_time();
  if (large_token_.use_count() == 1 &&
      now - find_oldest_start_time().value_or(now) <= long_duration) {
    return now < remote_postponement_end_;
  }
  std::vector<NodeId> other_writers = context.get_placement().get_writer_nodes();
  std::erase(other_writers, context.get_self());
  context.send(other_writers, SnapshotHold{.slot = writer_.get_slot()});
  return true;
}

void MergeScheduler::record_remote_postponement() {
  remote_postponement_end_ = writer_.get_context().get_time() + kRemotePostponementDuration;
}

bool MergeScheduler::try_begin_merge(Duration long_duration, Duration& total_wait) {
  while (!are_merges_postponed(long_duration)) {
    // A transaction that registers concurrently sees the flag, or is seen here.
    has_exclusive_merge_ = true;
    has_exclusive_merge_ = !find_oldest_start_time();
    if (has_exclusive_merge_ || total_wait > 2 * long_duration) return true;
    total_wait += kPollInterval;
    sleep_fiber(kPollInterval);
  }
  return false;
}

void MergeScheduler::end_merge() {
  if (has_exclusive_merge_.exchange(false)) writer_.get_progress_waiters().notify_all();
}

}  // namespace quorate
