#include "storage/catch_up_monitor.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

// The log grows by one entry at each heartbeat, of which there are 10 a second.
TEST(CatchUpMonitorTest, NodeLagsWhileItLacksEntriesFromOverFiveSecondsAgo) {
  CatchUpMonitor monitor;
  LogIndex target = 1000;
  const auto run_with_lag = [&](LogIndex lag) {
    int lagging_count = 0;
    for (int heartbeat = 0; heartbeat < 100; ++heartbeat, ++target) {
      monitor.record_sample({{target}}, {{target - lag}});
      lagging_count += monitor.is_lagging() ? 1 : 0;
    }
    return lagging_count;
  };
  EXPECT_EQ(run_with_lag(49), 0);
  EXPECT_GT(run_with_lag(60), 90);
  EXPECT_EQ(run_with_lag(60), 100);
  EXPECT_EQ(run_with_lag(0), 0);
}

}  // namespace
}  // namespace quorate
