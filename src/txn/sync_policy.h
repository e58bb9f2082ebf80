#pragma once

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <atomic>

#include "protocol/node_context.h"

namespace quorate {

// Decides when a transaction synchronizes before it reads, because confirming its reads afterwards
// (W10) would probably fail. Safety depends on none of this.
class SyncPolicy {
 public:
  explicit SyncPolicy(const NodeContext& context) : context_(context) {}

  // Returns whether the interactive transaction that begins now should synchronize first.
  // Thread-safe.
  bool should_synchronize() {
    for (std::uint64_t count = synchronized_begin_count_; count > 0;) {
      if (synchronized_begin_count_.compare_exchange_weak(count, count - 1)) return true;
    }
    return context_.get_time() < synchronization_end_time_.load();
  }

  void record_stale_transaction(Duration duration) {
    synchronized_begin_count_ =
        std::min(synchronized_begin_count_ + kBeginsPerFailure, kMaxSynchronizedBeginCount);
    // A long transaction is probably retried after a delay, and on another connection.
    synchronization_end_time_ =
        std::max(synchronization_end_time_.load(),
                 context_.get_time() + std::min(kDurationFactor * duration, kMaxDuration));
  }

  // A lost vote on a page that a transaction only read also aborts the transactions behind it.
  void record_lost_confirmation(PageId page) { contended_pages_.insert(page); }
  [[nodiscard]] bool is_contended(PageId page) const { return contended_pages_.contains(page); }

  void tick() {
    if (context_.get_tick_count() % kContendedPageTicks == 0) contended_pages_.clear();
  }

 private:
  // So about one interactive transaction in this many fails for being stale, at most.
  static constexpr std::uint64_t kBeginsPerFailure = 2000;
  static constexpr std::uint64_t kMaxSynchronizedBeginCount = 200'000;
  static constexpr int kDurationFactor = 50;
  static constexpr Duration kMaxDuration = std::chrono::minutes(5);
  static constexpr std::uint64_t kContendedPageTicks = 50;

  const NodeContext& context_;
  std::atomic<std::uint64_t> synchronized_begin_count_ = 0;
  std::atomic<MonotonicTime> synchronization_end_time_ = MonotonicTime::min();
  absl::flat_hash_set<PageId> contended_pages_;
};

}  // namespace quorate
