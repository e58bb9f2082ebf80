#include "runtime/machine.h"

#include <gtest/gtest.h>

#include <ctime>

namespace quorate {
namespace {

TEST(AvailableCoreMeterTest, CountsThisProcessAsAvailable) {
  AvailableCoreMeter meter;
  const MonotonicTime start;
  EXPECT_EQ(meter.measure(start), 0);
  const std::clock_t end = std::clock() + (CLOCKS_PER_SEC / 10);
  while (std::clock() < end) {
  }
  EXPECT_EQ(meter.measure(start + std::chrono::milliseconds(1)), 0);
  // 0.1 s of CPU time in an interval of 1 s, less the rounding of the idle times.
  EXPECT_GT(meter.measure(start + std::chrono::seconds(1)), 0.05);
}

TEST(DiskInterruptCoreTest, IsTheOneWithAMajorityOfTheCompletions) {
  EXPECT_EQ(
      find_disk_interrupt_core("  CPU0 CPU1 CPU2\n NET_RX: 99 0 0\n  BLOCK: 1 2 4\n RCU: 0 99 0"),
      2);
  EXPECT_EQ(find_disk_interrupt_core("BLOCK: 2 2 4\n"), std::nullopt);
  EXPECT_EQ(find_disk_interrupt_core("BLOCK: 0 0 0\n"), std::nullopt);
  EXPECT_EQ(find_disk_interrupt_core(""), std::nullopt);
}

}  // namespace
}  // namespace quorate
