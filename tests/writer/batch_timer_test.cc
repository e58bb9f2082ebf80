#include "writer/batch_timer.h"

#include <gtest/gtest.h>

#include "tests/support/manual_event_loop.h"

namespace quorate {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""us;

class BatchTimerTest : public testing::Test {
 protected:
  // Closes a first batch, which an idle writer does at once.
  void SetUp() override {
    timer_.set_round_trip(8ms);
    call_.request(/*is_urgent=*/false);
    loop_.run_until_idle();
    ASSERT_EQ(call_count_, 1);
  }

  // Lets attempt_count attempts win in each round trip for 200 ms, and then closes a batch.
  void simulate_load(Duration round_trip, int attempt_count) {
    for (Duration elapsed{}; elapsed < 200ms; elapsed += round_trip) {
      loop_.advance(round_trip);
      for (int index = 0; index < attempt_count; ++index) {
        timer_.set_round_trip(round_trip);
      }
    }
    ASSERT_EQ(measure_batch_wait(), 0us);
  }

  // Requests a call that is not urgent, and returns the time until it runs.
  Duration measure_batch_wait() {
    const MonotonicTime start_time = loop_.get_time();
    const int initial_count = call_count_;
    call_.request(/*is_urgent=*/false);
    loop_.run_until_idle();
    while (call_count_ == initial_count && loop_.get_time() < start_time + 100ms) {
      loop_.advance(50us);
    }
    return loop_.get_time() - start_time;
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

TEST_F(BatchTimerTest, UrgentRequestRunsTheOtherCallsOfItsBatch) {
  call_.request(/*is_urgent=*/false);
  BatchedCall urgent_call(timer_, [] {});
  urgent_call.request(/*is_urgent=*/true);
  loop_.run_until_idle();
  EXPECT_EQ(call_count_, 2);
  loop_.advance(100ms);
  EXPECT_EQ(call_count_, 2);
}

TEST_F(BatchTimerTest, IntervalFollowsTheLoad) {
  simulate_load(1ms, 3);
  EXPECT_EQ(measure_batch_wait(), 250us);
  simulate_load(1ms, 10);
  EXPECT_EQ(measure_batch_wait(), 1300us);
  simulate_load(1ms, 0);
  EXPECT_EQ(measure_batch_wait(), 250us);
}

TEST_F(BatchTimerTest, WriterWithSpareCpuTimeKeepsTheShortInterval) {
  timer_.set_load_conditions({.is_cpu_bound = [] { return false; }});
  simulate_load(1ms, 100);
  EXPECT_EQ(measure_batch_wait(), 250us);
}

TEST_F(BatchTimerTest, LoadedIntervalIsBoundedOnASlowNetwork) {
  simulate_load(8ms, 100);
  EXPECT_EQ(measure_batch_wait(), 2600us);
}

TEST_F(BatchTimerTest, VotesOfThePreviousBatchCloseALoadedBatch) {
  simulate_load(1ms, 10);
  call_.request(/*is_urgent=*/false);
  loop_.advance(900us);
  timer_.set_round_trip(1ms);
  EXPECT_EQ(measure_batch_wait(), 0us);

  // These are the votes of an earlier batch.
  loop_.advance(200us);
  timer_.set_round_trip(1ms);
  EXPECT_EQ(measure_batch_wait(), 500us);
}

TEST_F(BatchTimerTest, RequestSoonWaitsOnlyOnALoadedWriter) {
  call_.request_soon();
  EXPECT_EQ(measure_batch_wait(), 0us);
  simulate_load(1ms, 10);
  call_.request_soon();
  EXPECT_EQ(measure_batch_wait(), 1300us);
  call_.request(/*is_urgent=*/true);
  EXPECT_EQ(measure_batch_wait(), 0us);
}

}  // namespace
}  // namespace quorate
