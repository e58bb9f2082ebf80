#include "platform/wake_policy.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

using std::chrono_literals::operator""us;

constexpr MonotonicTime kStart;

WakePolicy create_policy(Duration max_delay, Duration job_duration) {
  WakePolicy policy(max_delay);
  for (int count = 0; count < 100; ++count) {
    policy.record_duration(job_duration);
  }
  policy.record_start(kStart);
  return policy;
}

TEST(WakePolicyTest, ShortJobsShareAThreadUpToTheDelay) {
  const WakePolicy policy = create_policy(300us, 50us);
  EXPECT_TRUE(policy.needs_thread(/*queued_count=*/1, /*awake_count=*/0, kStart));
  EXPECT_FALSE(policy.needs_thread(5, 1, kStart));
  EXPECT_TRUE(policy.needs_thread(6, 1, kStart));
  EXPECT_FALSE(policy.needs_thread(6, 2, kStart));
}

TEST(WakePolicyTest, JobDoesNotQueueBehindAnOverdueOne) {
  EXPECT_TRUE(create_policy(300us, 50us).needs_thread(1, 1, kStart + 300us));
}

TEST(WakePolicyTest, JobsThatWaitForTheDiskRunConcurrently) {
  EXPECT_TRUE(create_policy(300us, 1000us).needs_thread(1, 3, kStart));
}

TEST(WakePolicyTest, WithoutADelayEveryJobGetsAThread) {
  EXPECT_TRUE(create_policy(0us, 1us).needs_thread(1, 7, kStart));
}

}  // namespace
}  // namespace quorate
