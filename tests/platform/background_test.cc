#include "runtime/background.h"

#include <gtest/gtest.h>

#include <future>
#include <optional>
#include <thread>

#include "platform/epoll_event_loop.h"
#include "runtime/fiber.h"

namespace quorate {
namespace {

TEST(BackgroundTest, LoopRunsWhileTheJobDoes) {
  EpollEventLoop loop;
  int result = 0;
  loop.run_on_fiber([&] {
    std::promise<int> from_loop;
    loop.post([&] { from_loop.set_value(7); });
    call_in_background([&] { result = from_loop.get_future().get(); });
  });
  EXPECT_EQ(result, 7);
}

TEST(BackgroundTest, UnwindingWaitsForARunningJob) {
  EpollEventLoop loop;
  std::optional<FiberGroup> fibers(std::in_place, loop, std::size_t{1} << 20U);
  bool has_started = false;
  bool has_finished = false;
  fibers->spawn([&] {
    call_in_background([&] {
      loop.post_from_any_thread([&] { has_started = true; });
      std::this_thread::sleep_for(std::chrono::milliseconds(50));
      has_finished = true;
    });
  });
  loop.run_until([&] { return has_started; });
  fibers.reset();
  EXPECT_TRUE(has_finished);
}

}  // namespace
}  // namespace quorate
