#include "cli/bench/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace quorate::bench {
namespace {

// Each power of two is divided into 2^kPrecisionBits buckets.
constexpr std::uint64_t kPrecisionBits = 7;

std::size_t get_bucket_index(std::uint64_t value) {
  const std::uint64_t shift = std::bit_width(value >> (kPrecisionBits + 1));
  return (shift << kPrecisionBits) + (value >> shift);
}

std::uint64_t get_upper_bound(std::size_t bucket_index) {
  const std::uint64_t shift = std::max<std::uint64_t>(bucket_index >> kPrecisionBits, 1) - 1;
  return ((bucket_index - (shift << kPrecisionBits) + 1) << shift) - 1;
}

}  // namespace

void Histogram::record_value(std::chrono::microseconds value) {
  const auto microseconds = static_cast<std::uint64_t>(std::max<std::int64_t>(value.count(), 0));
  const std::size_t bucket_index = get_bucket_index(microseconds);
  if (bucket_index >= bucket_counts_.size()) bucket_counts_.resize(bucket_index + 1);
  ++bucket_counts_[bucket_index];
  ++count_;
  maximum_ = std::max(maximum_, microseconds);
}

std::chrono::microseconds Histogram::get_percentile(double fraction) const {
  const auto rank = static_cast<std::uint64_t>(std::ceil(fraction * static_cast<double>(count_)));
  std::uint64_t cumulative_count = 0;
  for (std::size_t bucket_index = 0; bucket_index < bucket_counts_.size(); ++bucket_index) {
    cumulative_count += bucket_counts_[bucket_index];
    if (cumulative_count >= rank) {
      return std::chrono::microseconds(std::min(get_upper_bound(bucket_index), maximum_));
    }
  }
  return {};
}

}  // namespace quorate::bench
