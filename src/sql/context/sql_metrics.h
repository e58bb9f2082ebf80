#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <map>

#include "base/error_code.h"
#include "base/mutex.h"
#include "runtime/event_loop.h"

namespace quorate {

struct SqlMetrics {
  // The inclusive upper bounds of all buckets but the last, in microseconds.
  static constexpr auto kCommitDurationBounds =
      std::to_array<std::uint64_t>({500, 1'000, 2'000, 4'000, 8'000, 16'000, 32'000, 64'000,
                                    125'000, 250'000, 1'000'000, 5'000'000});

  std::uint64_t total_commit_microseconds = 0;
  std::array<std::uint64_t, kCommitDurationBounds.size() + 1> commit_counts{};
  std::map<ErrorCode, std::uint64_t> error_counts;
  // These include the transactions that only read.
  std::uint64_t committed_count = 0;
  std::uint64_t rolled_back_count = 0;
};

// Thread-safe. Each thread of a writer has its own, so that commits do not contend for the lock.
class SqlMetricsRecorder {
 public:
  void record_commit(Duration duration);
  void record_error(ErrorCode code);
  // Only the owning thread may call this.
  void count_transaction(bool is_committed) {
    std::atomic<std::uint64_t>& count = is_committed ? committed_count_ : rolled_back_count_;
    count.store(count.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  }

  void add_to_totals(SqlMetrics& totals) const;

 private:
  std::atomic<std::uint64_t> committed_count_ = 0;
  std::atomic<std::uint64_t> rolled_back_count_ = 0;
  mutable Mutex mutex_;
  SqlMetrics metrics_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace quorate
