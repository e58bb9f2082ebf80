#include "platform/poller.h"

#include <gtest/gtest.h>

#include <thread>

namespace quorate {
namespace {

class PollerTest : public testing::TestWithParam<WaitStrategy> {};

// A lost wake-up leaves both threads blocked.
TEST_P(PollerTest, TwoThreadsWakeEachOtherInTurn) {
  constexpr int kRoundCount = 2000;
  std::array<Poller, 2> pollers;
  std::array<int, 2> task_counts{};
  const auto run_rounds = [&](std::size_t own_index) {
    const std::size_t other_index = 1 - own_index;
    for (int round = 0; round < kRoundCount; ++round) {
      pollers.at(other_index).post([&count = task_counts.at(other_index)] { ++count; });
      pollers.at(other_index).wake_up();
      while (task_counts.at(own_index) <= round) {
        pollers.at(own_index).wait(GetParam());
      }
    }
  };
  std::jthread other_thread(run_rounds, 1);
  run_rounds(0);
  other_thread.join();
  EXPECT_EQ(task_counts, (std::array{kRoundCount, kRoundCount}));
}

INSTANTIATE_TEST_SUITE_P(Strategies, PollerTest,
                         testing::Values(WaitStrategy::kBlock, WaitStrategy::kSpin,
                                         WaitStrategy::kPollPeriodically));

}  // namespace
}  // namespace quorate
