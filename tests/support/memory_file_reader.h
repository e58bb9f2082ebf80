#pragma once

#include <map>
#include <string>
#include <string_view>

#include "runtime/disk.h"

namespace quorate {

class MemoryFileReader final : public FileReader {
 public:
  explicit MemoryFileReader(std::string_view contents) : contents_(contents) {}

  [[nodiscard]] std::uint64_t get_size() const override { return contents_.size(); }
  [[nodiscard]] std::size_t get_read_bytes() const { return read_bytes_; }

  Result<std::string> read_range(std::uint64_t offset, std::size_t size) override {
    if (offset > contents_.size() || size > contents_.size() - offset) {
      return make_error(ErrorCode::kIoError, "no {} bytes at offset {}", size, offset);
    }
    read_bytes_ += size;
    return std::string(contents_.substr(offset, size));
  }

 private:
  std::string_view contents_;
  std::size_t read_bytes_ = 0;
};

inline Result<void> query_memory_file(const std::map<std::string, std::string>& files,
                                      const std::string& name, Disk::FileQuery& query) {
  if (!files.contains(name)) return make_error(ErrorCode::kIoError, "cannot open {}", name);
  MemoryFileReader reader(files.at(name));
  return query(reader);
}

}  // namespace quorate
