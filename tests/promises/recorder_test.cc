#include "tests/promises/recorder.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/promises/checker.h"
#include "tests/support/postgres_server.h"

namespace quorate::promises {
namespace {

// Records two seconds on PostgreSQL, which keeps every promise, with sql executed midway.
History record_on_postgres(const std::string& sql) {
  const PostgresServer server;
  const auto recorder = Recorder::start_recording({server.get_connection_string()}, 12, 1).value();
  std::this_thread::sleep_for(std::chrono::seconds(1));
  EXPECT_EQ(server.connect().execute(sql).error_message, "");
  std::this_thread::sleep_for(std::chrono::seconds(1));
  return recorder->finish_recording().value();
}

TEST(RecorderTest, PostgresPassesDespiteLostConnections) {
  const History history = record_on_postgres(
      R"(SELECT pg_terminate_backend(pid) FROM pg_stat_activity
         WHERE backend_type = 'client backend' AND pid <> pg_backend_pid())");
  EXPECT_EQ(describe_violations(history, check_history(history)), "");
  EXPECT_THAT(summarize_history(history), testing::HasSubstr("SQLSTATE 08006"));
}

TEST(RecorderTest, DeletedRowsAreReportedAsLostCommits) {
  const History history = record_on_postgres("LOCK promise_lists; DELETE FROM promise_lists");
  EXPECT_THAT(check_history(history),
              testing::Contains(testing::Field(&Violation::promise, Promise::kDurability)));
}

}  // namespace
}  // namespace quorate::promises
