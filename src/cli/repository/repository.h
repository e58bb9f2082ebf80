#pragma once

#include <absl/functional/function_ref.h>

#include <filesystem>

#include "cli/repository/records.h"
#include "runtime/file.h"

namespace quorate {

// Backups are numbered from 1.
using BackupNumber = std::uint64_t;

// Returns a random number other than 0.
[[nodiscard]] std::uint64_t generate_id();

// The order of the alternatives is part of the format.
using RepositoryRecord =
    std::variant<ArchiveState, LogFile, BackupStart, PageFile, BackupManifest, ClockStepIndex>;

// Creates or replaces the file atomically and durably, with its directories.
Result<void> write_record(const std::filesystem::path& path, const RepositoryRecord& record);

// These fail with kDataCorrupted if the file is truncated or damaged.
Result<RepositoryRecord> read_any_record(const std::filesystem::path& path);
Failure make_damaged_file_error(const std::filesystem::path& path, std::string_view cause);

template <typename T>
Result<T> read_record(const std::filesystem::path& path) {
  RepositoryRecord record = TRY(read_any_record(path));
  if (T* const value = std::get_if<T>(&record)) return std::move(*value);
  return make_damaged_file_error(path, "it holds another kind of record");
}

// The directory with the page backups and the log archive of one volume. Thread-safe.
class Repository {
 public:
  explicit Repository(std::filesystem::path path) : path_(std::move(path)) {}

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] std::filesystem::path get_state_path() const { return path_ / "state"; }
  [[nodiscard]] std::filesystem::path get_history_path() const { return path_ / "backup-history"; }
  [[nodiscard]] std::filesystem::path get_clock_steps_path() const { return path_ / "clock-steps"; }
  [[nodiscard]] std::filesystem::path get_log_file_path(std::uint64_t file_number) const;
  [[nodiscard]] std::filesystem::path get_backup_path(BackupNumber backup) const;
  [[nodiscard]] std::filesystem::path get_start_path(BackupNumber backup) const;
  [[nodiscard]] std::filesystem::path get_end_path(BackupNumber backup) const;
  [[nodiscard]] std::filesystem::path get_manifest_path(BackupNumber backup) const;
  [[nodiscard]] std::filesystem::path get_page_file_path(BackupNumber backup,
                                                         PageId first_page) const;

  // Guards the state and the creation of log files. Returns nothing if another process has it.
  [[nodiscard]] Result<std::optional<FileDescriptor>> try_lock_archive() const;
  // Guards the backups and the removal of log files. Fails if another process has it.
  [[nodiscard]] Result<FileDescriptor> lock_backups() const;

  // These fail with kIoError unless lock, which is one of the above, is of the directory that is
  // now at the path. They change no other directory, even if it is replaced during the call.
  [[nodiscard]] Result<void> write_file(const FileDescriptor& lock,
                                        const std::filesystem::path& path,
                                        const RepositoryRecord& record) const;
  [[nodiscard]] Result<void> remove_backup(const FileDescriptor& lock, BackupNumber backup) const;
  // Returns how many it has removed.
  [[nodiscard]] Result<std::uint64_t> remove_log_files_before(const FileDescriptor& lock,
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
  // Calls change with a repository whose paths stay in the directory of lock.
  [[nodiscard]] Result<void> change_locked_directory(
      const FileDescriptor& lock, absl::FunctionRef<Result<void>(const Repository&)> change) const;
  [[nodiscard]] Result<std::optional<ArchiveState>> find_logged_state() const;

  std::filesystem::path path_;
};

}  // namespace quorate
