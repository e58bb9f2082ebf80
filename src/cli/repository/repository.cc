#include "cli/repository/repository.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "base/checksum.h"
#include "runtime/crypto.h"
#include "sql/copy/big_endian.h"

namespace quorate {
namespace {

constexpr std::string_view kPageFilePrefix = "pages-";
constexpr std::string_view kMagic = "QUORATE REPOSITORY\r\n";
constexpr std::uint32_t kFormatVersion = 1;
constexpr std::size_t kHeaderBytes = kMagic.size() + sizeof(kFormatVersion);
constexpr std::size_t kChecksumBytes = sizeof(std::uint32_t);
constexpr std::uint64_t kLogFilesPerDirectory = 10'000;
constexpr const char* kArchiveLockName = "archive.lock";
constexpr const char* kBackupLockName = "backups.lock";

// Returns the names in a directory that are numbers, in ascending order.
Result<std::vector<std::uint64_t>> list_numbers(RepositoryStorage& storage,
                                                const std::filesystem::path& directory) {
  std::vector<std::uint64_t> numbers;
  for (const auto& [name, size] : TRY(storage.list_directory(directory))) {
    if (std::uint64_t number = 0; absl::SimpleAtoi(name, &number)) numbers.push_back(number);
  }
  std::ranges::sort(numbers);
  return numbers;
}

// A copy of another archive is reported by the restore that needs its file.
void keep_newer_state(std::optional<ArchiveState>& newest, const ArchiveState& copy) {
  const auto get_order = [](const ArchiveState& state) {
    return std::tuple(state.end.file_count, state.end.complete_time, state.gaps.size());
  };
  if (!newest || (copy.volume == newest->volume && get_order(copy) > get_order(*newest))) {
    newest = copy;
  }
}

}  // namespace

std::uint64_t generate_id() {
  return load_big_endian<std::uint64_t>(generate_secret_bytes(sizeof(std::uint64_t))) | 1U;
}

Failure make_damaged_file_error(const std::filesystem::path& path, std::string_view cause) {
  return make_error(ErrorCode::kDataCorrupted, "{} is damaged: {}", path.native(), cause);
}

Failure make_missing_file_error(const std::filesystem::path& path) {
  Failure failure = make_file_error("open", path, ENOENT);
  failure.value()->code = ErrorCode::kDataCorrupted;
  return failure;
}

std::string encode_repository_file(const RepositoryRecord& record) {
  std::string bytes(kMagic);
  append_big_endian(kFormatVersion, bytes);
  encode_to(bytes, record);
  append_big_endian(compute_checksum(bytes), bytes);
  return bytes;
}

Result<void> write_record(RepositoryLock& lock, const std::filesystem::path& path,
                          const RepositoryRecord& record) {
  return lock.write_file(path, encode_repository_file(record));
}

Result<RepositoryRecord> decode_repository_file(const std::filesystem::path& path,
                                                const std::string& bytes) {
  if (bytes.size() < kHeaderBytes + kChecksumBytes || !bytes.starts_with(kMagic)) {
    return make_damaged_file_error(path, "it lacks the header of a repository file");
  }
  const std::string_view contents(bytes.data(), bytes.size() - kChecksumBytes);
  if (compute_checksum(contents) != load_big_endian<std::uint32_t>(&bytes[contents.size()])) {
    return make_damaged_file_error(path, "checksum mismatch");
  }
  if (const auto version = load_big_endian<std::uint32_t>(&bytes[kMagic.size()]);
      version != kFormatVersion) {
    return make_error(ErrorCode::kFeatureNotSupported, "{} has format version {}, expected {}",
                      path.native(), version, kFormatVersion);
  }
  Result<RepositoryRecord> record = decode<RepositoryRecord>(contents.substr(kHeaderBytes));
  if (!record) return make_damaged_file_error(path, record.error()->message);
  return record;
}

// Any other scheme gets the error for an invalid URL, instead of becoming a directory.
Repository::Repository(std::filesystem::path path)
    : path_(std::move(path)),
      storage_(path_.native().find("://") == std::string::npos ? create_directory_storage(path_)
                                                               : create_s3_storage(path_)) {}

std::filesystem::path Repository::get_log_file_path(std::uint64_t file_number) const {
  return path_ / fmt::format("log/{:06}/{:010}", file_number / kLogFilesPerDirectory, file_number);
}

std::filesystem::path Repository::get_backup_path(BackupNumber backup) const {
  return path_ / fmt::format("backups/{:06}", backup);
}

std::filesystem::path Repository::get_start_path(BackupNumber backup) const {
  return get_backup_path(backup) / "start";
}

std::filesystem::path Repository::get_end_path(BackupNumber backup) const {
  return get_backup_path(backup) / "end";
}

std::filesystem::path Repository::get_manifest_path(BackupNumber backup) const {
  return get_backup_path(backup) / "manifest";
}

std::filesystem::path Repository::get_pending_manifest_path(BackupNumber backup) const {
  return get_backup_path(backup) / "pending-manifest";
}

std::filesystem::path Repository::get_page_file_path(BackupNumber backup, PageId first_page) const {
  return get_backup_path(backup) /
         fmt::format("{}{:016x}", kPageFilePrefix, fmt::underlying(first_page));
}

Result<std::unique_ptr<RepositoryLock>> Repository::try_lock_archive() const {
  return storage_->try_lock(kArchiveLockName, /*may_create=*/true);
}

Result<std::unique_ptr<RepositoryLock>> Repository::lock_backups(bool may_create) const {
  if (auto lock = TRY(storage_->try_lock(kBackupLockName, may_create))) return lock;
  return make_error(ErrorCode::kObjectInUse, "another process is backing up to or pruning {}",
                    path_.native());
}

Result<bool> Repository::has_file(const std::filesystem::path& path) const {
  return TRY(storage_->find_file_size(path)).has_value();
}

Result<BackupNumber> Repository::choose_backup_number(RepositoryLock& lock) const {
  const std::vector<BackupNumber> complete = TRY(list_complete_backups());
  const BackupNumber number = complete.empty() ? 1 : complete.back() + 1;
  const auto pending =
      TRY(ignore_damage(read_record<BackupManifest>(get_pending_manifest_path(number))));
  if (!pending) return number;
  // If the file has arrived after the backup started over, its writer had lost the lock by then.
  const auto start = TRY(ignore_damage(read_record<BackupStart>(get_start_path(number))));
  if (!start || start->backup_id != pending->start.backup_id) return number;
  TRY(publish_manifest(lock, number, *pending));
  return number + 1;
}

Result<void> Repository::start_backup(RepositoryLock& lock, BackupNumber backup,
                                      const BackupStart& start) const {
  if (TRY(has_file(get_manifest_path(backup)))) {
    return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                      "cannot start backup {}, because it is already complete", backup);
  }
  // From here on, no process can resume with the earlier files.
  TRY(write_record(lock, get_start_path(backup), start));
  for (const auto& [name, size] : TRY(storage_->list_directory(get_backup_path(backup)))) {
    const std::filesystem::path path = get_backup_path(backup) / name;
    if (size > 0 && path != get_start_path(backup)) TRY(lock.write_file(path, ""));
  }
  return {};
}

Result<void> Repository::finish_backup(RepositoryLock& lock, BackupNumber backup,
                                       const BackupManifest& manifest) const {
  TRY(write_record(lock, get_pending_manifest_path(backup), manifest));
  return publish_manifest(lock, backup, manifest);
}

Result<void> Repository::publish_manifest(RepositoryLock& lock, BackupNumber backup,
                                          const BackupManifest& manifest) const {
  TRY(write_record(lock, get_manifest_path(backup), manifest));
  TRY(lock.remove_file(get_pending_manifest_path(backup)));
  RepositoryStorage::Listing files = TRY(storage_->list_directory(get_backup_path(backup)));
  for (const PageFileEntry& file : manifest.files) {
    files.erase(get_page_file_path(backup, file.range.first).filename());
  }
  for (const auto& [name, size] : files) {
    if (name.starts_with(kPageFilePrefix)) TRY(lock.remove_file(get_backup_path(backup) / name));
  }
  return {};
}

Result<void> Repository::remove_backup(RepositoryLock& lock, BackupNumber backup) const {
  return lock.remove_directory(get_backup_path(backup), get_manifest_path(backup).filename());
}

Result<std::optional<ArchiveState>> Repository::find_state() const {
  if (!TRY(has_file(get_state_path()))) return find_newest_state();
  return TRY(read_record<ArchiveState>(get_state_path()));
}

Result<std::optional<ArchiveState>> Repository::find_newest_state() const {
  std::optional<ArchiveState> newest;
  if (TRY(has_file(get_state_path()))) newest = TRY(read_record<ArchiveState>(get_state_path()));
  const std::optional<ArchiveState> stored = newest;
  // The state file is written after each log file that it counts.
  Result<std::optional<ArchiveState>> logged =
      find_logged_state(stored ? stored->end.file_count : 0);
  if (!logged && !newest) return logged;
  if (const std::optional<ArchiveState> copy =
          TRY(ignore_damage(std::move(logged))).value_or(std::nullopt)) {
    keep_newer_state(newest, *copy);
  }
  const std::vector<BackupNumber> backups = TRY(list_complete_backups());
  // B13: an unreadable copy is needless if a later backup has one, or if the state file was written
  // after the time of its backup.
  Result<void> copy_check;
  for (const BackupNumber backup : backups) {
    const auto end = ignore_damage(read_record<ArchiveState>(get_end_path(backup)));
    if (end && *end) {
      keep_newer_state(newest, **end);
      copy_check = {};
      continue;
    }
    const auto manifest = ignore_damage(read_record<BackupManifest>(get_manifest_path(backup)));
    if (manifest && *manifest) {
      keep_newer_state(newest, (*manifest)->start.archive);
      copy_check = {};
      if (stored && stored->end.complete_time > (*manifest)->consistent_time) continue;
    }
    if (!end || !manifest) copy_check = Failure(end ? manifest.error() : end.error());
  }
  TRY(std::move(copy_check));
  if (newest || backups.empty()) return newest;
  return make_file_error("open", get_state_path(), ENOENT);
}

Result<std::optional<ArchiveState>> Repository::find_logged_state(
    std::uint64_t min_file_number) const {
  for (auto directories = TRY(list_numbers(*storage_, path_ / "log")); !directories.empty();
       directories.pop_back()) {
    const std::vector<std::uint64_t> numbers = TRY(list_numbers(
        *storage_, get_log_file_path(directories.back() * kLogFilesPerDirectory).parent_path()));
    if (numbers.empty()) continue;
    if (numbers.back() < min_file_number) break;
    return TRY(read_record<LogFile>(get_log_file_path(numbers.back()))).state;
  }
  return std::nullopt;
}

Result<ArchiveState> Repository::read_state() const {
  if (std::optional<ArchiveState> state = TRY(find_state())) return std::move(*state);
  return make_error(ErrorCode::kObjectNotInPrerequisiteState, "{} is not a repository",
                    path_.native());
}

Result<LogFile> Repository::read_log_file(const VolumeIdentity& volume,
                                          std::uint64_t file_number) const {
  const std::filesystem::path path = get_log_file_path(file_number);
  LogFile file = TRY(read_record<LogFile>(path));
  if (file.state.volume == volume && file.state.end.file_count == file_number + 1) return file;
  return make_damaged_file_error(path, "it belongs to another archive, or was renamed");
}

Result<PageFile> Repository::read_page_file(BackupNumber backup, const BackupStart& start,
                                            PageId first_page) const {
  const std::filesystem::path path = get_page_file_path(backup, first_page);
  // A verification must read the disk, and a large backup must not displace other cached files.
  storage_->evict_file(path);
  PageFile file = TRY(read_record<PageFile>(path));
  storage_->evict_file(path);
  if (file.backup_id == start.backup_id && file.range.first == first_page) return file;
  return make_damaged_file_error(path, "it belongs to another backup, or was renamed");
}

Result<std::vector<BackupNumber>> Repository::list_backups() const {
  return list_numbers(*storage_, path_ / "backups");
}

Result<std::vector<BackupNumber>> Repository::list_complete_backups() const {
  std::vector<BackupNumber> backups;
  for (const BackupNumber backup : TRY(list_backups())) {
    if (TRY(has_file(get_manifest_path(backup)))) backups.push_back(backup);
  }
  return backups;
}

Result<void> Repository::check_log_files_exist(std::uint64_t first_number,
                                               std::uint64_t end_number) const {
  for (std::uint64_t number = first_number; number < end_number;) {
    const std::vector<std::uint64_t> existing =
        TRY(list_numbers(*storage_, get_log_file_path(number).parent_path()));
    const std::uint64_t directory_end =
        (number / kLogFilesPerDirectory + 1) * kLogFilesPerDirectory;
    for (; number < std::min(end_number, directory_end); ++number) {
      if (!std::ranges::binary_search(existing, number)) {
        return make_missing_file_error(get_log_file_path(number));
      }
    }
  }
  return {};
}

Result<std::uint64_t> Repository::remove_log_files_before(RepositoryLock& lock,
                                                          std::uint64_t file_number) const {
  std::uint64_t removed_count = 0;
  for (const std::uint64_t directory_number : TRY(list_numbers(*storage_, path_ / "log"))) {
    const std::uint64_t first_number = directory_number * kLogFilesPerDirectory;
    if (first_number >= file_number) break;
    const std::filesystem::path directory = get_log_file_path(first_number).parent_path();
    for (const std::uint64_t number : TRY(list_numbers(*storage_, directory))) {
      if (number >= file_number) break;
      TRY(lock.remove_file(get_log_file_path(number)));
      ++removed_count;
    }
    if (first_number + kLogFilesPerDirectory <= file_number)
      TRY(lock.remove_directory(directory, /*first_name=*/""));
  }
  return removed_count;
}

}  // namespace quorate
