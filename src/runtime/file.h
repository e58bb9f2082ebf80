#pragma once

#include <cerrno>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/result.h"

// Blocking file operations. Created files and directories are accessible to their owner only.

namespace quorate {

// Returns kDiskFull or kIoError, with a message of the form "cannot <operation> <path>: <cause>".
Failure make_file_error(std::string_view operation, const std::filesystem::path& path,
                        int error_number = errno);

class FileDescriptor {
 public:
  explicit FileDescriptor(int number = -1) : number_(number) {}
  FileDescriptor(FileDescriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~FileDescriptor();

  [[nodiscard]] int get_number() const { return number_; }

 private:
  int number_;
};

// flags are those of open(2). O_CLOEXEC is implied. A failure sets *error_number, if not null.
Result<FileDescriptor> open_file(const std::filesystem::path& path, int flags,
                                 int* error_number = nullptr);

// Writes all of data at offset. path is for error messages.
Result<void> write_at_offset(const FileDescriptor& file, const std::filesystem::path& path,
                             std::uint64_t offset, std::string_view data);

// Fails unless the file has size bytes at offset. path is for error messages.
Result<std::string> read_at_offset(const FileDescriptor& file, const std::filesystem::path& path,
                                   std::uint64_t offset, std::size_t size);

// path is for error messages.
Result<std::string> read_to_end(const FileDescriptor& file, const std::filesystem::path& path);
Result<std::string> read_whole_file(const std::filesystem::path& path);

// Asks the kernel to drop the file's synced data from its cache. Ignores errors.
void evict_cached_file(const std::filesystem::path& path);

// Creates or replaces the file atomically and durably.
Result<void> replace_file(const std::filesystem::path& path, std::string_view contents);

// Like replace_file for an existing file, whose owner, group and mode it keeps. Follows symbolic
// links.
Result<void> replace_file_contents(const std::filesystem::path& path, std::string_view contents);

// Fails if the process runs as root and the existing directory belongs to another user, who could
// not read the files that it creates.
Result<void> check_directory_owner(const std::filesystem::path& path);

// Durably removes the file, if it exists.
Result<void> remove_file_durably(const std::filesystem::path& path);

// Durably removes the directory and its contents, if it exists.
Result<void> remove_directory(const std::filesystem::path& path);

// Durably creates the directory and its missing ancestors.
Result<void> ensure_directory(const std::filesystem::path& path);

// Makes the creation or removal of path durable.
Result<void> sync_parent_directory(const std::filesystem::path& path);

// Fails if the existence of path cannot be determined.
Result<bool> probe_path(const std::filesystem::path& path);

// Returns false also if the existence of path cannot be determined.
[[nodiscard]] bool is_existing_path(const std::filesystem::path& path);

// Creates the file if necessary and locks it until the descriptor is closed or the process ends.
// Returns nullopt if another descriptor holds the lock.
Result<std::optional<FileDescriptor>> try_lock_file(const std::filesystem::path& path);

// Replaces path atomically with a new, empty file that is locked as by try_lock_file. Nothing is
// inherited from the old one: neither its mode, its owner, its links nor its open descriptors.
Result<FileDescriptor> replace_with_locked_file(const std::filesystem::path& path);

// Fails if users other than the owner and the group can access the file.
Result<void> check_secret_file_mode(const std::filesystem::path& path);

}  // namespace quorate
