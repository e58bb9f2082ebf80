#include "runtime/fiber.h"

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>

#include <optional>
#include <set>
#include <vector>

#include "tests/support/manual_event_loop.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class FiberTest : public testing::Test {
 protected:
  ManualEventLoop loop_;
  std::vector<int> events_;
  std::optional<FiberGroup> group_{std::in_place, loop_, std::size_t{256} << 10U};
};

TEST_F(FiberTest, SleepingFibersResumeInDeadlineOrder) {
  for (const int delay : {3, 1, 2}) {
    group_->spawn([this, delay] {
      sleep_fiber(delay * 1ms);
      events_.push_back(delay);
    });
  }
  loop_.advance(2ms);
  EXPECT_THAT(events_, ElementsAre(1, 2));
  loop_.advance(1ms);
  EXPECT_THAT(events_, ElementsAre(1, 2, 3));
}

TEST_F(FiberTest, RepeatedNotificationResumesOnce) {
  Waiter waiter;
  group_->spawn([&] {
    for (const int event : {1, 2}) {
      waiter.wait();
      events_.push_back(event);
    }
  });
  loop_.run_until_idle();
  waiter.notify();
  waiter.notify();
  loop_.run_until_idle();
  EXPECT_THAT(events_, ElementsAre(1));
}

TEST_F(FiberTest, DestructionUnwindsNewestFirstAndIgnoresWakeUps) {
  Waiter idle_waiter;
  Waiter notified_waiter;
  const auto spawn = [&](int event, Task suspend) {
    group_->spawn([this, event, suspend = std::move(suspend)]() mutable {
      const absl::Cleanup record_unwind = [&] { events_.push_back(event); };
      suspend();
      ADD_FAILURE() << "fiber " << event << " resumed";
    });
  };
  spawn(1, [&] { idle_waiter.wait(); });
  spawn(2, [&] { notified_waiter.wait(); });
  spawn(3, [] { sleep_fiber(1ms); });
  loop_.run_until_idle();
  notified_waiter.notify();
  spawn(4, [] {});

  group_.reset();
  idle_waiter.notify();
  loop_.advance(1s);

  EXPECT_THAT(events_, ElementsAre(3, 2, 1));
}

TEST_F(FiberTest, FiberOfAnotherGroupCanDestroyGroupAfterItsWaiter) {
  auto waiter = std::make_unique<Waiter>();
  group_->spawn([&] {
    const absl::Cleanup record_unwind = [&] { events_.push_back(1); };
    waiter->wait();
  });
  loop_.run_on_fiber([&] {
    waiter.reset();
    group_.reset();
    sleep_fiber(1ms);
    events_.push_back(2);
  });
  EXPECT_THAT(events_, ElementsAre(1, 2));
}

TEST_F(FiberTest, ConsecutiveFibersShareOneStack) {
  std::set<void*> frame_addresses;
  for (int index = 0; index < 100'000; ++index) {
    group_->spawn([&] { frame_addresses.insert(__builtin_frame_address(0)); });
  }
  loop_.run_until_idle();
  EXPECT_EQ(frame_addresses.size(), 1U);
}

}  // namespace
}  // namespace quorate
