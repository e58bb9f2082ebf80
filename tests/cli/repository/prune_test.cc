#include "cli/repository/prune.h"

#include "cli/repository/log_replay.h"
#include "tests/cli/repository/repository_fixture.h"
#include "tests/support/file_damage.h"

namespace quorate {
namespace {

// Backup n is consistent at time 100 n, and followed by one log file. The odd ones are full.
class PruneTest : public RepositoryFixture {
 protected:
  void SetUp() override {
    for (const UnixTime time : {100, 200, 300, 400}) {
      write_backup(time, /*is_full=*/time % 200 != 0);
      add_entry(0, time + 50);
      write_log_file(time + 99);
    }
  }

  // Returns the numbers of removed backups and log files, or the error.
  std::string prune_before(UnixTime time) {
    const Result<PruneResult> result = prune_repository(repository_, time);
    return result ? fmt::format("{} {}", result->backup_count, result->log_file_count)
                  : result.error()->message;
  }
};

TEST_F(PruneTest, KeepsWhatLaterRestoresRead) {
  EXPECT_EQ(prune_before(99), "0 0");
  EXPECT_EQ(prune_before(199), "0 0");
  EXPECT_EQ(describe_restore(100), "backups 1-1, entries 0 0 0");

  EXPECT_EQ(prune_before(260), "0 1");
  EXPECT_THAT(describe_restore(199), testing::HasSubstr("no complete backup from before"));
  EXPECT_EQ(describe_restore(260), "backups 1-2, entries 2 0 0");

  EXPECT_EQ(prune_before(1000), "2 2");
  EXPECT_EQ(prune_before(1000), "0 0");
  EXPECT_EQ(describe_restore({}), "backups 3-4, entries 4 0 0");
}

TEST_F(PruneTest, RemovesNothingIfTheRemainingBackupIsDamaged) {
  ASSERT_TRUE(is_success(flip_bit(get_page_file_path(3), 30)));
  EXPECT_THAT(prune_before(1000), testing::HasSubstr("is damaged"));
  EXPECT_EQ(describe_restore(160), "backups 1-1, entries 1 0 0");
}

TEST_F(PruneTest, VerifiesTheRemainingBackupIfOlderManifestsAreUnreadable) {
  ASSERT_TRUE(is_success(flip_bit(get_page_file_path(3), 30)));
  for (const BackupNumber number : {1, 2}) {
    ASSERT_TRUE(is_success(flip_bit(repository_.get_manifest_path(number), 30)));
  }
  EXPECT_THAT(prune_before(300), testing::HasSubstr("is damaged"));
  EXPECT_TRUE(exists(get_page_file_path(1)));
}

// Reading a directory fails with EISDIR.
TEST_F(PruneTest, FailedReadOfAStateCopyIsNoAbsence) {
  create_directory(repository_.get_end_path(4));
  ArchiveState old_state = repository_.read_state().value();
  old_state.end.complete_time = 399;
  const std::unique_ptr<RepositoryLock> lock = repository_.lock_backups().value();
  ASSERT_TRUE(is_success(write_record(*lock, repository_.get_state_path(), old_state)));
  for (const bool has_state_file : {true, false}) {
    if (!has_state_file) remove(repository_.get_state_path());
    const Result<std::optional<ArchiveState>> state = repository_.find_newest_state();
    ASSERT_FALSE(state);
    EXPECT_EQ(state.error()->code, ErrorCode::kIoError);
  }
}

TEST_F(PruneTest, UnreadableOlderCopiesOfTheStateAreNeedless) {
  const ArchiveState expected_state = repository_.read_state().value();
  for (const std::filesystem::path& path :
       {repository_.get_end_path(1), repository_.get_end_path(4),
        repository_.get_log_file_path(expected_state.end.file_count - 1)}) {
    remove(path);
    create_directory(path);
    const Result<std::optional<ArchiveState>> state = repository_.find_newest_state();
    ASSERT_TRUE(state) << path;
    EXPECT_EQ(state->value_or(ArchiveState()).end, expected_state.end);
  }
}

TEST_F(PruneTest, UnreadableLogFileFailsOnlyTheRestoresThatNeedIt) {
  const ArchiveState state = repository_.read_state().value();
  const std::filesystem::path path = repository_.get_log_file_path(0);
  remove(path);
  create_directory(path);
  EXPECT_EQ(describe_restore(460), "backups 3-4, entries 4 0 0");
  EXPECT_THAT(describe_restore(160), testing::HasSubstr(path.native()));
  EXPECT_TRUE(
      find_last_commit_time(repository_, {.volume = state.volume, .end = {.file_count = 1}}));
}

TEST_F(PruneTest, RefusesDuringABackup) {
  const std::unique_ptr<RepositoryLock> lock = repository_.lock_backups().value();
  EXPECT_THAT(prune_before(1000), testing::HasSubstr("another process is backing up"));
}

}  // namespace
}  // namespace quorate
