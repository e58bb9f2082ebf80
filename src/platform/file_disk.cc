#include "platform/file_disk.h"

#include <fcntl.h>

#include <algorithm>
#include <boost/align/aligned_allocator.hpp>
#include <optional>

#include "base/check.h"
#include "platform/worker_pool.h"
#include "runtime/file.h"

namespace quorate {
namespace {

struct WritableFile {
  std::filesystem::path path;
  FileDescriptor descriptor;
};

Result<WritableFile> open_writable_file(const std::filesystem::path& path) {
  constexpr int kFlags = O_WRONLY | O_CREAT | O_DSYNC;
  int error_number = 0;
  Result<FileDescriptor> descriptor = open_file(path, kFlags | O_DIRECT, &error_number);
  // Some file systems, such as tmpfs before Linux 6.6, refuse O_DIRECT.
  if (!descriptor && error_number == EINVAL) descriptor = open_file(path, kFlags);
  WritableFile file{path, TRY(std::move(descriptor))};
  TRY(sync_parent_directory(path));
  return file;
}

class DescriptorReader final : public FileReader {
 public:
  DescriptorReader(std::filesystem::path path, FileDescriptor descriptor, std::uint64_t size)
      : path_(std::move(path)), descriptor_(std::move(descriptor)), size_(size) {}

  [[nodiscard]] std::uint64_t get_size() const override { return size_; }
  Result<std::string> read_range(std::uint64_t offset, std::size_t size) override {
    return read_at_offset(descriptor_, path_, offset, size);
  }

 private:
  std::filesystem::path path_;
  FileDescriptor descriptor_;
  std::uint64_t size_;
};

class FileDisk final : public Disk {
 public:
  FileDisk(EpollEventLoop& loop, std::filesystem::path directory)
      : directory_(std::move(directory)), worker_(loop, 1, "disk") {}

  Result<std::vector<std::string>> list_files() override {
    std::error_code error;
    std::vector<std::string> names;
    for (std::filesystem::directory_iterator entry(directory_, error);
         !error && entry != end(entry); entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error) return make_file_error("list", directory_, error.value());
    std::ranges::sort(names);
    return names;
  }

  Result<std::string> read_file(const std::string& name) override {
    const FileDescriptor file = TRY(open_file(directory_ / name, O_RDONLY));
    Result<std::string> contents = read_to_end(file, directory_ / name);
    // Unlike a file that does not open, as with a wrong owner, this one has an unreadable block.
    if (!contents) contents.error()->code = ErrorCode::kDataCorrupted;
    return contents;
  }

  Result<std::uint64_t> get_file_size(const std::string& name) override {
    std::error_code error;
    const std::uint64_t size = std::filesystem::file_size(directory_ / name, error);
    if (error) return make_file_error("stat", directory_ / name, error.value());
    return size;
  }

  void query_file(const std::string& name, FileQuery query, Completion<void> completion) override {
    auto execute_query = [this, name, query = std::move(query)]() mutable -> Result<void> {
      const std::uint64_t size = TRY(get_file_size(name));
      DescriptorReader reader(directory_ / name, TRY(open_file(directory_ / name, O_RDONLY)), size);
      return query(reader);
    };
    worker_.submit(std::move(execute_query), std::move(completion));
  }

  void write_durably(const std::string& name, std::uint64_t offset, std::string data,
                     Completion<void> completion) override {
    CHECK(offset % kDiskBlockBytes == 0 && data.size() % kDiskBlockBytes == 0, "offset {}, size {}",
          offset, data.size());
    worker_.submit(
        [this, name, offset, data = std::move(data)] { return execute_write(name, offset, data); },
        std::move(completion));
  }

  void remove_file(const std::string& name, Completion<void> completion) override {
    worker_.submit([this, name] { return execute_removal(name); }, std::move(completion));
  }

 private:
  Result<void> execute_write(const std::string& name, std::uint64_t offset, std::string_view data) {
    if (!file_ || file_name_ != name) {
      file_ = TRY(open_writable_file(directory_ / name));
      file_name_ = name;
    }
    buffer_.resize(std::max(buffer_.size(), data.size()));
    std::ranges::copy(data, buffer_.data());
    return write_at_offset(file_->descriptor, file_->path, offset, {buffer_.data(), data.size()});
  }

  Result<void> execute_removal(const std::string& name) {
    if (file_name_ == name) file_.reset();
    return remove_file_durably(directory_ / name);
  }

  const std::filesystem::path directory_;
  // The file written last, and a buffer aligned for direct I/O. Used by the worker thread only.
  std::string file_name_;
  std::optional<WritableFile> file_;
  std::vector<char, boost::alignment::aligned_allocator<char, kDiskBlockBytes>> buffer_;
  WorkerPool worker_;
};

}  // namespace

Result<std::unique_ptr<Disk>> open_file_disk(EpollEventLoop& loop,
                                             std::filesystem::path directory) {
  TRY(ensure_directory(directory));
  return std::make_unique<FileDisk>(loop, std::move(directory));
}

}  // namespace quorate
