#include "storage/log/writer_clocks.h"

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
  clocks.record_report(kFastWriter, {kTime + seconds(3600), kTime + seconds(3600), kNow});
  clocks.record_report(kSlowWriter, {kTime, kTime, kNow});
  EXPECT_EQ(clocks.find_fastest_time(std::nullopt, kNow), kTime);
  clocks.record_report(kFastWriter, {kTime + seconds(2), kTime + seconds(2), kNow});
  EXPECT_EQ(clocks.find_fastest_time(std::nullopt, kNow + seconds(1)), kTime + milliseconds(2999));
}

TEST(WriterClocksTest, ReportOfAStoppedWriterExpires) {
  WriterClocks clocks;
  clocks.record_report(kFastWriter, {kTime + seconds(15), kTime + seconds(15), kNow});
  const seconds elapsed(6000);
  clocks.record_report(kSlowWriter, {kTime + elapsed, kTime + elapsed, kNow + elapsed});
  EXPECT_EQ(clocks.find_fastest_time(std::nullopt, kNow + elapsed), kTime + elapsed);
}

TEST(WriterClocksTest, OnlyASystemClockConfirmsATime) {
  WriterClocks clocks;
  clocks.record_report(kFastWriter, {kTime, kTime + seconds(15), kNow});
  EXPECT_FALSE(clocks.confirms_time(kTime, kNow));
  clocks.record_report(kSlowWriter, {kTime, kTime, kNow});
  EXPECT_TRUE(clocks.confirms_time(kTime + seconds(60), kNow + seconds(60)));
  EXPECT_FALSE(clocks.confirms_time(kTime + seconds(60), kNow));
}

TEST(WriterClocksTest, KeepsTheLastTimeOfAWritersPreviousProcess) {
  WriterClocks clocks;
  clocks.restore_time(kTime + seconds(60), /*step_margin=*/{});
  clocks.record_report(kFastWriter, {kTime, kTime, kNow, ProcessId{1}});
  EXPECT_EQ(clocks.get_previous_process_time(kFastWriter), kTime + seconds(60));
  for (const NodeId writer : {kFastWriter, kFastWriter, kSlowWriter}) {
    clocks.record_report(writer, {kTime - seconds(30), kTime, kNow + seconds(20), ProcessId{2}});
  }
  EXPECT_EQ(clocks.get_previous_process_time(kFastWriter), kTime + milliseconds(999));
  EXPECT_EQ(clocks.get_previous_process_time(kSlowWriter), WallTime());
}

}  // namespace
}  // namespace quorate
