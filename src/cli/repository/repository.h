#pragma once

#include <filesystem>

#include "cli/repository/records.h"
#include "cli/repository/repository_storage.h"
#include "runtime/file.h"

namespace quorate {

// Backups are numbered from 1.
using BackupNumber = std::uint64_t;

// Returns a random number other than 0.
[[nodiscard]] std::uint64_t generate_id();

// The order of the alternatives is part of the format.
using RepositoryRecord =
    std::variant<ArchiveState, LogFile, BackupStart, PageFile, BackupManifest, ClockStepIndex>;

[[nodiscard]] std::string encode_repository_file(const RepositoryRecord& record);
Result<void> write_record(RepositoryLock& lock, const std::filesystem::path& path,
                          const RepositoryRecord& record);
// Fails with kDataCorrupted if bytes are truncated or damaged. path is for error messages.
Result<RepositoryRecord> decode_repository_file(const std::filesystem::path& path,
                                                const std::string& bytes);
Failure make_damaged_file_error(const std::filesystem::path& path, std::string_view cause);

// B13: returns nothing if result reports a missing or damaged file, and keeps any other failure.
template <typename T>
[[nodiscard]] Result<std::optional<T>> ignore_damage(Result<T> result) {
  if (!result && result.error()->code == ErrorCode::kDataCorrupted) return std::optional<T>();
  return std::optional<T>(TRY(std::move(result)));
}

// The page backups and the log archive of one volume. Thread-safe.
class Repository {
 public:
  // path is a directory, or the http or https URL of a prefix in an S3-compatible bucket.
  explicit Repository(std::filesystem::path path);

  [[nodiscard]] RepositoryStorage& get_storage() const { return *storage_; }
  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] std::filesystem::path get_state_path() const { return path_ / "state"; }
  [[nodiscard]] std::filesystem::path get_history_path() const { return path_ / "backup-history"; }
  [[nodiscard]] std::filesystem::path get_clock_steps_path() const { return path_ / "clock-steps"; }
  [[nodiscard]] std::filesystem::path get_log_file_path(std::uint64_t file_number) const;
  [[nodiscard]] std::filesystem::path get_backup_path(BackupNumber backup) const;
  [[nodiscard]] std::filesystem::path get_start_path(BackupNumber backup) const;
  [[nodiscard]] std::filesystem::path get_end_path(BackupNumber backup) const;
  [[nodiscard]] std::filesystem::path get_manifest_path(BackupNumber backup) const;
  [[nodiscard]] std::filesystem::path get_pending_manifest_path(BackupNumber backup) const;
  [[nodiscard]] std::filesystem::path get_page_file_path(BackupNumber backup,
                                                         PageId first_page) const;

  // Guards the state and the creation of log files. Returns nullptr if another process has it.
  [[nodiscard]] Result<std::unique_ptr<RepositoryLock>> try_lock_archive() const;
  // Guards the backups and the removal of log files. Fails if another process has it.
  [[nodiscard]] Result<std::unique_ptr<RepositoryLock>> lock_backups(bool may_create = false) const;

  [[nodiscard]] Result<bool> has_file(const std::filesystem::path& path) const;

  template <typename T>
  [[nodiscard]] Result<T> read_record(const std::filesystem::path& path) const {
    RepositoryRecord record = TRY(decode_repository_file(path, TRY(storage_->read_file(path))));
    if (T* const value = std::get_if<T>(&record)) return std::move(*value);
    return make_damaged_file_error(path, "it holds another kind of record");
  }

  // Returns the number after that of the last complete backup. First completes a backup whose
  // manifest an earlier holder of lock may have sent (B12).
  [[nodiscard]] Result<BackupNumber> choose_backup_number(RepositoryLock& lock) const;
  // Replaces any unfinished backup of that number, and fails for a complete one. Its files are
  // emptied, because a delayed removal could hit a later file of the same name (B12).
  [[nodiscard]] Result<void> start_backup(RepositoryLock& lock, BackupNumber backup,
                                          const BackupStart& start) const;
  // Writes the manifest, and then removes the files that the backup does not use.
  [[nodiscard]] Result<void> finish_backup(RepositoryLock& lock, BackupNumber backup,
                                           const BackupManifest& manifest) const;
  [[nodiscard]] Result<void> remove_backup(RepositoryLock& lock, BackupNumber backup) const;
  // Returns how many it has removed.
  [[nodiscard]] Result<std::uint64_t> remove_log_files_before(RepositoryLock& lock,
                                                              std::uint64_t file_number) const;

  // Returns the newest of the state file and its copies in the last log file and in the backups, or
  // nothing for a new repository.
  [[nodiscard]] Result<std::optional<ArchiveState>> find_newest_state() const;
  // Uses the copies only without a state file.
  [[nodiscard]] Result<std::optional<ArchiveState>> find_state() const;
  [[nodiscard]] Result<ArchiveState> read_state() const;

  // These also fail for an intact file of another volume, backup or name.
  [[nodiscard]] Result<LogFile> read_log_file(const VolumeIdentity& volume,
                                              std::uint64_t file_number) const;
  [[nodiscard]] Result<PageFile> read_page_file(BackupNumber backup, const BackupStart& start,
                                                PageId first_page) const;

  // These return ascending numbers. A backup is complete once it has a manifest.
  [[nodiscard]] Result<std::vector<BackupNumber>> list_backups() const;
  [[nodiscard]] Result<std::vector<BackupNumber>> list_complete_backups() const;

  // Fails unless the log files from first_number to before end_number exist.
  [[nodiscard]] Result<void> check_log_files_exist(std::uint64_t first_number,
                                                   std::uint64_t end_number) const;

 private:
  [[nodiscard]] Result<void> publish_manifest(RepositoryLock& lock, BackupNumber backup,
                                              const BackupManifest& manifest) const;
  [[nodiscard]] Result<std::optional<ArchiveState>> find_logged_state(
      std::uint64_t min_file_number) const;

  std::filesystem::path path_;
  std::shared_ptr<RepositoryStorage> storage_;
};

}  // namespace quorate
