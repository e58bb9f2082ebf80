#include <fmt/format.h>
#include <gmock/gmock.h>

#include "sql/context/notification_log.h"
#include "tests/sql/session/session_fixture.h"
#include "tests/support/engine/test_volume.h"

namespace quorate {
namespace {

using std::chrono_literals::operator""ms;

class NotificationTest : public SessionFixture {
 protected:
  NotificationTest() {
    session_.run_statements("CREATE TABLE totals (n int); INSERT INTO totals VALUES (0)");
    listener_.run_statements("LISTEN jobs");
  }

  // Returns "channel:payload" for each notification.
  static Transcript take_notifications(TestSession& session) {
    Transcript texts;
    for (const auto& received : session.get_session().take_notifications()) {
      texts.push_back(received->notification.channel + ":" + received->notification.payload);
    }
    return texts;
  }

  Transcript receive_notifications() {
    writer_.get_volume().get_cluster().get_scheduler().run_for(300ms);
    loop_.advance(20ms);
    return take_notifications(listener_);
  }

  TestSession listener_{peer_database_};
};

TEST_F(NotificationTest, DeliversTheDistinctNotificationsOfACommitInOrder) {
  session_.run_statements(
      "BEGIN; NOTIFY jobs, 'b'; NOTIFY other; SAVEPOINT s; NOTIFY jobs, 'a'; NOTIFY jobs, 'x';"
      "ROLLBACK TO s; SELECT pg_notify('jobs', p) FROM unnest(ARRAY[NULL, 'a', 'b']) p");
  EXPECT_THAT(receive_notifications(), has_responses());
  session_.run_statements("COMMIT");
  session_.run_statements("BEGIN; NOTIFY jobs, 'undone'; ROLLBACK");
  session_.execute_query("SELECT pg_notify('jobs', 'failed'), 1 / n FROM totals");
  session_.run_statements(
      "DO $$ BEGIN NOTIFY jobs, 'caught'; RAISE 'x'; EXCEPTION WHEN OTHERS THEN NOTIFY jobs, 'b'; "
      "END $$");
  EXPECT_THAT(receive_notifications(), has_responses("jobs:b", "jobs:", "jobs:a", "jobs:b"));
}

TEST_F(NotificationTest, ListenTakesEffectAtItsCommit) {
  session_.run_statements("NOTIFY other, 'early'");
  listener_.run_statements("BEGIN; LISTEN undone; UNLISTEN jobs; ROLLBACK");
  listener_.run_statements("BEGIN; LISTEN other; SAVEPOINT s; UNLISTEN *; ROLLBACK TO s");
  session_.run_statements("NOTIFY undone; NOTIFY jobs");
  EXPECT_THAT(receive_notifications(), has_responses());
  listener_.run_statements("NOTIFY other, 'own'; COMMIT");
  EXPECT_THAT(take_notifications(listener_), testing::UnorderedElementsAre("jobs:", "other:own"));
  listener_.run_statements("UNLISTEN jobs");
  session_.run_statements("NOTIFY jobs; NOTIFY other");
  EXPECT_THAT(receive_notifications(), has_responses("other:"));
  listener_.run_statements("DISCARD ALL");
  session_.run_statements("NOTIFY other");
  EXPECT_THAT(receive_notifications(), has_responses());
}

TEST_F(NotificationTest, OnlyTheLastExecutionNotifies) {
  const std::string update =
      "WITH t AS (UPDATE totals SET n = n + 1 RETURNING n) SELECT pg_notify('jobs', n::text) FROM "
      "t";
  run_before_commit([&] { peer_.run_statements("UPDATE totals SET n = n + 10"); });
  session_.run_statements(update);
  EXPECT_THAT(receive_notifications(), has_responses("jobs:11"));
  session_.run_statements("SET quorate.on_conflict = replay");
  session_.run_statements("BEGIN; LISTEN jobs; NOTIFY jobs, 'first';" + update);
  peer_.run_statements("UPDATE totals SET n = n + 10");
  session_.run_statements("COMMIT");
  EXPECT_THAT(receive_notifications(), has_responses("jobs:first", "jobs:22"));
  EXPECT_THAT(take_notifications(session_), has_responses("jobs:first", "jobs:22"));
}

TEST_F(NotificationTest, ConcurrentSendersDoNotConflict) {
  TestSession migration(database_);
  TestSession reader(database_);
  migration.run_statements("BEGIN; CREATE TABLE items (); NOTIFY jobs, 'migration'");
  reader.run_statements("BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE totals; NOTIFY jobs, 'reader'");
  session_.run_statements("NOTIFY jobs, 'single'");
  reader.run_statements("COMMIT");
  migration.run_statements("COMMIT");
  EXPECT_THAT(receive_notifications(),
              has_responses("jobs:single", "jobs:reader", "jobs:migration"));
}

TEST_F(NotificationTest, ChecksTheSizesOfItsArguments) {
  for (const char* arguments :
       {"'', 'a'", "NULL, 'a'", "repeat('c', 64), ''", "'c', repeat('p', 8000)"}) {
    EXPECT_EQ(session_.execute_query(fmt::format("SELECT pg_notify({})", arguments)).back(),
              "ERROR 22023");
  }
  EXPECT_EQ(session_
                .execute_query("SELECT count(pg_notify('jobs', n || repeat('p', 7990))) "
                               "FROM generate_series(1, 9000) n")
                .back(),
            "ERROR 54000");
  // One of these batches fills its last chunk.
  Transcript expected;
  for (std::size_t size = 2630; size < 2660; ++size) {
    session_.run_statements(fmt::format("SELECT pg_notify('jobs', repeat('p', {}))", size));
    expected.push_back("jobs:" + std::string(size, 'p'));
  }
  EXPECT_EQ(receive_notifications(), expected);
}

TEST_F(NotificationTest, ExpiredBatchesAreErasedAndTheirLaneContinues) {
  session_.run_statements("NOTIFY jobs, 'old'");
  EXPECT_THAT(receive_notifications(), has_responses("jobs:old"));
  const auto count_lanes = [&] {
    return read_lane_ends(**writer_.create_runner()->begin({}))->size();
  };
  loop_.advance(kNotificationRetention - 100ms);
  EXPECT_EQ(count_lanes(), 1);
  loop_.advance(200ms);
  EXPECT_EQ(count_lanes(), 0);
  session_.run_statements("NOTIFY jobs, 'new'");
  EXPECT_THAT(receive_notifications(), has_responses("jobs:new"));
}

}  // namespace
}  // namespace quorate
