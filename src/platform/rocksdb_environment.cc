#include "platform/rocksdb_environment.h"

#include <rocksdb/file_system.h>

#include <algorithm>
#include <filesystem>

#include "runtime/file.h"

namespace quorate {
namespace {

class MemoryFile final : public rocksdb::FSRandomAccessFile {
 public:
  explicit MemoryFile(std::string contents) : contents_(std::move(contents)) {}

  rocksdb::IOStatus Read(std::uint64_t offset, std::size_t size,
                         const rocksdb::IOOptions& /*options*/, rocksdb::Slice* result,
                         char* scratch, rocksdb::IODebugContext* /*context*/) const override {
    *result = {scratch, contents_.copy(scratch, size, std::min(offset, contents_.size()))};
    return rocksdb::IOStatus::OK();
  }

 private:
  std::string contents_;
};

// Returns whether a manifest write that RocksDB takes for failed may have made file part of the
// store.
bool may_be_referenced(const std::filesystem::path& file) {
  const std::string name = file.filename();
  if (name.starts_with("MANIFEST-")) {
    const Result<std::string> current_name = read_whole_file(file.parent_path() / "CURRENT");
    return !current_name || *current_name == name + '\n';
  }
  std::error_code ignored_error;
  return file.extension() == ".sst" &&
         std::filesystem::equivalent(file, file.parent_path() / kBatchFileName, ignored_error);
}

class BatchFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  BatchFileSystem() : FileSystemWrapper(rocksdb::FileSystem::Default()) {}

  [[nodiscard]] const char* Name() const override { return "quorate.batch"; }

  rocksdb::IOStatus NewRandomAccessFile(const std::string& path,
                                        const rocksdb::FileOptions& options,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                                        rocksdb::IODebugContext* context) override {
    rocksdb::IOStatus status = target()->NewRandomAccessFile(path, options, file, context);
    if (!status.ok() || !path.ends_with(kBatchFileName)) return status;
    std::uint64_t size = 0;
    status = GetFileSize(path, options.io_options, &size, context);
    std::string contents(size, '\0');
    rocksdb::Slice result;
    if (status.ok()) {
      status = (*file)->Read(0, size, options.io_options, &result, contents.data(), context);
    }
    if (!status.ok()) return status;
    contents.resize(result.size());
    *file = std::make_unique<MemoryFile>(std::move(contents));
    return rocksdb::IOStatus::OK();
  }

  rocksdb::IOStatus DeleteFile(const std::string& path, const rocksdb::IOOptions& options,
                               rocksdb::IODebugContext* context) override {
    if (may_be_referenced(path)) return rocksdb::IOStatus::OK();
    return target()->DeleteFile(path, options, context);
  }
};

}  // namespace

rocksdb::Env& get_rocksdb_environment() {
  // Never destroyed, like RocksDB's default environment, whose threads can outlive main.
  static rocksdb::Env* const environment =
      rocksdb::NewCompositeEnv(std::make_shared<BatchFileSystem>()).release();
  return *environment;
}

}  // namespace quorate
