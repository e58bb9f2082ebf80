#include "writer/batch_timer.h"

#include <gtest/gtest.h>

#include "tests/support/manual_event_loop.h"

namespace quorate {
namespace {

using std::chrono_literals::operator""ms;

class BatchTimerTest : public testing::Test {
 protected:
  // Closes a first batch, which an idle writer does at once.
  void SetUp() override {
    timer_.set_round_trip(8ms);
    call_.request(/*is_urgent=*/false);
    loop_.run_until_idle();
    ASSERT_EQ(call_count_, 1);
  }

  ManualEventLoop loop_;
  BatchTimer timer_{loop_};
  int call_count_ = 0;
  BatchedCall call_{timer_, [this] { ++call_count_; }};
};

TEST_F(BatchTimerTest, RequestsWithinAQuarterOfTheRoundTripShareABatch) {
  call_.request(/*is_urgent=*/false);
  loop_.advance(1ms);
  call_.request(/*is_urgent=*/false);
  EXPECT_EQ(call_count_, 1);
  loop_.advance(1ms);
  EXPECT_EQ(call_count_, 2);
  loop_.advance(100ms);
  EXPECT_EQ(call_count_, 2);
}

TEST_F(BatchTimerTest, UrgentRequestDoesNotWait) {
  call_.request(/*is_urgent=*/true);
  loop_.run_until_idle();
  EXPECT_EQ(call_count_, 2);
}

TEST_F(BatchTimerTest, IntervalIsBoundedOnASlowNetwork) {
  timer_.set_round_trip(1000ms);
  call_.request(/*is_urgent=*/false);
  loop_.advance(4ms);
  EXPECT_EQ(call_count_, 2);
}

}  // namespace
}  // namespace quorate
