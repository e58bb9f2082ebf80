#include "cli/bench/histogram.h"

#include <gtest/gtest.h>

namespace quorate::bench {
namespace {

using std::chrono::microseconds;

TEST(HistogramTest, EmptyHistogramReturnsZero) {
  EXPECT_EQ(Histogram().get_percentile(0.5), microseconds(0));
}

TEST(HistogramTest, PercentileIsAnUpperBoundWithinOnePercent) {
  for (std::int64_t value = 0; value < 100'000'000'000; value += 1 + value / 50) {
    Histogram histogram;
    histogram.record_value(microseconds(value));
    histogram.record_value(microseconds(3 * value));
    ASSERT_GE(histogram.get_percentile(0.5).count(), value);
    ASSERT_LE(histogram.get_percentile(0.5).count(), value + value / 100);
    ASSERT_EQ(histogram.get_percentile(1).count(), 3 * value);
  }
}

TEST(HistogramTest, PercentileUsesNearestRank) {
  Histogram histogram;
  for (int value = 1; value <= 200; ++value) {
    histogram.record_value(microseconds(value));
  }
  EXPECT_EQ(histogram.get_percentile(0.5), microseconds(100));
  EXPECT_EQ(histogram.get_percentile(0.99), microseconds(198));
  EXPECT_EQ(histogram.get_percentile(0.999), microseconds(200));
}

}  // namespace
}  // namespace quorate::bench
