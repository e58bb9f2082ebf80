#include "protocol/log_history.h"
#include "storage/pages/page_history.h"
#include "tests/cli/repository/repository_fixture.h"
#include "tests/support/file_damage.h"

namespace quorate {
namespace {

using testing::HasSubstr;
using RestoreSourceTest = RepositoryFixture;

TEST_F(RestoreSourceTest, IncludesExactlyTheCommitsUpToTheTime) {
  write_backup(10, /*is_full=*/true);
  add_entry(0, 20);
  add_entry(0, 22);
  add_entry(1, 21);
  write_log_file(30);
  EXPECT_THAT(describe_restore(9), HasSubstr("no complete backup from before"));
  EXPECT_EQ(describe_restore(19), "backups 1-1, entries 0 0 0");
  EXPECT_EQ(describe_restore(20), "backups 1-1, entries 1 0 0");
  EXPECT_EQ(describe_restore(21), "backups 1-1, entries 1 1 0");
  EXPECT_EQ(describe_restore(30), "backups 1-1, entries 2 1 0");
  EXPECT_THAT(describe_restore(31), HasSubstr("may lack commits"));
}

TEST_F(RestoreSourceTest, OmitsWhatDependsOnACommitWithALaterTime) {
  write_backup(10, /*is_full=*/true);
  add_entry(2, 25);
  add_entry(1, 21, {{0, 0, 1}});
  add_entry(0, 15);
  add_entry(0, 22, {{1, 1, 1}});
  write_log_file(30);
  EXPECT_EQ(describe_restore(24), "backups 1-1, entries 1 0 0");
  EXPECT_EQ(describe_restore(25), "backups 1-1, entries 2 1 1");
  EXPECT_THAT(get_restore_error(24), HasSubstr("is ambiguous"));
  EXPECT_EQ(describe_restore(24, 2), "backups 1-1, entries 2 1 1");
  EXPECT_EQ(get_restore_error(25), "");
}

TEST_F(RestoreSourceTest, OmitsAnEntryUntilItsDependencyIsArchived) {
  write_backup(10, /*is_full=*/true);
  add_entry(0, 32, {{0, 1}});
  write_log_file(30);
  EXPECT_EQ(describe_restore({}), "backups 1-1, entries 0 0 0");
  add_entry(1, 31);
  write_log_file(40);
  EXPECT_EQ(describe_restore({}), "backups 1-1, entries 1 1 0");
}

TEST_F(RestoreSourceTest, ReportsACommitWhoseDependencyIsNotArchived) {
  write_backup(10, /*is_full=*/true);
  add_entry(0, 20, {{0, 1}});
  write_log_file(30);
  EXPECT_EQ(get_restore_error(19), "");
  EXPECT_THAT(get_restore_error(20), HasSubstr("omits some commits"));
}

TEST_F(RestoreSourceTest, AClockFarAheadDoesNotHideLaterCommits) {
  write_backup(0, /*is_full=*/true);
  add_entry(0, 9000 * kSecond);
  write_log_file(1 * kSecond);
  add_entry(0, 50 * kSecond);
  write_log_file(60 * kSecond);
  EXPECT_EQ(describe_restore(55 * kSecond), "backups 1-1, entries 2 0 0");
}

TEST_F(RestoreSourceTest, RefusesEntriesOfTwoHistories) {
  remove_epoch_ids();
  write_backup(10, /*is_full=*/true);
  add_entry(0, 20, {}, {{.page = PageId{1}, .base_version = 7}});
  add_entry(0, 21, {}, {{.page = PageId{1}, .base_version = 8}});
  add_entry(0, 22, {}, {{.page = PageId{1}, .base_version = 8}});
  write_log_file(30);
  EXPECT_EQ(describe_restore(21), "backups 1-1, entries 2 0 0");
  EXPECT_THAT(describe_restore({}), HasSubstr("mixes two histories"));
}

TEST_F(RestoreSourceTest, RefusesAnIncrementalBackupOfAnotherHistory) {
  remove_epoch_ids();
  add_entry(0, 5);
  write_log_file(10);
  const CopiedPage page{PageId{1}, encode(PageRevision{.version = 3, .origin = {0, 1}})};
  write_backup(10, /*is_full=*/true, /*required=*/{}, {page});
  add_entry(0, 20, {}, {{.page = page.page, .base_version = 2}});
  write_log_file(30);
  write_backup(30, /*is_full=*/false);
  EXPECT_EQ(get_restore_error(15), "");
  EXPECT_THAT(get_restore_error(30), HasSubstr("mixes two histories"));
}

TEST_F(RestoreSourceTest, BackupThatStartsBeforeADependencyHasOneHistory) {
  remove_epoch_ids();
  add_entry(0, 6, {{0, 1}}, {{.page = PageId{1}, .base_version = 8}});
  write_log_file(10);
  write_backup(10, /*is_full=*/true);
  add_entry(1, 5, {}, {{.page = PageId{1}, .base_version = 7}});
  add_entry(1, 20, {{1, 1}}, {{.page = PageId{1}, .base_version = 9}});
  write_log_file(30);
  EXPECT_EQ(describe_restore({}), "backups 1-1, entries 1 2 0");
}

TEST_F(RestoreSourceTest, RefusesAPointBeforeAVersionInThePages) {
  write_backup(10, /*is_full=*/true, /*required=*/{{1}});
  add_entry(0, 20);
  write_log_file(30);
  EXPECT_THAT(describe_restore(15), HasSubstr("ends before commits"));
}

TEST_F(RestoreSourceTest, DetectsEveryDamagedTruncatedAndMissingFile) {
  write_backup(10, /*is_full=*/true);
  write_backup(20, /*is_full=*/false);
  for (const UnixTime time : {30, 40}) {
    add_entry(0, time);
    write_log_file(time);
  }
  for (const std::filesystem::path& path :
       {repository_.get_state_path(), repository_.get_log_file_path(0),
        repository_.get_log_file_path(1), repository_.get_manifest_path(1), get_page_file_path(1),
        get_page_file_path(2)}) {
    const std::string contents = read_whole_file(path).value();
    for (const std::size_t offset : {std::size_t{0}, contents.size() / 2, contents.size() - 1}) {
      ASSERT_TRUE(is_success(flip_bit(path, offset)));
      EXPECT_THAT(describe_restore({}), HasSubstr(path.native() + " is damaged"));
      std::filesystem::resize_file(path, offset);
      EXPECT_THAT(describe_restore({}), HasSubstr(path.native() + " is damaged"));
      std::filesystem::remove(path);
      EXPECT_THAT(describe_restore({}), HasSubstr(path.native()));
      ASSERT_TRUE(is_success(replace_file(path, contents)));
    }
  }
  std::filesystem::remove(repository_.get_state_path());
  EXPECT_EQ(describe_restore(40), "backups 1-2, entries 2 0 0");
}

TEST_F(RestoreSourceTest, DetectsIntactFilesUnderTheWrongName) {
  write_backup(10, /*is_full=*/true);
  write_backup(20, /*is_full=*/true);
  std::filesystem::rename(get_page_file_path(1), get_page_file_path(2));
  EXPECT_THAT(describe_restore({}), HasSubstr("belongs to another backup"));
  ++state_.last_headers[0].position.index;
  add_entry(0, 30);
  write_log_file(30);
  EXPECT_THAT(describe_restore({}), HasSubstr("log 0 has entry 2, expected 1"));
  write_log_file(40);
  std::filesystem::rename(repository_.get_log_file_path(1), repository_.get_log_file_path(0));
  EXPECT_THAT(describe_restore({}), HasSubstr("belongs to another archive, or was renamed"));
}

// The epochs have no ids, and log 0 is beyond its first one.
class RestartedLegacyClusterTest : public RepositoryFixture {
 protected:
  RestartedLegacyClusterTest() {
    remove_epoch_ids();
    state_.last_headers[0].position = {.epoch = 3, .index = 5};
    write_backup(10 * kSecond, /*is_full=*/true);
    add_entry(0, 8 * kSecond);
    add_entry(0, 10 * kSecond);
    add_entry(0, 10 * kSecond + 1000);
    write_log_file(11 * kSecond);
  }
};

TEST_F(RestartedLegacyClusterTest, CommitAfterAPauseNeedsTheOption) {
  add_entry(0, 15 * kSecond);
  write_log_file(20 * kSecond);
  EXPECT_EQ(describe_restore(14 * kSecond), "backups 1-1, entries 8 0 0");
  EXPECT_THAT(describe_restore({}), HasSubstr("--accept-unverified-history"));
  ProgressPrinter progress;
  EXPECT_TRUE(is_success(
      select_restore_source(repository_, {.accepts_unverified_history = true}, progress)));
}

TEST_F(RestartedLegacyClusterTest, IncrementalBackupWithoutItsLogsNeedsTheOption) {
  write_backup(11 * kSecond, /*is_full=*/false);
  EXPECT_EQ(describe_restore({}), "backups 1-2, entries 8 0 0");
  std::filesystem::remove(repository_.get_log_file_path(0));
  EXPECT_THAT(describe_restore({}), HasSubstr("--accept-unverified-history"));
}

TEST_F(RestoreSourceTest, PauseInAFirstEpochWithoutIdNeedsTheOption) {
  remove_epoch_ids();
  write_backup(10 * kSecond, /*is_full=*/true);
  add_entry(0, 15 * kSecond);
  write_log_file(20 * kSecond);
  EXPECT_EQ(describe_restore(14 * kSecond), "backups 1-1, entries 0 0 0");
  EXPECT_THAT(describe_restore({}), HasSubstr("--accept-unverified-history"));
}

TEST_F(RestoreSourceTest, RestartDuringAFullBackupWithoutEpochIdsNeedsTheOption) {
  remove_epoch_ids();
  accepts_unverified_history_ = true;
  write_backup(10 * kSecond, /*is_full=*/true, /*required=*/{{2}});
  open_next_epoch(0);
  add_entry(0, 8 * kSecond);
  write_log_file(11 * kSecond);
  EXPECT_EQ(describe_restore({}), "backups 1-1, entries 2 0 0");
  accepts_unverified_history_ = false;
  EXPECT_THAT(describe_restore({}), HasSubstr("while a writer restarted"));
}

TEST_F(RestoreSourceTest, RefusesFilesOfACopyThatFollowedAnotherHistory) {
  state_.last_headers[0].low_water_mark = make_first_sequence(7);
  add_entry(0, 5);
  write_log_file(10);
  write_backup(10, /*is_full=*/true);
  state_.last_headers[0].low_water_mark = make_first_sequence(8);
  add_entry(0, 20);
  write_log_file(30);
  EXPECT_THAT(describe_restore({}), HasSubstr("continues another history of log 0"));
  write_backup(30, /*is_full=*/false);
  EXPECT_THAT(describe_restore({}), HasSubstr("is based on another one"));
}

}  // namespace
}  // namespace quorate
