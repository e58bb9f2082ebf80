#include "platform/io_policy.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

constexpr IoPlan kInline;
constexpr IoPlan kOneThread{.thread_count = 1};

TEST(IoPolicyTest, OffloadsWhileWorkWouldFillTheLoop) {
  EXPECT_EQ(choose_io_plan({.loop_cores = 0.8}, 8), kInline);
  EXPECT_EQ(choose_io_plan({.loop_cores = 0.9}, 8), kOneThread);
  EXPECT_EQ(choose_io_plan({.loop_cores = 0.5, .io_cores = 0.4}, 8), kOneThread);
  EXPECT_EQ(choose_io_plan({.loop_cores = 0.4, .io_cores = 0.4}, 8), kInline);
  EXPECT_EQ(choose_io_plan({.loop_cores = 0.5, .has_backlog = true}, 8).thread_count, 1U);
}

TEST(IoPolicyTest, CpuTimeIsLackingOnABusyLoopOrMachine) {
  EXPECT_FALSE(lacks_cpu_time({.loop_cores = 0.5, .available_cores = 6}, 8));
  EXPECT_TRUE(lacks_cpu_time({.loop_cores = 0.8, .available_cores = 6}, 8));
  EXPECT_TRUE(lacks_cpu_time({.loop_cores = 0.5, .available_cores = 2}, 8));
}

TEST(IoPolicyTest, BusyMachineGetsMoreThreadsOnlyIfLoopWaitsForThem) {
  EXPECT_EQ(choose_io_plan({.loop_cores = 0.95, .io_cores = 0.95}, 8), kOneThread);
  EXPECT_EQ(choose_io_plan({.loop_cores = 0.4, .io_cores = 0.95}, 8).thread_count, 4U);
}

TEST(IoPolicyTest, ThreadCountFollowsAvailableCores) {
  const auto get_thread_count = [](double available_cores, std::size_t core_count) {
    const IoLoad load{.loop_cores = 1, .available_cores = available_cores};
    return choose_io_plan(load, core_count).thread_count;
  };
  EXPECT_EQ(get_thread_count(1, 1), 0U);
  EXPECT_EQ(get_thread_count(2, 2), 1U);
  EXPECT_EQ(get_thread_count(3.5, 4), 2U);
  EXPECT_EQ(get_thread_count(7, 8), 4U);
  EXPECT_EQ(get_thread_count(30, 32), kMaxIoThreadCount);
  EXPECT_EQ(get_thread_count(12, 32), 1U);
  EXPECT_EQ(get_thread_count(4.5, 8), 1U);
  EXPECT_EQ(choose_io_plan({.available_cores = 4.5, .has_backlog = true}, 8).thread_count, 4U);
}

TEST(IoPolicyTest, ThreadsSpinOnlyWithSpareCoresAndWithoutBacklog) {
  const auto get_strategy = [](double available_cores, bool has_backlog) {
    const IoLoad load{
        .loop_cores = 1, .available_cores = available_cores, .has_backlog = has_backlog};
    return choose_io_plan(load, 8).wait_strategy;
  };
  EXPECT_EQ(get_strategy(8, false), WaitStrategy::kSpin);
  EXPECT_EQ(get_strategy(2, false), WaitStrategy::kBlock);
  EXPECT_EQ(get_strategy(8, true), WaitStrategy::kPollPeriodically);
  EXPECT_EQ(get_strategy(2, true), WaitStrategy::kPollPeriodically);
}

}  // namespace
}  // namespace quorate
