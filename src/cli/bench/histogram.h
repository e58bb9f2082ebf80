#pragma once

#include <chrono>
#include <cstdint>
#include <vector>

namespace quorate::bench {

// Counts durations in log-linear buckets whose width is under 1% of their values.
class Histogram {
 public:
  void record_value(std::chrono::microseconds value);

  // Returns the upper bound of the bucket with the given rank, or 0 if the histogram is empty.
  // Requires 0 < fraction <= 1. Exact for a fraction of 1.
  [[nodiscard]] std::chrono::microseconds get_percentile(double fraction) const;

  [[nodiscard]] std::uint64_t get_count() const { return count_; }

 private:
  std::vector<std::uint64_t> bucket_counts_;
  std::uint64_t count_ = 0;
  std::uint64_t maximum_ = 0;
};

}  // namespace quorate::bench
