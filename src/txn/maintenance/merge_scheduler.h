#pragma once

#include <deque>
#include <memory>

#include "txn/client_fiber.h"

namespace quorate {

// A merge fails each open transaction that later writes a private copy of one of its leaves, and
// any interactive transaction may grow that large. So a writer merges underfull leaves while it has
// none, or failing that, only short and small ones. Safety depends on none of this.
//
// The functions that return a Token are thread-safe. The others require the writer's lock.
class MergeScheduler {
 public:
  // Lasts as long as its transaction. Any thread may destroy it.
  using Token = std::shared_ptr<const void>;

  explicit MergeScheduler(Writer& writer) : writer_(writer) {}

  // For each interactive transaction that may write.
  [[nodiscard]] Token register_transaction();
  // Like register_transaction, before the snapshot is taken. Waits briefly for a merge that began
  // while no transaction was open.
  [[nodiscard]] Token wait_for_merge(ClientFiber& fiber);
  // For a large transaction.
  [[nodiscard]] Token postpone_merges() const { return large_token_; }

  // Returns whether a transaction is large, or has been open for long_duration, here or on
  // another writer. Tells the others of one here, so it must be called twice a second.
  [[nodiscard]] bool are_merges_postponed(Duration long_duration);

  // Call when another writer has such a transaction.
  void record_remote_postponement();

  // Waits until no transaction is open, or total_wait has grown to twice long_duration. Returns
  // false if merges are postponed.
  bool try_begin_merge(Duration long_duration, Duration& total_wait);
  void end_merge();

 private:
  // The transactions that began at about the same time share a token.
  struct Group {
    MonotonicTime start_time;
    Token token;
  };

  void remove_ended_groups() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns when the oldest open transaction began, or nothing if none is open.
  std::optional<MonotonicTime> find_oldest_start_time();

  Writer& writer_;
  Mutex mutex_;
  // Oldest first.
  std::deque<Group> groups_ ABSL_GUARDED_BY(mutex_);
  Token large_token_ = std::make_shared<char>();
  MonotonicTime remote_postponement_end_ = MonotonicTime::min();
  std::atomic<bool> has_exclusive_merge_ = false;
};

}  // namespace quorate
