#include "cli/repository/repository.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/checksum.h"
#include "runtime/crypto.h"
#include "sql/copy/big_endian.h"

namespace quorate {
namespace {

constexpr std::string_view kMagic = "QUORATE REPOSITORY\r\n";
constexpr std::uint32_t kFormatVersion = 1;
constexpr std::size_t kHeaderBytes = kMagic.size() + sizeof(kFormatVersion);
constexpr std::size_t kChecksumBytes = sizeof(std::uint32_t);
constexpr std::uint64_t kLogFilesPerDirectory = 10'000;
constexpr const char* kArchiveLockName = "archive.lock";
constexpr const char* kBackupLockName = "backups.lock";

// Returns the names in a directory that are numbers, in ascending order.
Result<std::vector<std::uint64_t>> list_numbers(const std::filesystem::path& directory) {
  std::vector<std::uint64_t> numbers;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    std::uint64_t number = 0;
    if (absl::SimpleAtoi(entry->path().filename().native(), &number)) numbers.push_back(number);
  }
  if (error && error.value() != ENOENT) return make_file_error("list", directory, error.value());
  std::ranges::sort(numbers);
  return numbers;
}

std::string encode_file(const RepositoryRecord& record) {
  std::string bytes(kMagic);
  append_big_endian(kFormatVersion, bytes);
  encode_to(bytes, record);
  append_big_endian(compute_checksum(bytes), bytes);
  return bytes;
}

bool has_lock_file(const FileDescriptor& directory, const FileDescriptor& lock) {
  struct stat locked{};
  if (fstat(lock.get_number(), &locked) != 0) return false;
  return std::ranges::any_of(std::array{kArchiveLockName, kBackupLockName}, [&](const char* name) {
    struct stat current{};
    return fstatat(directory.get_number(), name, &current, 0) == 0 &&
           current.st_dev == locked.st_dev && current.st_ino == locked.st_ino;
  });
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

Result<void> write_record(const std::filesystem::path& path, const RepositoryRecord& record) {
  TRY(ensure_directory(path.parent_path()));
  return replace_file(path, encode_file(record));
}

Result<RepositoryRecord> read_any_record(const std::filesystem::path& path) {
  const std::string bytes = TRY(read_whole_file(path));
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

std::filesystem::path Repository::get_page_file_path(BackupNumber backup, PageId first_page) const {
  return get_backup_path(backup) / fmt::format("pages-{:016x}", fmt::underlying(first_page));
}

Result<std::optional<FileDescriptor>> Repository::try_lock_archive() const {
  TRY(ensure_directory(path_));
  TRY(check_directory_owner(path_));
  return try_lock_file(path_ / kArchiveLockName);
}

Result<FileDescriptor> Repository::lock_backups() const {
  TRY(check_directory_owner(path_));
  std::optional<FileDescriptor> lock = TRY(try_lock_file(path_ / kBackupLockName));
  if (lock) return std::move(*lock);
  return make_error(ErrorCode::kObjectInUse, "another process is backing up to or pruning {}",
                    path_.native());
}

Result<void> Repository::change_locked_directory(
    const FileDescriptor& lock, absl::FunctionRef<Result<void>(const Repository&)> change) const {
  const FileDescriptor directory = TRY(open_file(path_, O_RDONLY | O_DIRECTORY));
  if (!has_lock_file(directory, lock)) {
    return make_error(ErrorCode::kIoError, "{} was moved or replaced while it was in use",
                      path_.native());
  }
  const std::string descriptor_path = fmt::format("/proc/self/fd/{}", directory.get_number());
  Result<void> result = change(Repository(descriptor_path));
  if (!result) absl::StrReplaceAll({{descriptor_path, path_.native()}}, &result.error()->message);
  return result;
}

Result<void> Repository::write_file(const FileDescriptor& lock, const std::filesystem::path& path,
                                    const RepositoryRecord& record) const {
  return change_locked_directory(lock, [&](const Repository& locked) {
    return write_record(locked.path_ / path.lexically_relative(path_), record);
  });
}

Result<void> Repository::remove_backup(const FileDescriptor& lock, BackupNumber backup) const {
  return change_locked_directory(lock, [&](const Repository& locked) -> Result<void> {
    if (!TRY(probe_path(locked.get_backup_path(backup)))) return {};
    TRY(remove_file_durably(locked.get_manifest_path(backup)));
    return remove_directory(locked.get_backup_path(backup));
  });
}

Result<std::optional<ArchiveState>> Repository::find_state() const {
  if (!TRY(probe_path(get_state_path()))) return find_newest_state();
  return TRY(read_record<ArchiveState>(get_state_path()));
}

Result<std::optional<ArchiveState>> Repository::find_newest_state() const {
  std::optional<ArchiveState> newest;
  if (TRY(probe_path(get_state_path()))) newest = TRY(read_record<ArchiveState>(get_state_path()));
  Result<std::optional<ArchiveState>> logged = find_logged_state();
  if (!logged && !newest) return logged;
  if (const std::optional<ArchiveState> copy = logged.value_or(std::nullopt)) {
    keep_newer_state(newest, *copy);
  }
  const std::vector<BackupNumber> backups = TRY(list_complete_backups());
  for (const BackupNumber backup : backups) {
    if (const Result<ArchiveState> end = read_record<ArchiveState>(get_end_path(backup))) {
      keep_newer_state(newest, *end);
    } else if (const auto manifest = read_record<BackupManifest>(get_manifest_path(backup))) {
      keep_newer_state(newest, manifest->start.archive);
    }
  }
  if (newest || backups.empty()) return newest;
  return make_file_error("open", get_state_path(), ENOENT);
}

Result<std::optional<ArchiveState>> Repository::find_logged_state() const {
  for (auto directories = TRY(list_numbers(path_ / "log")); !directories.empty();
       directories.pop_back()) {
    const std::vector<std::uint64_t> numbers = TRY(
        list_numbers(get_log_file_path(directories.back() * kLogFilesPerDirectory).parent_path()));
    if (!numbers.empty()) return TRY(read_record<LogFile>(get_log_file_path(numbers.back()))).state;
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
  evict_cached_file(path);
  PageFile file = TRY(read_record<PageFile>(path));
  evict_cached_file(path);
  if (file.backup_id == start.backup_id && file.range.first == first_page) return file;
  return make_damaged_file_error(path, "it belongs to another backup, or was renamed");
}

Result<std::vector<BackupNumber>> Repository::list_backups() const {
  return list_numbers(path_ / "backups");
}

Result<std::vector<BackupNumber>> Repository::list_complete_backups() const {
  std::vector<BackupNumber> backups;
  for (const BackupNumber backup : TRY(list_backups())) {
    if (TRY(probe_path(get_manifest_path(backup)))) backups.push_back(backup);
  }
  return backups;
}

Result<void> Repository::check_log_files_exist(std::uint64_t first_number,
                                               std::uint64_t end_number) const {
  for (std::uint64_t number = first_number; number < end_number;) {
    const std::vector<std::uint64_t> existing =
        TRY(list_numbers(get_log_file_path(number).parent_path()));
    const std::uint64_t directory_end =
        (number / kLogFilesPerDirectory + 1) * kLogFilesPerDirectory;
    for (; number < std::min(end_number, directory_end); ++number) {
      if (!std::ranges::binary_search(existing, number)) {
        return make_file_error("open", get_log_file_path(number), ENOENT);
      }
    }
  }
  return {};
}

Result<std::uint64_t> Repository::remove_log_files_before(const FileDescriptor& lock,
                                                          std::uint64_t file_number) const {
  std::uint64_t removed_count = 0;
  const auto remove_files = [&](const Repository& locked) -> Result<void> {
    for (const std::uint64_t directory_number : TRY(list_numbers(locked.path_ / "log"))) {
      const std::uint64_t first_number = directory_number * kLogFilesPerDirectory;
      if (first_number >= file_number) break;
      const std::filesystem::path directory = locked.get_log_file_path(first_number).parent_path();
      for (const std::uint64_t number : TRY(list_numbers(directory))) {
        if (number >= file_number) break;
        const std::filesystem::path path = locked.get_log_file_path(number);
        if (unlink(path.c_str()) != 0) return make_file_error("remove", path);
        ++removed_count;
      }
      if (first_number + kLogFilesPerDirectory <= file_number) TRY(remove_directory(directory));
    }
    return {};
  };
  TRY(change_locked_directory(lock, remove_files));
  return removed_count;
}

}  // namespace quorate
