#pragma once

#include <atomic>
#include <optional>

#include "base/check.h"
#include "writer/wait_list.h"
#include "writer/write_set.h"

namespace quorate {

//   kVoting --> kAppended --> kCommitted, kAborted or kUnknown
//           \-> kAborted, or kCommitted if it has no writes
enum class AttemptState : std::uint8_t {
  kVoting,
  // In a log entry that is not known to be chosen.
  kAppended,
  // An attempt without writes is committed as soon as it has been validated.
  kCommitted,
  kAborted,
  // The log was truncated past the attempt's entry while this writer was cut off.
  kUnknown,
};

enum class AbortCause : std::uint8_t {
  kPageConflict,
  kPredecessorAborted,
  kSchemaChanged,
  // The writer lost its epoch, or fell behind the logs or the replicas' vote floor.
  kWriterRecovered,
  kMembershipChanged,
  kNoQuorum,
  kInterrupted,
};

struct AbortReason {
  AbortCause cause = AbortCause::kPageConflict;
  // Set for kPageConflict.
  PageId page = PageId::kNone;
  std::optional<Slot> conflicting_slot;
  // The winner, if conflicting_slot is this writer's because of a speculation.
  std::optional<Slot> speculation_author;
};

// One try at committing a write set. Once it is submitted, only CommitPipeline and its parts change
// it.
class Attempt : public WriteSet {
 public:
  Attempt() = default;
  explicit Attempt(WriteSet write_set) : WriteSet(std::move(write_set)) {}

  [[nodiscard]] AttemptSequence get_sequence() const { return sequence_; }
  [[nodiscard]] bool is_voting() const { return state_ == AttemptState::kVoting; }
  [[nodiscard]] bool is_undecided() const { return state_ <= AttemptState::kAppended; }
  [[nodiscard]] bool is_committed() const { return state_ == AttemptState::kCommitted; }
  [[nodiscard]] bool is_aborted() const { return state_ == AttemptState::kAborted; }

  // Returns whether each of its records has had four acceptances.
  [[nodiscard]] bool has_won_votes() const { return has_won_votes_; }
  void set_won_votes() { has_won_votes_ = true; }

  // Returns whether its client can be answered, if only that the outcome is unknown. Thread-safe.
  [[nodiscard]] bool has_result() const { return !is_undecided() || has_timed_out_; }
  // Notified when has_result becomes true.
  [[nodiscard]] WaitList& get_waiters() const { return waiters_; }

  // Counts how often its page images have been rebuilt without an aborted change (W16).
  [[nodiscard]] std::uint32_t get_revision() const { return revision_; }

  // The no-op attempts that repeat the splits of this aborted attempt (W16).
  [[nodiscard]] const std::vector<AttemptRef>& get_kept_splits() const { return kept_splits_; }
  void add_kept_split(AttemptRef no_op) { kept_splits_.push_back(std::move(no_op)); }

  // Zero unless it has been appended.
  [[nodiscard]] LogIndex get_log_index() const { return log_index_; }

  [[nodiscard]] const AbortReason& get_abort_reason() const {
    CHECK(is_aborted());
    return abort_reason_;
  }

  // Starts loading the attempt, and then what encoding its records reads besides.
  void prefetch() const { prefetch_memory(this, sizeof(*this)); }
  void prefetch_redo() const {
    for (const PageAccess& access : pages) {
      prefetch_memory(access.redo.data(),
                      std::min(access.redo.size() + kCacheLineBytes / 2, kPrefetchedRedoBytes));
    }
  }

  void set_sequence(AttemptSequence sequence) { sequence_ = sequence; }

  // Call after the images have been replaced. A read gets the image and the revision under the
  // page's latch, so it never gets an old image with the new revision.
  void increment_revision() {
    CHECK(is_voting());
    ++revision_;
  }

  void set_appended(LogIndex log_index) {
    CHECK(is_voting());
    check_predecessors_have_won();
    state_.store(AttemptState::kAppended, std::memory_order_release);
    log_index_ = log_index;
    predecessors.clear();
  }

  // Its entry was appended long ago, and may still be chosen.
  void set_timed_out() {
    CHECK(state_ == AttemptState::kAppended);
    has_timed_out_ = true;
    waiters_.notify_all();
  }

  void set_committed() {
    check_predecessors_have_won();
    set_final_state(AttemptState::kCommitted);
  }

  void set_aborted(const AbortReason& reason) {
    CHECK(is_voting() || reason.cause == AbortCause::kWriterRecovered,
          "W3: only the end of its epoch aborts an appended attempt");
    abort_reason_ = reason;
    set_final_state(AttemptState::kAborted);
  }

  void set_unknown() {
    CHECK(state_ == AttemptState::kAppended);
    set_final_state(AttemptState::kUnknown);
  }

 private:
  static constexpr std::size_t kPrefetchedRedoBytes = 512;

  void check_predecessors_have_won() const {
    for (const Predecessor& predecessor : predecessors) {
      CHECK(!predecessor.is_voting() && !predecessor.is_stale(),
            "W3: attempt {} passes its predecessor {}", sequence_, predecessor.attempt->sequence_);
    }
  }

  void set_final_state(AttemptState state) {
    CHECK(is_undecided());
    state_.store(state, std::memory_order_release);
    predecessors.clear();
    waiters_.notify_all();
  }

  AttemptSequence sequence_;
  // Atomic, so that a client learns of its commit without the writer's lock.
  std::atomic<AttemptState> state_ = AttemptState::kVoting;
  std::atomic<bool> has_timed_out_ = false;
  bool has_won_votes_ = false;
  std::atomic<std::uint32_t> revision_ = 0;
  AbortReason abort_reason_;
  std::vector<AttemptRef> kept_splits_;
  LogIndex log_index_ = 0;
  mutable WaitList waiters_;
};

// The attempts of a batch are prefetched in groups that fit the first-level cache.
inline constexpr std::size_t kPrefetchedAttemptCount = 8;

using MutableAttemptRef = std::shared_ptr<Attempt>;

}  // namespace quorate
