#include "platform/epoll_event_loop.h"

#include <gmock/gmock.h>

#include <csignal>
#include <string>

#include "platform/worker_pool.h"
#include "tests/platform/real_loop.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;

class EpollEventLoopTest : public testing::Test {
 protected:
  Task record_event(std::string event) {
    return [this, event = std::move(event)] { events_.push_back(event); };
  }

  EpollEventLoop loop_;
  std::vector<std::string> events_;
};

TEST_F(EpollEventLoopTest, IterationRunsPostedThenDeferredThenOutputTasks) {
  loop_.post([&] {
    loop_.schedule(0us, record_event("next iteration"));
    loop_.defer_output(record_event("output"));
    loop_.defer([&] {
      loop_.defer(record_event("deferred by deferred"));
      loop_.post(record_event("posted by deferred"));
    });
    loop_.post(record_event("posted"));
  });
  ASSERT_TRUE(run_with_timeout(loop_, [&] { return events_.size() == 5; }));
  EXPECT_THAT(events_, testing::ElementsAre("posted", "posted by deferred", "deferred by deferred",
                                            "output", "next iteration"));
}

TEST_F(EpollEventLoopTest, RequestsRunInOrderAfterPostedTasks) {
  loop_.post_request(record_event("first request"));
  loop_.post_request(record_event("second request"));
  loop_.post(record_event("posted"));
  ASSERT_TRUE(run_with_timeout(loop_, [&] { return events_.size() == 3; }));
  EXPECT_THAT(events_, testing::ElementsAre("posted", "first request", "second request"));
  EXPECT_FALSE(loop_.is_saturated());
}

TEST_F(EpollEventLoopTest, InputPrecedesRequestsThatExceedTheBudget) {
  loop_.post_request([&] {
    loop_.post_from_any_thread([&] {
      EXPECT_TRUE(loop_.is_saturated());
      events_.emplace_back("input");
    });
    std::this_thread::sleep_for(1ms);
  });
  loop_.post_request(record_event("request"));
  ASSERT_TRUE(run_with_timeout(loop_, [&] { return events_.size() == 2; }));
  EXPECT_THAT(events_, testing::ElementsAre("input", "request"));
}

TEST_F(EpollEventLoopTest, IdleTaskRunsAfterQueuedRequests) {
  loop_.post_request(record_event("request"));
  loop_.defer_until_idle(record_event("idle"));
  ASSERT_TRUE(run_with_timeout(loop_, [&] { return events_.size() == 2; }));
  EXPECT_THAT(events_, testing::ElementsAre("request", "idle"));
}

TEST_F(EpollEventLoopTest, IdleTaskRunsWhileLoopStaysSaturated) {
  saturate_loop(loop_);
  loop_.defer_until_idle(record_event("idle"));
  ASSERT_TRUE(run_with_timeout(loop_, [&] { return events_.size() == 1; }));
  EXPECT_TRUE(loop_.is_saturated());
}

TEST_F(EpollEventLoopTest, RequestWaitsForOnlyOneOfManyContinuations) {
  loop_.post_continuation([&] { loop_.post_request(record_event("request")); });
  loop_.post_continuation(record_event("second slice"));
  loop_.post_continuation(record_event("third slice"));
  ASSERT_TRUE(run_with_timeout(loop_, [&] { return events_.size() == 3; }));
  EXPECT_THAT(events_, testing::ElementsAre("request", "second slice", "third slice"));
}

TEST_F(EpollEventLoopTest, RequestsDoNotStarveAContinuation) {
  saturate_loop(loop_);
  loop_.post_continuation(record_event("first slice"));
  loop_.post_continuation(record_event("second slice"));
  ASSERT_TRUE(run_with_timeout(loop_, [&] { return events_.size() == 2; }));
  EXPECT_TRUE(loop_.is_saturated());
}

TEST_F(EpollEventLoopTest, TimersNeverFireEarly) {
  int fired_count = 0;
  loop_.schedule(Duration::max(), [] { ADD_FAILURE() << "the deadline overflowed"; });
  for (const Duration delay : {5000us, 100us, 2000us, 0us}) {
    loop_.schedule(delay, [&, deadline = loop_.get_time() + delay] {
      EXPECT_GE(loop_.get_time(), deadline);
      ++fired_count;
    });
  }
  EXPECT_TRUE(run_with_timeout(loop_, [&] { return fired_count == 4; }));
}

TEST_F(EpollEventLoopTest, InputPrecedesZeroDelayTimer) {
  loop_.post([&] {
    loop_.schedule(0us, record_event("timer"));
    loop_.post_from_any_thread(record_event("input"));
  });
  ASSERT_TRUE(run_with_timeout(loop_, [&] { return events_.size() == 2; }));
  EXPECT_THAT(events_, testing::ElementsAre("input", "timer"));
}

TEST_F(EpollEventLoopTest, SignalPostsTask) {
  loop_.handle_signals({SIGUSR1}, record_event("signal"));
  raise(SIGUSR1);
  EXPECT_TRUE(run_with_timeout(loop_, [&] { return events_.size() == 1; }));
}

TEST_F(EpollEventLoopTest, WorkerPoolCompletesEveryJobOnTheLoopThread) {
  constexpr int kJobCount = 10'000;
  WorkerPool pool(loop_, 4, "test");
  int completed_count = 0;
  for (int index = 0; index < kJobCount; ++index) {
    pool.submit([] { return std::this_thread::get_id(); },
                [&, loop_thread = std::this_thread::get_id()](std::thread::id job_thread) {
                  EXPECT_NE(job_thread, loop_thread);
                  EXPECT_EQ(std::this_thread::get_id(), loop_thread);
                  ++completed_count;
                });
  }
  EXPECT_TRUE(run_with_timeout(loop_, [&] { return completed_count == kJobCount; }));
}

}  // namespace
}  // namespace quorate
