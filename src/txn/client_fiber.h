#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "runtime/time_slice.h"
#include "writer/writer.h"

namespace quorate {

class ReadView;
class RowWaiter;

Failure make_no_quorum_error();

// The fiber on which one runner's transactions execute: how it waits, yields and is interrupted.
// The functions that take a WaitList require the writer's lock.
class ClientFiber {
 public:
  explicit ClientFiber(Writer& writer) : writer_(writer) {}

  // The view whose execution the runner repeats if it needs a restart. Null outside a one-shot
  // body.
  void set_restartable_view(const ReadView* view) { restartable_view_ = view; }
  [[nodiscard]] const ReadView* get_restartable_view() const { return restartable_view_; }

  // Null unless a transaction of the runner has waited for rows.
  void set_row_waiter(const RowWaiter* waiter) { row_waiter_ = waiter; }
  [[nodiscard]] const RowWaiter* get_row_waiter() const { return row_waiter_; }

  void set_interrupt(std::optional<Error> error);

  [[nodiscard]] Result<void> get_interrupt() const {
    if (interrupt_) return Failure(*interrupt_);
    return {};
  }

  // Suspends until is_satisfied, which is tested whenever event is notified.
  template <typename Predicate>
  void wait_until(WaitList& event, Predicate is_satisfied) {
    writer_.get_monitor().check_held();
    while (!is_satisfied()) {
      event.add(waiter_);
      waiter_->wait();
      slice_end_.reset();
    }
  }

  // Like wait_until, but fails when the runner is interrupted.
  template <typename Predicate>
  Result<void> wait_interruptibly(WaitList& event, Predicate is_satisfied) {
    wait_until(event, [&] { return interrupt_ || is_satisfied(); });
    return get_interrupt();
  }

  // Like wait_until, but also returns shortly before the process exits after kAdminShutdown.
  template <typename Predicate>
  void wait_with_shutdown_timeout(WaitList& event, Predicate is_satisfied) {
    wait_until(event, [&] { return shutdown_deadline_ || is_satisfied(); });
    if (is_satisfied()) return;
    event.add(waiter_);
    wait_until(writer_.get_progress_waiters(), [&, deadline = shutdown_deadline_] {
      return is_satisfied() || writer_.get_context().get_time() >= deadline;
    });
  }

  // Has try_submit called under the writer's lock, by whichever thread holds that. If it returns
  // true, it has submitted attempt, and the fiber sleeps until that has a result or the runner is
  // interrupted. It may wake earlier. If it has slept, it no longer holds the lock.
  void submit_and_wait(const Attempt& attempt, absl::FunctionRef<bool()> try_submit);

  // Suspends until attempt has a result, or for timeout. Ignores interrupts.
  void wait_for_outcome(const AttemptRef& attempt, Duration timeout);

  // Waits briefly for a writer that is recovering. Fails with kUnavailable.
  Result<void> wait_until_available();

  // Waits briefly for a quorum that WriterHealth reports as lost, while has_quorum is false. Fails
  // with kUnavailable. Requires the writer's lock.
  Result<void> wait_for_quorum(absl::FunctionRef<bool(const WriterHealth&)> has_quorum);

  // Like wait_until_available, and then opens a snapshot.
  Result<OpenSnapshot> open_snapshot(bool includes_pending_commits = false);

  // Waits for a sync_logs round that starts after this call (S3). Fails with kUnavailable.
  Result<void> synchronize();
  Result<void> wait_for_round(std::uint64_t round);

  // The priority with which the runner last requested a turn.
  void set_turn_priority(Priority priority) { turn_priority_ = priority; }
  [[nodiscard]] Priority get_turn_priority() const { return turn_priority_; }

  void start_time_slice() { slice_end_.reset(); }

  // Lets other fibers run if this one has used up its time slice. Returns whether it did.
  bool yield_if_due() {
    return (++call_count_ % kCallsPerClockRead == 0 || TimeSliceClock::has_slice_expired()) &&
           yield_if_slice_ended();
  }

 private:
  static constexpr std::uint32_t kCallsPerClockRead = 64;

  bool yield_if_slice_ended();

  Writer& writer_;
  const ReadView* restartable_view_ = nullptr;
  const RowWaiter* row_waiter_ = nullptr;
  WaiterRef waiter_ = std::make_shared<Waiter>();
  std::optional<Error> interrupt_;
  // Set by the first kAdminShutdown, and kept by later interrupts.
  std::optional<MonotonicTime> shutdown_deadline_;
  Priority turn_priority_ = 0;
  std::uint32_t call_count_ = 0;
  std::optional<MonotonicTime> slice_end_;
};

}  // namespace quorate
