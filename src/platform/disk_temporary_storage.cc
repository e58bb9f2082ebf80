#include "platform/disk_temporary_storage.h"

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cstdlib>
#include <optional>

#include "platform/worker_pool.h"
#include "runtime/file.h"

namespace quorate {
namespace {

constexpr std::size_t kThreadCount = 2;

struct UnlinkedFile {
  // The former name, for error messages.
  std::filesystem::path path;
  FileDescriptor descriptor;
};

// Shared with the jobs, which can outlive the fiber that submitted them.
using FileRef = std::shared_ptr<const UnlinkedFile>;

Result<FileRef> create_unlinked_file(const std::filesystem::path& directory) {
  std::string path = directory / "quorate-temporary-XXXXXX";
  FileDescriptor descriptor(mkostemp(path.data(), O_CLOEXEC));
  if (descriptor.get_number() < 0) return make_file_error("create a temporary file in", directory);
  if (unlink(path.c_str()) != 0) return make_file_error("remove", path);
  return std::make_shared<const UnlinkedFile>(path, std::move(descriptor));
}

// Returns nullopt unless the kernel's cache has all of the range. Never waits for the disk.
std::optional<std::string> read_cached_range(const UnlinkedFile& file, std::uint64_t offset,
                                             std::size_t size) {
  std::string bytes(size, '\0');
  const iovec buffer{.iov_base = bytes.data(), .iov_len = size};
  const ssize_t byte_count =
      preadv2(file.descriptor.get_number(), &buffer, 1, static_cast<off_t>(offset), RWF_NOWAIT);
  if (std::cmp_not_equal(byte_count, size)) return std::nullopt;
  return bytes;
}

class DiskTemporaryFile final : public TemporaryFile {
 public:
  DiskTemporaryFile(WorkerPool& workers, FileRef file)
      : workers_(workers), file_(std::move(file)) {}
  DiskTemporaryFile(const DiskTemporaryFile&) = delete;
  DiskTemporaryFile& operator=(const DiskTemporaryFile&) = delete;

  // Closing frees the blocks of the file, which takes time in proportion to its size.
  ~DiskTemporaryFile() override {
    workers_.submit(
        [file = std::move(file_)]() mutable { return std::exchange(file, {}) != nullptr; },
        [](bool /*was_open*/) {});
  }

  // The caller prepares the next bytes while these are written.
  Result<void> write_bytes(std::uint64_t offset, std::string bytes) override {
    TRY(finish_write());
    pending_write_ = workers_.start_job([file = file_, offset, bytes = std::move(bytes)] {
      return write_at_offset(file->descriptor, file->path, offset, bytes);
    });
    return {};
  }

  Result<std::string> read_bytes(std::uint64_t offset, std::size_t size) override {
    TRY(finish_write());
    // Handing a read to a thread costs more than copying a small block.
    if (std::optional<std::string> bytes = read_cached_range(*file_, offset, size)) {
      return std::move(*bytes);
    }
    return workers_.call([file = file_, offset, size] {
      return read_at_offset(file->descriptor, file->path, offset, size);
    });
  }

 private:
  Result<void> finish_write() {
    if (pending_write_) write_result_ = std::exchange(pending_write_, {})->take_result();
    return write_result_;
  }

  WorkerPool& workers_;
  FileRef file_;
  std::shared_ptr<WorkerPool::Future<Result<void>>> pending_write_;
  // A failure is permanent, because the file then has a gap.
  Result<void> write_result_;
};

class DiskTemporaryStorage final : public TemporaryStorage {
 public:
  DiskTemporaryStorage(EpollEventLoop& loop, std::filesystem::path directory)
      : directory_(std::move(directory)), workers_(loop, kThreadCount, "temporary") {}

  Result<std::unique_ptr<TemporaryFile>> create_file() override {
    FileRef file = TRY(workers_.call([this] { return create_unlinked_file(directory_); }));
    return std::make_unique<DiskTemporaryFile>(workers_, std::move(file));
  }

 private:
  const std::filesystem::path directory_;
  WorkerPool workers_;
};

}  // namespace

std::unique_ptr<TemporaryStorage> create_disk_temporary_storage(EpollEventLoop& loop,
                                                                std::filesystem::path directory) {
  return std::make_unique<DiskTemporaryStorage>(loop, std::move(directory));
}

}  // namespace quorate
