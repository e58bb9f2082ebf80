#include "runtime/monitor.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <latch>
#include <thread>

#include "platform/loop_thread.h"
#include "runtime/fiber.h"
#include "runtime/monitored_runtime.h"

namespace quorate {
namespace {

constexpr std::size_t kStackBytes = 256 * 1024;

TEST(MonitorTest, SuspendedFiberReleasesItAndResumesWithIt) {
  EpollEventLoop loop;
  Monitor monitor;
  loop.run_on_fiber([&] {
    const MonitorScope lock(&monitor);
    bool was_held_meanwhile = true;
    loop.post([&] { was_held_meanwhile = monitor.is_held(); });
    yield_fiber();
    EXPECT_FALSE(was_held_meanwhile);
    EXPECT_TRUE(monitor.is_held());
  });
  EXPECT_FALSE(monitor.is_held());
}

TEST(MonitorTest, FiberOfAMonitoredLoopStaysOutsideAcrossASuspension) {
  EpollEventLoop loop;
  Monitor monitor;
  MonitoredLoop monitored_loop(monitor, loop);
  FiberGroup fibers(monitored_loop, kStackBytes);
  std::vector<bool> held_states;
  fibers.spawn([&] {
    held_states.push_back(monitor.is_held());
    {
      const MonitorScope unlock(nullptr);
      yield_fiber();
      held_states.push_back(monitor.is_held());
    }
    held_states.push_back(monitor.is_held());
  });
  loop.run_until([&] { return held_states.size() == 3; });
  EXPECT_EQ(held_states, (std::vector{true, false, true}));
}

// Each fiber asks a task on the monitored loop for an increment and waits for it, as a commit does.
TEST(MonitorTest, FibersOfSeveralThreadsExcludeEachOtherAndTheLoop) {
  constexpr int kThreadCount = 3;
  constexpr int kFibersPerThread = 8;
  constexpr int kRoundCount = 200;
  Monitor monitor({.is_shared = true});
  LoopThread home_thread("home", /*core_count=*/1);
  MonitoredLoop home_loop(monitor, home_thread.get_loop());
  int counter = 0;
  std::latch finished(kThreadCount * kFibersPerThread);
  const auto run_rounds = [&] {
    for (int round = 0; round < kRoundCount; ++round) {
      const MonitorScope lock(&monitor);
      ++counter;
      Waiter waiter;
      home_loop.defer([&] {
        EXPECT_TRUE(home_loop.is_current_thread());
        ++counter;
        waiter.notify();
      });
      waiter.wait();
    }
    finished.count_down();
  };

  std::deque<LoopThread> threads;
  std::deque<FiberGroup> groups;
  while (threads.size() < kThreadCount) {
    EventLoop& loop = threads.emplace_back("client", /*core_count=*/1).get_loop();
    FiberGroup& group = groups.emplace_back(loop, kStackBytes);
    for (int count = 0; count < kFibersPerThread; ++count) {
      loop.post([&] { group.spawn(run_rounds); });
    }
  }
  finished.wait();
  std::ranges::for_each(threads, &LoopThread::stop);
  home_thread.stop();
  EXPECT_EQ(counter, 2 * kThreadCount * kFibersPerThread * kRoundCount);
}

TEST(MonitorTest, DispatchedTaskIsLeftToTheHolder) {
  Monitor monitor({.is_shared = true});
  std::optional<std::thread::id> executing_thread;
  {
    const MonitorScope lock(&monitor);
    std::jthread([&] {
      monitor.dispatch_task([&] { executing_thread = std::this_thread::get_id(); });
    }).join();
    EXPECT_FALSE(executing_thread);
  }
  EXPECT_EQ(executing_thread, std::this_thread::get_id());
}

// A task that nobody runs would block its thread, because only the other threads release the
// monitor again.
TEST(MonitorTest, DispatchedTasksExcludeEachOtherAndAllRun) {
  constexpr int kThreadCount = 3;
  constexpr int kTasksPerThread = 2000;
  Monitor monitor({.is_shared = true});
  int counter = 0;
  std::vector<std::jthread> threads;
  std::vector<std::atomic<int>> finished_counts(kThreadCount);
  for (std::atomic<int>& finished_count : finished_counts) {
    threads.emplace_back([&] {
      for (int count = 0; count < kTasksPerThread; ++count) {
        monitor.dispatch_task([&] {
          EXPECT_TRUE(monitor.is_held());
          ++counter;
          ++finished_count;
          finished_count.notify_one();
        });
        finished_count.wait(count);
      }
    });
  }
  threads.clear();
  EXPECT_EQ(counter, kThreadCount * kTasksPerThread);
}

}  // namespace
}  // namespace quorate
