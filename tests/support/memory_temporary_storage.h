#pragma once

#include <limits>
#include <memory>
#include <string>

#include "base/check.h"
#include "runtime/temporary_storage.h"

namespace quorate {

// Temporary files in memory, whose operations do not suspend.
class MemoryTemporaryStorage final : public TemporaryStorage {
 public:
  Result<std::unique_ptr<TemporaryFile>> create_file() override {
    return std::make_unique<File>(*this);
  }

  // A write that would take written_bytes above this fails with kDiskFull.
  std::size_t max_written_bytes = std::numeric_limits<std::size_t>::max();
  std::size_t written_bytes = 0;
  std::size_t open_file_count = 0;

 private:
  class File final : public TemporaryFile {
   public:
    explicit File(MemoryTemporaryStorage& storage) : storage_(storage) {
      ++storage_.open_file_count;
    }
    File(const File&) = delete;
    File& operator=(const File&) = delete;
    ~File() override { --storage_.open_file_count; }

    Result<void> write_bytes(std::uint64_t offset, std::string bytes) override {
      if (storage_.written_bytes + bytes.size() > storage_.max_written_bytes) {
        return make_error(ErrorCode::kDiskFull, "no space for {} bytes", bytes.size());
      }
      storage_.written_bytes += bytes.size();
      contents_.replace(offset, bytes.size(), bytes);
      return {};
    }

    Result<std::string> read_bytes(std::uint64_t offset, std::size_t size) override {
      CHECK(offset + size <= contents_.size(), "offset {}, size {}", offset, size);
      return contents_.substr(offset, size);
    }

   private:
    MemoryTemporaryStorage& storage_;
    std::string contents_;
  };
};

}  // namespace quorate
