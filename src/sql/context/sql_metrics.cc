#include "sql/context/sql_metrics.h"

#include <algorithm>
#include <functional>

namespace quorate {

void SqlMetricsRecorder::record_commit(Duration duration) {
  const std::uint64_t microseconds = std::chrono::microseconds(duration).count();
  const auto& bounds = SqlMetrics::kCommitDurationBounds;
  const auto bucket_index = std::ranges::lower_bound(bounds, microseconds) - bounds.begin();
  const MutexLock lock(mutex_);
  ++metrics_.commit_counts[bucket_index];
  metrics_.total_commit_microseconds += microseconds;
}

void SqlMetricsRecorder::record_error(ErrorCode code) {
  const MutexLock lock(mutex_);
  ++metrics_.error_counts[code];
}

void SqlMetricsRecorder::add_to_totals(SqlMetrics& totals) const {
  totals.committed_count += committed_count_;
  totals.rolled_back_count += rolled_back_count_;
  const MutexLock lock(mutex_);
  totals.total_commit_microseconds += metrics_.total_commit_microseconds;
  std::ranges::transform(totals.commit_counts, metrics_.commit_counts, totals.commit_counts.begin(),
                         std::plus());
  for (const auto& [code, count] : metrics_.error_counts) {
    totals.error_counts[code] += count;
  }
}

}  // namespace quorate
