// Which times a repository covers after a gap, an interrupted archiver or the loss of files.

#include <fcntl.h>

#include <thread>

#include "cli/repository/prune.h"
#include "cli/repository/repository_status.h"
#include "tests/cli/repository/repository_fixture.h"

namespace quorate {
namespace {

using testing::HasSubstr;

class ArchiveCoverageTest : public RepositoryFixture {
 protected:
  // Advances log 1 and the complete time in the state file only.
  void skip_entries(UnixTime time) {
    state_.last_headers[1].position.index += 5;
    state_.end.complete_time = time;
    ASSERT_TRUE(
        is_success(replace_file(repository_.get_state_path(), encode_repository_file(state_))));
  }
};

TEST_F(ArchiveCoverageTest, DetectsAGapThatHasReplacedAnEarlierOne) {
  state_.gaps = {{0, 5}};
  write_backup(10, /*is_full=*/true);
  state_.gaps = {{0, 3}};
  skip_entries(30);
  EXPECT_THAT(describe_restore(20), HasSubstr("has a gap"));
  EXPECT_THAT(get_repository_report(repository_, 30).detail, HasSubstr("has a gap"));
}

TEST_F(ArchiveCoverageTest, DetectsSkippedEntriesWithoutARecordedGap) {
  write_backup(10, /*is_full=*/true);
  add_entry(0, 12);
  write_log_file(15);
  skip_entries(30);
  EXPECT_THAT(describe_restore(20), HasSubstr("has a gap"));
  EXPECT_EQ(describe_restore(15), "backups 1-1, entries 1 0 0");
  add_entry(0, 35);
  write_log_file(40);
  EXPECT_THAT(describe_restore(20), HasSubstr("a gap that was not recorded"));
}

TEST_F(ArchiveCoverageTest, RestoresABackupWithoutAStateOrALogFile) {
  state_.end.complete_time = 8;
  write_backup(10, /*is_full=*/true);
  std::filesystem::remove(repository_.get_state_path());
  EXPECT_THAT(describe_restore({}), HasSubstr("--to-time " + format_unix_time(8)));
  EXPECT_EQ(describe_restore(8), "backups 1-1, entries 0 0 0");
}

TEST_F(ArchiveCoverageTest, RestoresABackupWhoseConsistentTimeFollowsAGap) {
  write_backup(22, /*is_full=*/true, /*required=*/{{1}});
  add_entry(0, 12);
  add_entry(0, 22);
  write_log_file(20);
  state_.gaps = {state_.end};
  skip_entries(30);
  EXPECT_EQ(describe_restore(20), "backups 1-1, entries 1 0 0");
}

TEST_F(ArchiveCoverageTest, PruneKeepsTheOnlyBackupThatRestores) {
  write_backup(10, /*is_full=*/true);
  write_backup(22, /*is_full=*/true, /*required=*/{{1}});
  add_entry(0, 22);
  write_log_file(20);
  state_.gaps = {state_.end};
  skip_entries(30);
  EXPECT_FALSE(prune_repository(repository_, 30));
  EXPECT_EQ(describe_restore(15), "backups 1-1, entries 0 0 0");
}

TEST_F(ArchiveCoverageTest, PruneRemovesABackupWithoutWritingAFile) {
  for (const UnixTime time : {10, 20}) {
    write_backup(time, /*is_full=*/true);
    write_log_file(time + 5);
  }
  // Makes a write of the manifest fail, as a full disk does.
  std::filesystem::create_directory(repository_.get_manifest_path(1).native() + ".tmp");
  EXPECT_TRUE(is_success(prune_repository(repository_, 30)));
  EXPECT_FALSE(is_existing_path(repository_.get_backup_path(1)));
}

TEST_F(ArchiveCoverageTest, OmitsTheFilesOfAnUnfinishedCatchUp) {
  write_backup(10, /*is_full=*/true);
  add_entry(0, 12);
  write_log_file(20);
  add_entry(1, 40);
  write_log_file(20);
  EXPECT_EQ(describe_restore({}), "backups 1-1, entries 1 0 0");
}

TEST_F(ArchiveCoverageTest, StatusListsNoTimesForABackupWithAMissingFile) {
  write_backup(10, /*is_full=*/true);
  write_log_file(20);
  ASSERT_THAT(format_backup_table(repository_).value(), HasSubstr(" .. "));
  for (const auto& path : {repository_.get_log_file_path(0), get_page_file_path(1)}) {
    std::filesystem::remove(path);
    EXPECT_THAT(format_backup_table(repository_).value(), HasSubstr(path.native()));
  }
}

class ArchiverClockTest : public RepositoryFixture {
 protected:
  // Archives a commit in each of the seconds 101 to 160.
  void archive_commits(UnixTime archiver_offset) {
    write_backup(100 * kSecond + archiver_offset, /*is_full=*/true);
    for (UnixTime time = 101 * kSecond; time <= 160 * kSecond; time += kSecond) {
      add_entry(0, time);
      write_log_file(time + archiver_offset);
    }
  }
};

TEST_F(ArchiverClockTest, ClockBehindAddsNoLaterCommit) {
  archive_commits(-15 * kSecond);
  EXPECT_EQ(describe_restore(130 * kSecond), "backups 1-1, entries 30 0 0");
}

TEST_F(ArchiverClockTest, SlowCommitIsNoClockLead) {
  write_backup(100 * kSecond, /*is_full=*/true);
  write_log_file(104 * kSecond);
  add_entry(0, 101 * kSecond);
  write_log_file(105 * kSecond);
  EXPECT_EQ(describe_restore(105 * kSecond), "backups 1-1, entries 1 0 0");
}

TEST_F(ArchiverClockTest, ClockAheadOmitsNoCommit) {
  archive_commits(15 * kSecond);
  EXPECT_EQ(describe_restore(130 * kSecond), "backups 1-1, entries 30 0 0");
  EXPECT_EQ(describe_restore(160 * kSecond), "backups 1-1, entries 60 0 0");
  EXPECT_THAT(describe_restore(161 * kSecond), HasSubstr("may lack commits"));
}

TEST_F(ArchiveCoverageTest, InaccessibleManifestDoesNotMakeABackupUnfinished) {
  write_backup(10, /*is_full=*/true);
  const std::filesystem::path path = repository_.get_manifest_path(1);
  std::filesystem::remove(path);
  std::filesystem::create_symlink(path, path);
  EXPECT_FALSE(repository_.list_complete_backups());
}

TEST_F(ArchiveCoverageTest, LockOfAMovedRepositoryAllowsNoWrite) {
  const Repository repository(directory_.get_path() / "repository");
  const std::unique_ptr<RepositoryLock> lock = repository.try_lock_archive().value();
  ASSERT_TRUE(is_success(write_record(*lock, repository.get_state_path(), state_)));
  std::filesystem::rename(repository.get_path(), directory_.get_path() / "moved");
  EXPECT_FALSE(write_record(*lock, repository.get_state_path(), state_));
  EXPECT_FALSE(is_existing_path(repository.get_path()));
  ASSERT_TRUE(repository.try_lock_archive().value());
  EXPECT_FALSE(write_record(*lock, repository.get_state_path(), state_));
}

TEST_F(ArchiveCoverageTest, ReplacementDuringAWriteLeavesTheOtherDirectoryUnchanged) {
  const Repository repository(directory_.get_path() / "repository/");
  const std::filesystem::path other_path = directory_.get_path() / "other";
  std::filesystem::create_directory(other_path);
  const std::unique_ptr<RepositoryLock> lock = repository.try_lock_archive().value();
  const auto exchange_directories = [&] {
    EXPECT_EQ(renameat2(AT_FDCWD, repository.get_path().c_str(), AT_FDCWD, other_path.c_str(),
                        RENAME_EXCHANGE),
              0);
  };
  std::jthread exchanger([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      exchange_directories();
      exchange_directories();
    }
  });
  for (int write_count = 0; write_count < 200; ++write_count) {
    std::ignore = write_record(*lock, repository.get_log_file_path(0), state_);
  }
  exchanger = {};
  EXPECT_TRUE(std::filesystem::is_empty(other_path));
  ASSERT_TRUE(is_success(write_record(*lock, repository.get_state_path(), state_)));
  EXPECT_TRUE(is_existing_path(repository.get_state_path()));
}

}  // namespace
}  // namespace quorate
