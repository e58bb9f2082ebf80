#include "txn/client_fiber.h"

#include <absl/cleanup/cleanup.h>

namespace quorate {
namespace {

constexpr Duration kTimeSlice = std::chrono::microseconds(500);
// Counted from when the writer was last available, so that a long outage is reported at once.
constexpr Duration kAvailabilityTimeout = std::chrono::seconds(2);
// Enough for one election and sync_logs round after a pause of this process.
constexpr std::uint64_t kMinWaitTicks = 10;
// Enough for the report of a storage node that has just recovered.
constexpr std::uint64_t kQuorumWaitTicks = 25;
// The process exits 5 s after SIGTERM, and must have reported an unknown outcome by then.
constexpr Duration kShutdownTimeout = std::chrono::seconds(4);

Failure make_unavailable_error() {
  return make_error(ErrorCode::kUnavailable,
                    "this writer has not reached a quorum of storage nodes in the last second");
}

}  // namespace

Failure make_no_quorum_error() {
  return make_error(ErrorCode::kUnavailable, "no write quorum; nothing was written");
}

void ClientFiber::set_interrupt(std::optional<Error> error) {
  if (!error) {
    shutdown_deadline_.reset();
  } else if ((*error)->code == ErrorCode::kAdminShutdown && !shutdown_deadline_) {
    shutdown_deadline_ = writer_.get_context().get_time() + kShutdownTimeout;
  }
  interrupt_ = std::move(error);
  waiter_->notify();
}

void ClientFiber::wait_for_outcome(const AttemptRef& attempt, Duration timeout) {
  // The timer cannot be cancelled, and would wake a later wait on waiter_ early.
  struct TimedWaiter : Waiter {
    bool has_timed_out = false;
  };
  const auto waiter = std::make_shared<TimedWaiter>();
  find_current_loop()->schedule(timeout, [waiter] {
    waiter->has_timed_out = true;
    waiter->notify();
  });
  writer_.get_monitor().dispatch_task([attempt, wake_up = WakeUp(waiter)]() mutable {
    attempt->has_result() ? wake_up.notify() : attempt->get_waiters().add(std::move(wake_up));
  });
  waiter->wait_until([&] { return waiter->has_timed_out || attempt->has_result(); });
  slice_end_.reset();
}

Result<void> ClientFiber::wait_until_available() {
  if (writer_.get_reader().is_available()) return get_interrupt();
  const MonitorScope lock = writer_.acquire_lock();
  const NodeContext& context = writer_.get_context();
  const std::uint64_t first_timeout_tick = context.get_tick_count() + kMinWaitTicks;
  TRY(wait_interruptibly(writer_.get_progress_waiters(), [&] {
    return writer_.is_available() ||
           (context.get_tick_count() >= first_timeout_tick &&
            context.get_time() - writer_.get_last_available_time() > kAvailabilityTimeout);
  }));
  if (!writer_.is_available()) return make_unavailable_error();
  return {};
}

Result<void> ClientFiber::wait_for_quorum(absl::FunctionRef<bool(const WriterHealth&)> has_quorum) {
  const WriterHealth& health = writer_.get_health();
  if (health.has_all_quorums() || has_quorum(health)) return {};
  const NodeContext& context = writer_.get_context();
  const std::uint64_t timeout_tick = context.get_tick_count() + kQuorumWaitTicks;
  TRY(wait_interruptibly(writer_.get_progress_waiters(), [&] {
    return has_quorum(health) || context.get_tick_count() >= timeout_tick;
  }));
  if (has_quorum(health)) return {};
  return make_no_quorum_error();
}

Result<OpenSnapshot> ClientFiber::open_snapshot(bool includes_pending_commits) {
  PageReader& reader = writer_.get_reader();
  TRY(get_interrupt());
  if (auto snapshot = reader.try_open_snapshot(includes_pending_commits))
    return std::move(*snapshot);
  const MonitorScope lock = writer_.acquire_lock();
  TRY(wait_until_available());
  return reader.open_snapshot(includes_pending_commits);
}

Result<void> ClientFiber::synchronize() {
  return wait_for_round(writer_.get_sync_points().request_round());
}

Result<void> ClientFiber::wait_for_round(std::uint64_t round) {
  SyncPoints& sync_points = writer_.get_sync_points();
  while (!sync_points.is_complete(round)) {
    TRY(wait_until_available());
    if (!sync_points.try_add_waiter(round, waiter_)) break;
    waiter_->wait();
    slice_end_.reset();
    TRY(get_interrupt());
  }
  return {};
}

void ClientFiber::submit_and_wait(const Attempt& attempt, absl::FunctionRef<bool()> try_submit) {
  enum class State : std::uint8_t { kQueued, kSubmitted, kRefused };
  struct Request {
    const Attempt& attempt;
    absl::FunctionRef<bool()> try_submit;
    std::atomic<State> state = State::kQueued;
  } request{attempt, try_submit};

  Monitor& monitor = writer_.get_monitor();
  // The task refers to this stack, which an early wake-up or the end of the process would unwind.
  const absl::Cleanup finish_request = [&] {
    if (request.state == State::kQueued) monitor.flush_tasks();
  };
  attempt.get_waiters().add(waiter_);
  monitor.dispatch_task([&request] {
    if (request.try_submit()) {
      request.state = State::kSubmitted;
      return;
    }
    WaitList waiters = std::exchange(request.attempt.get_waiters(), {});
    request.state = State::kRefused;
    waiters.notify_all();
  });
  if (interrupt_ || request.state == State::kRefused || attempt.has_result()) return;
  waiter_->wait_and_unlock();
  slice_end_.reset();
}

bool ClientFiber::yield_if_slice_ended() {
  const MonotonicTime now = writer_.get_context().get_time();
  if (!slice_end_) slice_end_ = now + kTimeSlice;
  if (now < *slice_end_ && !TimeSliceClock::has_slice_expired()) return false;
  yield_fiber();
  slice_end_.reset();
  return true;
}

}  // namespace quorate
