#include "runtime/file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <system_error>

namespace quorate {

Failure make_file_error(std::string_view operation, const std::filesystem::path& path,
                        int error_number) {
  const bool is_full = error_number == ENOSPC || error_number == EDQUOT;
  return make_error(is_full ? ErrorCode::kDiskFull : ErrorCode::kIoError, "cannot {} {}: {}",
                    operation, path.native(), std::generic_category().message(error_number));
}

FileDescriptor::~FileDescriptor() {
  if (number_ >= 0) close(number_);
}

Result<FileDescriptor> open_file(const std::filesystem::path& path, int flags, int* error_number) {
  const int number = open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (number >= 0) return FileDescriptor(number);
  if (error_number != nullptr) *error_number = errno;
  return make_file_error("open", path);
}

Result<void> write_at_offset(const FileDescriptor& file, const std::filesystem::path& path,
                             std::uint64_t offset, std::string_view data) {
  while (!data.empty()) {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(
        pwrite(file.get_number(), data.data(), data.size(), static_cast<off_t>(offset)));
    if (byte_count < 0) return make_file_error("write", path);
    data.remove_prefix(byte_count);
    offset += byte_count;
  }
  return {};
}

Result<std::string> read_at_offset(const FileDescriptor& file, const std::filesystem::path& path,
                                   std::uint64_t offset, std::size_t size) {
  std::string bytes(size, '\0');
  for (std::size_t position = 0; position < size;) {
    const ssize_t byte_count =
        TEMP_FAILURE_RETRY(pread(file.get_number(), &bytes[position], size - position,
                                 static_cast<off_t>(offset + position)));
    if (byte_count <= 0) return make_file_error("read", path, byte_count < 0 ? errno : EIO);
    position += byte_count;
  }
  return bytes;
}

Result<std::string> read_whole_file(const std::filesystem::path& path) {
  const FileDescriptor file = TRY(open_file(path, O_RDONLY));
  return read_to_end(file, path);
}

Result<std::string> read_to_end(const FileDescriptor& file, const std::filesystem::path& path) {
  std::string contents;
  if (struct stat status{}; fstat(file.get_number(), &status) == 0)
    contents.reserve(status.st_size);
  std::array<char, 64 * 1024> buffer{};
  while (true) {
    const ssize_t byte_count =
        TEMP_FAILURE_RETRY(read(file.get_number(), buffer.data(), buffer.size()));
    if (byte_count < 0) return make_file_error("read", path);
    if (byte_count == 0) return contents;
    contents.append(buffer.data(), byte_count);
  }
}

void evict_cached_file(const std::filesystem::path& path) {
  if (const Result<FileDescriptor> file = open_file(path, O_RDONLY)) {
    posix_fadvise(file->get_number(), 0, 0, POSIX_FADV_DONTNEED);
  }
}

namespace {

// attributes, if not null, has the owner, group and mode of the new file.
Result<void> write_and_rename(const std::filesystem::path& path, std::string_view contents,
                              const struct stat* attributes) {
  const std::filesystem::path temporary_path = path.native() + ".tmp";
  // An existing file would keep its mode.
  unlink(temporary_path.c_str());
  const FileDescriptor file = TRY(open_file(temporary_path, O_WRONLY | O_CREAT | O_EXCL));
  // A failed write must not occupy a disk that is full.
  absl::Cleanup remove_temporary_file = [&] { unlink(temporary_path.c_str()); };
  // Only root can set another owner. Without the old group, the old mode could reveal the file.
  if (attributes != nullptr &&
      fchown(file.get_number(), geteuid() == 0 ? attributes->st_uid : geteuid(),
             attributes->st_gid) == 0 &&
      fchmod(file.get_number(), attributes->st_mode & ACCESSPERMS) != 0) {
    return make_file_error("set the mode of", temporary_path);
  }
  TRY(write_at_offset(file, temporary_path, 0, contents));
  if (fsync(file.get_number()) != 0) return make_file_error("sync", temporary_path);
  if (rename(temporary_path.c_str(), path.c_str()) != 0) return make_file_error("replace", path);
  std::move(remove_temporary_file).Cancel();
  return sync_parent_directory(path);
}

}  // namespace

Result<void> replace_file(const std::filesystem::path& path, std::string_view contents) {
  return write_and_rename(path, contents, nullptr);
}

Result<void> replace_file_contents(const std::filesystem::path& path, std::string_view contents) {
  std::error_code error;
  const std::filesystem::path target = std::filesystem::canonical(path, error);
  if (error) return make_file_error("open", path, error.value());
  struct stat status{};
  if (stat(target.c_str(), &status) != 0) return make_file_error("open", target);
  return write_and_rename(target, contents, &status);
}

Result<void> check_directory_owner(const std::filesystem::path& path) {
  struct stat status{};
  if (geteuid() != 0 || stat(path.c_str(), &status) != 0 || status.st_uid == 0) return {};
  return make_error(ErrorCode::kIoError,
                    "{0} belongs to user {1}, who could not read the files of root: run this "
                    "command with sudo -u '#{1}', or run chown root on the directory",
                    path.native(), status.st_uid);
}

Result<void> remove_file_durably(const std::filesystem::path& path) {
  if (unlink(path.c_str()) != 0 && errno != ENOENT) return make_file_error("remove", path);
  return sync_parent_directory(path);
}

Result<void> remove_directory(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::remove_all(path, error);
  if (error) return make_file_error("remove", path, error.value());
  return sync_parent_directory(path);
}

Result<void> ensure_directory(const std::filesystem::path& path) {
  if (path.empty() || is_existing_path(path)) return {};
  TRY(ensure_directory(path.parent_path()));
  const bool is_created = mkdir(path.c_str(), S_IRWXU) == 0;
  if (!is_created && errno != EEXIST) return make_file_error("create", path);
  Result<void> result = sync_parent_directory(path);
  // A retry would take an existing directory for a durable one.
  if (!result && is_created) rmdir(path.c_str());
  return result;
}

Result<void> sync_parent_directory(const std::filesystem::path& path) {
  const std::filesystem::path parent_path = path.has_parent_path() ? path.parent_path() : ".";
  const FileDescriptor directory = TRY(open_file(parent_path, O_RDONLY | O_DIRECTORY));
  if (fsync(directory.get_number()) != 0) return make_file_error("sync", parent_path);
  return {};
}

Result<bool> probe_path(const std::filesystem::path& path) {
  if (access(path.c_str(), F_OK) == 0) return true;
  if (errno == ENOENT || errno == ENOTDIR) return false;
  return make_file_error("access", path);
}

bool is_existing_path(const std::filesystem::path& path) {
  return probe_path(path).value_or(false);
}

Result<std::optional<FileDescriptor>> try_lock_file(const std::filesystem::path& path) {
  FileDescriptor file = TRY(open_file(path, O_RDWR | O_CREAT));
  if (flock(file.get_number(), LOCK_EX | LOCK_NB) == 0) return file;
  if (errno == EWOULDBLOCK) return std::nullopt;
  return make_file_error("lock", path);
}

Result<FileDescriptor> replace_with_locked_file(const std::filesystem::path& path) {
  std::string temporary_path = path.native() + ".XXXXXX";
  FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (file.get_number() < 0) return make_file_error("create", path);
  if (flock(file.get_number(), LOCK_EX | LOCK_NB) == 0 &&
      rename(temporary_path.c_str(), path.c_str()) == 0) {
    return file;
  }
  Failure failure = make_file_error("replace", path);
  unlink(temporary_path.c_str());
  return failure;
}

Result<void> check_secret_file_mode(const std::filesystem::path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return make_file_error("open", path);
  if ((status.st_mode & S_IRWXO) == 0) return {};
  return make_error(ErrorCode::kConfigFileError,
                    "{} contains secrets but is accessible to all users: run chmod 600 on it",
                    path.native());
}

}  // namespace quorate
