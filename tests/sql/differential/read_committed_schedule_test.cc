// Random schedules of three sessions on lagging writers. The transactions without 40001, including
// those that roll back, must have results that PostgreSQL can give at READ COMMITTED.
// --gtest_random_seed is added to each seed, and so selects other schedules.

#include "tests/sql/session/lagging_session_fixture.h"
#include "tests/support/schedule_checker.h"

namespace quorate {
namespace {

class ReadCommittedScheduleTest : public LaggingSessionFixture,
                                  public testing::WithParamInterface<int> {
 protected:
  void open_session(std::size_t client_index) {
    sessions_.at(client_index)
        .emplace(random_() % 2 == 0 ? database_ : peer_database_,
                 std::vector<SettingValue>{{"default_transaction_isolation", "read committed"},
                                           {"client_min_messages", "error"}});
  }

  void run_schedule(Schedule& schedule) {
    for (std::size_t index = 0; index < kScheduleClientCount; ++index) {
      open_session(index);
    }
    while (!schedule.is_finished()) {
      const std::size_t index = random_() % kScheduleClientCount;
      if (!schedule.has_next_step(index)) continue;
      const ScheduleStep& step = schedule.begin_step(index);
      std::optional<TestSession>& session = sessions_.at(index);
      const bool disconnects = step.disconnects;
      // A write suspends its fiber until the freeze of another session's retry expires.
      const auto execute_step = [&] { return session->execute_query(step.sql); };
      const Transcript result =
          disconnects ? Transcript{"ROLLBACK"} : loop_.run_on_fiber(execute_step);
      if (!schedule.end_step(index, result) || disconnects) {
        session.reset();
        // The locks of a closed session are released in the background.
        loop_.run_until_idle();
      }
    }
  }

  std::mt19937 random_{static_cast<std::uint32_t>(GTEST_FLAG_GET(random_seed) + GetParam())};
  std::array<std::optional<TestSession>, kScheduleClientCount> sessions_;
};

TEST_P(ReadCommittedScheduleTest, GivesOnlyResultsThatPostgresAllows) {
  constexpr int kScheduleCount = 1000;
  ScheduleChecker checker;
  session_.run_statements(Schedule::get_setup_sql());
  int overlap_count = 0;
  for (int count = 0; count < kScheduleCount; ++count) {
    Schedule schedule(random_);
    run_schedule(schedule);
    overlap_count += schedule.has_overlap() ? 1 : 0;
    const Transcript final_rows = strong_reader_.execute_query(Schedule::kFinalRead);
    EXPECT_TRUE(checker.is_allowed(schedule, final_rows))
        << schedule.format_steps() << testing::PrintToString(final_rows);
    strong_reader_.run_statements(schedule.get_reset_sql());
  }
  EXPECT_GT(overlap_count, kScheduleCount / 2);
}

// Seed 58 needs the pause of ScheduleChecker. Each other but 0 has shown a bug.
INSTANTIATE_TEST_SUITE_P(Seeds, ReadCommittedScheduleTest,
                         testing::Values(0, 17, 18, 24, 33, 39, 42, 50, 57, 58, 62, 68),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace quorate
