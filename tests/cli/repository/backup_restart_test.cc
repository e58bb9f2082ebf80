// A backup that starts over, in a storage that can execute a removal arbitrarily late (B12).

#include "tests/cli/repository/repository_fixture.h"

namespace quorate {
namespace {

using Path = std::filesystem::path;

class DelayedRemovalLock final : public RepositoryLock {
 public:
  explicit DelayedRemovalLock(const Repository& repository)
      : lock_(repository.lock_backups(/*may_create=*/true).value()) {}

  Result<void> write_file(const Path& path, std::string_view contents) override {
    return lock_->write_file(path, contents);
  }

  Result<void> remove_file(const Path& path) override {
    removed_paths_.push_back(path);
    return {};
  }

  Result<void> remove_directory(const Path& path, const std::string& /*first_name*/) override {
    return remove_file(path);
  }

  void execute_removals() {
    for (const Path& path : removed_paths_) {
      remove_all(path);
    }
  }

 private:
  std::unique_ptr<RepositoryLock> lock_;
  std::vector<Path> removed_paths_;
};

using BackupRestartTest = RepositoryFixture;

TEST_F(BackupRestartTest, DelayedRemovalsHitOnlyUnusedFiles) {
  DelayedRemovalLock lock(repository_);
  const Path used_path = get_page_file_path(1);
  const Path unused_path = repository_.get_page_file_path(1, PageId{7});
  ASSERT_TRUE(is_success(repository_.start_backup(lock, 1, {.backup_id = 1, .archive = state_})));
  for (const Path& path : {used_path, unused_path}) {
    ASSERT_TRUE(is_success(write_record(lock, path, PageFile{.backup_id = 1})));
  }

  const BackupStart start{.backup_id = 2, .archive = state_};
  ASSERT_TRUE(is_success(repository_.start_backup(lock, 1, start)));
  EXPECT_EQ(file_size(unused_path), 0);
  ASSERT_TRUE(is_success(write_record(lock, used_path, PageFile{.backup_id = 2})));
  ASSERT_TRUE(is_success(
      repository_.finish_backup(lock, 1, {.start = start, .files = {{{}, file_size(used_path)}}})));
  lock.execute_removals();

  EXPECT_TRUE(is_success(repository_.read_page_file(1, start, PageId::kNone)));
  EXPECT_FALSE(exists(unused_path));
}

TEST_F(BackupRestartTest, BackupWhoseManifestMayBeInFlightIsCompleted) {
  DelayedRemovalLock lock(repository_);
  const BackupStart start{.backup_id = 1, .archive = state_};
  ASSERT_TRUE(is_success(repository_.start_backup(lock, 1, start)));
  ASSERT_TRUE(is_success(repository_.finish_backup(lock, 1, {.start = start})));
  ASSERT_TRUE(remove(repository_.get_manifest_path(1)));

  EXPECT_EQ(repository_.choose_backup_number(lock).value(), 2);
  EXPECT_THAT(repository_.list_complete_backups().value(), testing::ElementsAre(1));
  EXPECT_FALSE(repository_.start_backup(lock, 1, {.backup_id = 2, .archive = state_}));
}

TEST_F(BackupRestartTest, DelayedPendingManifestOfAReplacedBackupIsIgnored) {
  DelayedRemovalLock lock(repository_);
  ASSERT_TRUE(is_success(repository_.start_backup(lock, 1, {.backup_id = 2, .archive = state_})));
  ASSERT_TRUE(is_success(write_record(lock, repository_.get_pending_manifest_path(1),
                                      BackupManifest{.start = {.backup_id = 1}})));
  EXPECT_EQ(repository_.choose_backup_number(lock).value(), 1);
  EXPECT_THAT(repository_.list_complete_backups().value(), testing::IsEmpty());
}

}  // namespace
}  // namespace quorate
