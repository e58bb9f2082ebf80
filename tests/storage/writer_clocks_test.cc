#include "storage/writer_clocks.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr WallTime kTime{seconds(1'800'000'000)};
constexpr MonotonicTime kNow{seconds(100)};
constexpr NodeId kFastWriter{1};
constexpr NodeId kSlowWriter{2};

TEST(WriterClocksTest, RelaysTheLastReportOfTheFastestWriter) {
  WriterClocks clocks;
  clocks.exchange_time(kFastWriter, kTime + seconds(3600), kNow);
  EXPECT_EQ(clocks.exchange_time(kSlowWriter, kTime, kNow), kTime);
  clocks.exchange_time(kFastWriter, kTime + seconds(2), kNow);
  EXPECT_EQ(clocks.exchange_time(kSlowWriter, kTime + seconds(1), kNow + seconds(1)),
            kTime + milliseconds(2999));
}

TEST(WriterClocksTest, ReportOfAStoppedWriterExpires) {
  WriterClocks clocks;
  clocks.exchange_time(kFastWriter, kTime + seconds(15), kNow);
  const seconds elapsed(6000);
  EXPECT_EQ(clocks.exchange_time(kSlowWriter, kTime + elapsed, kNow + elapsed), kTime + elapsed);
}

}  // namespace
}  // namespace quorate
