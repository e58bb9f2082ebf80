// Restores by time around steps of the writers' clocks (B10).

#include "tests/cli/repository/repository_fixture.h"

namespace quorate {
namespace {

using testing::HasSubstr;

class ClockStepTest : public RepositoryFixture {
 protected:
  ClockStepTest() { write_backup_at(100); }

  void write_backup_at(UnixTime second) {
    write_log_file(second * kSecond);
    write_backup(second * kSecond, /*is_full=*/true);
  }

  // Archives a commit in each second of the archiver's clock, stamped writer_lead seconds later.
  void archive_commits(UnixTime first_second, UnixTime last_second, UnixTime writer_lead = 0) {
    for (UnixTime second = first_second; second <= last_second; ++second) {
      add_entry(0, (second + writer_lead) * kSecond, get_indexes(state_.last_headers));
      write_log_file(second * kSecond);
    }
  }
};

TEST_F(ClockStepTest, DistantStepOfAllClocksMakesATimeAmbiguous) {
  archive_commits(101, 300);
  archive_commits(141, 310);
  EXPECT_THAT(get_restore_error(150 * kSecond), HasSubstr("--occurrence 2"));
  EXPECT_EQ(describe_restore(150 * kSecond, 1), "backups 1-1, entries 50 0 0");
  EXPECT_EQ(describe_restore(150 * kSecond, 2), "backups 1-1, entries 210 0 0");
  EXPECT_EQ(get_restore_error(150 * kSecond, 2), "");
  EXPECT_THAT(get_restore_error(150 * kSecond, 3), HasSubstr("--occurrence is 3"));
  EXPECT_THAT(get_restore_error(141 * kSecond), HasSubstr("is ambiguous"));
  EXPECT_EQ(get_restore_error(305 * kSecond), "");
}

TEST_F(ClockStepTest, BackupAfterAStepDoesNotHideTheFirstOccurrence) {
  archive_commits(101, 160);
  write_backup_at(120);
  archive_commits(121, 170);
  EXPECT_THAT(get_restore_error(150 * kSecond), HasSubstr("is ambiguous"));
  EXPECT_EQ(describe_restore(150 * kSecond, 1), "backups 1-1, entries 50 0 0");
  EXPECT_EQ(describe_restore(150 * kSecond, 2), "backups 1-1, entries 90 0 0");
  std::filesystem::remove_all(repository_.get_backup_path(1));
  EXPECT_THAT(get_restore_error(150 * kSecond), HasSubstr("one occurrence cannot be restored"));
  EXPECT_EQ(describe_restore(150 * kSecond, 1), "backups 2-2, entries 90 0 0");
  EXPECT_EQ(get_restore_error(165 * kSecond), "");
}

TEST_F(ClockStepTest, TimeRepeatsBetweenTwoLaterCommits) {
  archive_commits(101, 160, 45);
  write_log_file(180 * kSecond);
  archive_commits(181, 200);
  EXPECT_THAT(get_restore_error(170 * kSecond), HasSubstr("is ambiguous"));
  EXPECT_EQ(describe_restore(170 * kSecond, 1), "backups 1-1, entries 25 0 0");
  EXPECT_EQ(describe_restore(170 * kSecond, 2), "backups 1-1, entries 60 0 0");
}

TEST_F(ClockStepTest, StepOverATimeIsNoOccurrence) {
  archive_commits(101, 110);
  archive_commits(111, 115, 3600);
  write_log_file(130 * kSecond);
  EXPECT_THAT(get_restore_error(125 * kSecond), HasSubstr("is ambiguous"));
  EXPECT_EQ(describe_restore(125 * kSecond, 1), "backups 1-1, entries 10 0 0");
  EXPECT_EQ(describe_restore(125 * kSecond, 2), "backups 1-1, entries 15 0 0");
  archive_commits(131, 150);
  for (const UnixTime second : {110, 125, 140}) {
    EXPECT_EQ(get_restore_error(second * kSecond), "") << second;
  }
  EXPECT_EQ(describe_restore(125 * kSecond), "backups 1-1, entries 15 0 0");
  EXPECT_EQ(describe_restore(140 * kSecond), "backups 1-1, entries 25 0 0");
}

TEST_F(ClockStepTest, TimeThatNeverOccurredIsReported) {
  archive_commits(101, 110);
  archive_commits(111, 140, 3600);
  EXPECT_THAT(get_restore_error(125 * kSecond), HasSubstr("stepped over --to-time"));
}

TEST_F(ClockStepTest, TimeMayRepeatAfterTheLastCommitOfAClockThatWasAhead) {
  archive_commits(101, 160, 45);
  write_log_file(180 * kSecond);
  EXPECT_THAT(get_restore_error(170 * kSecond), HasSubstr("is ambiguous"));
  EXPECT_EQ(describe_restore(170 * kSecond, 2), "backups 1-1, entries 60 0 0");
}

TEST_F(ClockStepTest, StepOfTheArchiversClockAddsNoLaterCommit) {
  archive_commits(101, 110);
  archive_commits(115, 115, 20);
  write_log_file(140 * kSecond);
  EXPECT_EQ(describe_restore(125 * kSecond), "backups 1-1, entries 10 0 0");
  archive_commits(141, 160);
  EXPECT_EQ(describe_restore(125 * kSecond), "backups 1-1, entries 10 0 0");
}

TEST_F(ClockStepTest, StepBackOfTheArchiversClockIsNoOccurrence) {
  archive_commits(101, 110);
  // The complete time stays at 110 until the archiver's clock has reached it again.
  for (UnixTime second = 111; second <= 170; ++second) {
    add_entry(0, second * kSecond, get_indexes(state_.last_headers));
    write_log_file(std::max(110 * kSecond + second, (second - 30) * kSecond),
                   (second - 30) * kSecond);
  }
  for (UnixTime second = 101; second <= 139; ++second) {
    EXPECT_EQ(get_restore_error(second * kSecond), "") << second;
    EXPECT_EQ(describe_restore(second * kSecond),
              fmt::format("backups 1-1, entries {} 0 0", second - 100));
  }
}

TEST_F(ClockStepTest, TimeOccursBetweenTwoEarlierCommits) {
  archive_commits(101, 147);
  write_log_file(133 * kSecond);
  archive_commits(134, 170);
  EXPECT_THAT(get_restore_error(150 * kSecond), HasSubstr("is ambiguous"));
  EXPECT_EQ(describe_restore(150 * kSecond, 1), "backups 1-1, entries 47 0 0");
  EXPECT_EQ(describe_restore(150 * kSecond, 2), "backups 1-1, entries 64 0 0");
}

TEST_F(ClockStepTest, CommitThatFollowsALaterEntryIsOmittedDespiteItsTime) {
  archive_commits(101, 101);
  write_log_file(150 * kSecond);
  add_entry(1, 0);
  add_entry(0, 110 * kSecond, {{0, 1}});
  write_log_file(160 * kSecond);
  EXPECT_THAT(get_restore_error(120 * kSecond), HasSubstr("is ambiguous"));
  EXPECT_EQ(describe_restore(120 * kSecond), "backups 1-1, entries 1 1 0");
}

TEST_F(ClockStepTest, CommitThatIsChosenAfterAnOutageIsNoStep) {
  archive_commits(101, 110);
  archive_commits(170, 171);
  add_entry(1, 110 * kSecond);
  archive_commits(172, 190);
  write_backup_at(190);
  archive_commits(191, 200);
  for (UnixTime second = 100; second <= 200; ++second) {
    EXPECT_EQ(get_restore_error(second * kSecond), "") << second;
  }
}

TEST_F(ClockStepTest, ConstantLeadOverTheArchiverIsNoStep) {
  archive_commits(101, 120, 30);
  write_log_file(170 * kSecond);
  archive_commits(171, 220, 30);
  // No commit shows that the lead lasted through second 220.
  for (UnixTime second = 130; second < 220; ++second) {
    EXPECT_EQ(get_restore_error(second * kSecond), "") << second;
  }
}

TEST_F(ClockStepTest, LoggedStepBackOfMillisecondsMakesATimeAmbiguous) {
  archive_commits(101, 110);
  for (const Slot slot : {0, 1, 2}) {
    add_clock_step(slot, {110 * kSecond + 1000, 110 * kSecond - 2000});
  }
  archive_commits(111, 130);
  EXPECT_THAT(get_restore_error(110 * kSecond - 1000), HasSubstr("is ambiguous"));
  EXPECT_EQ(describe_restore(110 * kSecond - 1000, 1), "backups 1-1, entries 9 0 0");
  EXPECT_EQ(describe_restore(110 * kSecond - 1000, 2), "backups 1-1, entries 11 1 1");
  EXPECT_THAT(get_restore_error(110 * kSecond - 1000, 3), HasSubstr("--occurrence is 3"));
  EXPECT_EQ(get_restore_error(110 * kSecond - 3000), "");
  EXPECT_EQ(get_restore_error(110 * kSecond + 2000), "");
}

TEST_F(ClockStepTest, ForwardStepThatIsLoggedAfterALaterCommitIsNoStepBack) {
  add_entry(1, 100 * kSecond);
  archive_commits(101, 110);
  add_clock_step(1, {109 * kSecond, 109 * kSecond + 1000});
  archive_commits(111, 130);
  EXPECT_EQ(get_restore_error(110 * kSecond - 1000), "");
}

TEST_F(ClockStepTest, DistantStepsWithoutNearbyCommitsAreFoundWhileTheArchiveGrows) {
  archive_commits(101, 110);
  for (int step_count = 0; step_count < 2; ++step_count) {
    archive_commits(9001, 9100);
    add_clock_step(0, {9101 * kSecond, 200 * kSecond});
    write_log_file(9100 * kSecond);
  }
  for (UnixTime second = 9101; second < 9110; ++second) {
    EXPECT_THAT(get_restore_error(5000 * kSecond), HasSubstr("is ambiguous"));
    EXPECT_EQ(describe_restore(5000 * kSecond, 1), "backups 1-1, entries 10 0 0");
    EXPECT_EQ(describe_restore(5000 * kSecond, 2), "backups 1-1, entries 111 0 0");
    EXPECT_EQ(describe_restore(5000 * kSecond, 3), "backups 1-1, entries 212 0 0");
    archive_commits(second, second);
  }
}

TEST_F(ClockStepTest, LoggedStepBeforeTheBackupCountsOnlyIfTheClockShowedTheTime) {
  add_clock_step(0, {101 * kSecond, 5000 * kSecond});
  add_clock_step(0, {5010 * kSecond, 111 * kSecond});
  write_backup_at(120);
  write_log_file(6000 * kSecond);
  EXPECT_EQ(get_restore_error(4000 * kSecond), "");
  EXPECT_THAT(get_restore_error(5005 * kSecond), HasSubstr("is ambiguous"));
}

TEST_F(ClockStepTest, StepBetweenLaterTimesDoesNotHideAnOccurrenceBeforeTheBackup) {
  add_clock_step(0, {101 * kSecond, 5000 * kSecond});
  add_clock_step(0, {5010 * kSecond, 5020 * kSecond});
  add_clock_step(0, {5030 * kSecond, 111 * kSecond});
  write_backup_at(120);
  write_log_file(6000 * kSecond);
  EXPECT_THAT(get_restore_error(5005 * kSecond), HasSubstr("is ambiguous"));
}

TEST_F(ClockStepTest, WriterThatStopsBeforeItFollowsAForwardStepIsReported) {
  constexpr UnixTime kStepTime = 110 * kSecond;
  archive_commits(101, 109);
  add_clock_step(0, {kStepTime, kStepTime + 90'000});
  add_entry(1, kStepTime + 5000);
  open_next_epoch(1);
  archive_commits(111, 130);
  EXPECT_THAT(get_restore_error(kStepTime + 91'000), HasSubstr("had not yet followed"));
  for (const UnixTime offset : {-1000, 96'000}) {
    EXPECT_EQ(get_restore_error(kStepTime + offset), "") << offset;
  }
}

TEST_F(ClockStepTest, TimeBeforeAllWritersFollowedAForwardStepIsReported) {
  constexpr UnixTime kStepTime = 110 * kSecond;
  add_entry(1, 100 * kSecond);
  archive_commits(101, 110);
  add_clock_step(0, {kStepTime, kStepTime + 5000});
  add_entry(1, kStepTime + 47'000);
  add_clock_step(1, {kStepTime + 90'000, kStepTime + 95'000});
  archive_commits(111, 130);
  EXPECT_THAT(get_restore_error(kStepTime + 50'000), HasSubstr("had not yet followed"));
  EXPECT_EQ(get_restore_error(kStepTime + 50'000, 1), "");
  for (const UnixTime offset : {-1000, 60'000, 96'000}) {
    EXPECT_EQ(get_restore_error(kStepTime + offset), "") << offset;
  }
}

}  // namespace
}  // namespace quorate
