#include <absl/functional/function_ref.h>
#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "cli/repository/repository_storage.h"
#include "runtime/file.h"

namespace quorate {
namespace {

using Path = std::filesystem::path;

// Is lost when the directory is moved or replaced.
class DirectoryLock final : public RepositoryLock {
 public:
  DirectoryLock(Path root, std::string name, FileDescriptor file)
      : root_(std::move(root)), name_(std::move(name)), file_(std::move(file)) {}

  Result<void> write_file(const Path& path, std::string_view contents) override {
    return change_path(path, [&](const Path& locked_path) -> Result<void> {
      TRY(ensure_directory(locked_path.parent_path()));
      return replace_file(locked_path, contents);
    });
  }

  Result<void> remove_file(const Path& path) override {
    return change_path(path, [](const Path& locked_path) -> Result<void> {
      if (unlink(locked_path.c_str()) != 0) return make_file_error("remove", locked_path);
      return {};
    });
  }

  Result<void> remove_directory(const Path& path, const std::string& first_name) override {
    return change_path(path, [&](const Path& locked_path) -> Result<void> {
      if (!TRY(probe_path(locked_path))) return {};
      if (!first_name.empty()) TRY(remove_file_durably(locked_path / first_name));
      return quorate::remove_directory(locked_path);
    });
  }

 private:
  [[nodiscard]] bool is_in_directory(const FileDescriptor& directory) const {
    struct stat locked{};
    struct stat current{};
    return fstat(file_.get_number(), &locked) == 0 &&
           fstatat(directory.get_number(), name_.c_str(), &current, 0) == 0 &&
           current.st_dev == locked.st_dev && current.st_ino == locked.st_ino;
  }

  // Calls change with a form of path that stays in the locked directory, even if that is replaced
  // during the call.
  Result<void> change_path(const Path& path, absl::FunctionRef<Result<void>(const Path&)> change) {
    const FileDescriptor directory = TRY(open_file(root_, O_RDONLY | O_DIRECTORY));
    if (!is_in_directory(directory)) {
      return make_error(ErrorCode::kIoError, "{} was moved or replaced while it was in use",
                        root_.native());
    }
    const std::string descriptor_path = fmt::format("/proc/self/fd/{}", directory.get_number());
    Result<void> result = change(descriptor_path / path.lexically_relative(root_));
    if (!result) absl::StrReplaceAll({{descriptor_path, root_.native()}}, &result.error()->message);
    return result;
  }

  Path root_;
  std::string name_;
  FileDescriptor file_;
};

class DirectoryStorage final : public RepositoryStorage {
 public:
  explicit DirectoryStorage(Path root) : root_(std::move(root)) {}

  Result<std::string> read_file(const Path& path) override {
    int error_number = 0;
    Result<FileDescriptor> file = open_file(path, O_RDONLY, &error_number);
    if (!file && error_number == ENOENT) return make_missing_file_error(path);
    return read_to_end(TRY(std::move(file)), path);
  }

  Result<std::optional<std::uint64_t>> find_file_size(const Path& path) override {
    if (!TRY(probe_path(path))) return std::nullopt;
    std::error_code error;
    const std::uint64_t size = std::filesystem::file_size(path, error);
    if (error) return make_file_error("open", path, error.value());
    return size;
  }

  Result<Listing> list_directory(const Path& path) override {
    Listing listing;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(path, error), end; entry != end;
         entry.increment(error)) {
      std::error_code size_error;
      const std::uint64_t size = entry->file_size(size_error);
      // Neither a subdirectory nor a file that was just removed has a size.
      if (size_error && size_error != std::errc::is_a_directory &&
          size_error != std::errc::not_supported &&
          size_error != std::errc::no_such_file_or_directory) {
        return make_file_error("list", entry->path(), size_error.value());
      }
      listing[entry->path().filename()] = size_error ? 0 : size;
    }
    if (error && error.value() != ENOENT) return make_file_error("list", path, error.value());
    return listing;
  }

  void evict_file(const Path& path) override { evict_cached_file(path); }

  Result<std::unique_ptr<RepositoryLock>> try_lock(const std::string& name,
                                                   bool may_create) override {
    if (may_create) TRY(ensure_directory(root_));
    TRY(check_directory_owner(root_));
    std::optional<FileDescriptor> file = TRY(try_lock_file(root_ / name));
    if (!file) return nullptr;
    return std::make_unique<DirectoryLock>(root_, name, std::move(*file));
  }

 private:
  Path root_;
};

}  // namespace

std::unique_ptr<RepositoryStorage> create_directory_storage(Path path) {
  return std::make_unique<DirectoryStorage>(std::move(path));
}

}  // namespace quorate
