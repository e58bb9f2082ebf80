#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/mutex.h"
#include "base/result.h"
#include "runtime/fiber.h"
#include "txn/transaction_manager.h"

namespace quorate {

// The result of pg_current_xact_id.
struct TransactionId {
  WriterEpoch writer_epoch;
  std::uint32_t lane_index = 0;
  std::uint32_t counter = 0;

  // Packed ids are positive as bigint.
  [[nodiscard]] std::int64_t pack() const;
  static TransactionId unpack(std::int64_t packed);
};

// The stored form of a run of OutcomeLog. run_end is the counter that follows the run.
TreeId get_lane_tree(TransactionId id);
std::string make_run_key(std::uint32_t epoch, std::uint32_t run_start);
std::string make_run_value(std::uint32_t run_end);

enum class TransactionOutcome : std::uint8_t { kInProgress, kCommitted, kAborted };

// Assigns transaction ids on one writer, and answers pg_xact_status for those of any writer.
//
// A transaction that asks for an id leases a lane: a system tree that no other transaction writes
// meanwhile, so the commit record that it adds there never conflicts. An entry of a lane is a run
// of committed counters, and a commit extends the last run. An abort starts a new, empty run. So a
// counter that is in no run is aborted if a later run exists, or if its epoch has ended.
//
// Thread-safe.
class OutcomeLog {
 public:
  OutcomeLog(EventLoop& loop, TransactionManager& manager);

  // A transaction reads this before it takes its snapshot, and passes it to allocate_id.
  [[nodiscard]] std::uint64_t get_release_count() const { return release_count_; }

  // Replaces get_release_count for a snapshot that was taken at snapshot_time.
  [[nodiscard]] std::uint64_t find_release_count(MonotonicTime snapshot_time);

  // Every id must be passed to release_id.
  Result<TransactionId> allocate_id(std::uint64_t release_count_at_start);

  // Returns false if a transaction with id can no longer commit.
  [[nodiscard]] bool is_current(TransactionId id) const;

  // Must be the last write of the transaction.
  Result<void> record_commit(Transaction& transaction, TransactionId id);

  // outcome is kInProgress if it is unknown. Does not suspend.
  void release_id(TransactionId id, TransactionOutcome outcome);

  // runner must have no transaction open.
  Result<TransactionOutcome> read_outcome(TransactionRunner& runner, TransactionId id);

 private:
  struct Lane {
    // That of the current or next lease.
    std::uint32_t counter = 0;
    // The first counter of the last run.
    std::uint32_t run_start = 0;
    // Whether counter has aborted, and that is still being recorded.
    bool is_aborting = false;
  };

  struct FreeLane {
    // The value of release_count_ after the release.
    std::uint64_t release_count;
    std::uint32_t lane_index;
    MonotonicTime release_time;
  };

  // Returns nullptr if the lanes belong to a later epoch than id.
  Lane* find_lane(TransactionId id) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns the key of the last run in the lane of id, unless its epoch has ended.
  std::optional<std::string> find_run_key(TransactionId id);
  void end_run(TransactionId id);
  void free_lane(TransactionId id, bool starts_run);

  EventLoop& loop_;
  TransactionManager& manager_;
  Mutex mutex_;
  // The epoch that lanes_ belong to.
  WriterEpoch writer_epoch_ ABSL_GUARDED_BY(mutex_);
  std::vector<Lane> lanes_ ABSL_GUARDED_BY(mutex_);
  // In the order of release.
  std::vector<FreeLane> free_lanes_ ABSL_GUARDED_BY(mutex_);
  std::atomic<std::uint64_t> release_count_ = 0;
  // Belongs to the thread of loop_.
  FiberGroup background_fibers_;
};

}  // namespace quorate
