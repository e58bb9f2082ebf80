#include "txn/client_fiber.h"

namespace quorate {
namespace {

constexpr Duration kTimeSlice = std::chrono::microseconds(500);
// Counted from when the writer was last available, so that a long outage is reported at once.
constexpr Duration kAvailabilityTimeout = std::chrono::seconds(2);
// Enough for one election and sync_logs round after a pause of this process.
constexpr std::uint64_t kMinWaitTicks = 10;
// The process exits 5 s after SIGTERM, and must have reported an unknown outcome by then.
constexpr Duration kShutdownTimeout = std::chrono::seconds(4);

Failure make_unavailable_error() {
  return make_error(ErrorCode::kUnavailable,
                    "this writer has not reached a quorum of storage nodes in the last second");
}

}  // namespace

void ClientFiber::set_interrupt(std::optional<Error> error) {
  const MonitorScope lock = writer_.acquire_lock();
  if (!error) {
    shutdown_deadline_.reset();
  } else if ((*error)->code == ErrorCode::kAdminShutdown && !shutdown_deadline_) {
    shutdown_deadline_ = writer_.get_context().get_time() + kShutdownTimeout;
  }
  interrupt_ = std::move(error);
  waiter_->notify();
}

void ClientFiber::wait_for_outcome(const Attempt& attempt, std::uint64_t tick_count) {
  const NodeContext& context = writer_.get_context();
  const std::uint64_t timeout_tick = context.get_tick_count() + tick_count;
  attempt.get_waiters().add(waiter_);
  wait_until(writer_.get_progress_waiters(),
             [&] { return attempt.has_result() || context.get_tick_count() >= timeout_tick; });
}

Result<void> ClientFiber::wait_until_available() {
  const MonitorScope lock = writer_.acquire_lock();
  if (writer_.is_available()) return get_interrupt();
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

Result<void> ClientFiber::synchronize() {
  const MonitorScope lock = writer_.acquire_lock();
  return wait_for_round(writer_.get_sync().request_round());
}

Result<void> ClientFiber::wait_for_round(std::uint64_t round) {
  const MonitorScope lock = writer_.acquire_lock();
  LogSync& sync = writer_.get_sync();
  while (!sync.is_complete(round)) {
    TRY(wait_until_available());
    TRY(wait_interruptibly(sync.get_waiters(round),
                           [&] { return sync.is_complete(round) || !writer_.is_available(); }));
  }
  return {};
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
