#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"

namespace quorate {

// Receives the result of an asynchronous operation on the event loop, never inside the call that
// started the operation. On a hung disk it is never called.
template <typename T>
using Completion = absl::AnyInvocable<void(Result<T>)>;

// Offsets and sizes of writes are multiples of this, which permits direct I/O.
inline constexpr std::size_t kDiskBlockBytes = 4096;
// A sector is written entirely or not at all.
inline constexpr std::size_t kDiskSectorBytes = 512;

// Blocking access to one open file.
class FileReader {
 public:
  virtual ~FileReader() = default;
  [[nodiscard]] virtual std::uint64_t get_size() const = 0;
  // Fails unless the file has all of the range.
  virtual Result<std::string> read_range(std::uint64_t offset, std::size_t size) = 0;
};

// One directory of files. Asynchronous operations execute one at a time, in call order.
class Disk {
 public:
  using FileQuery = absl::AnyInvocable<Result<void>(FileReader&)>;

  virtual ~Disk() = default;

  // These three block, and are for use at start only.
  virtual Result<std::vector<std::string>> list_files() = 0;
  virtual Result<std::string> read_file(const std::string& name) = 0;
  virtual Result<std::uint64_t> get_file_size(const std::string& name) = 0;

  // Opens the file, and calls query on a background thread.
  virtual void query_file(const std::string& name, FileQuery query,
                          Completion<void> completion) = 0;

  // Creates the file if necessary and completes once the file and data are durable. After a crash
  // or an error, any subset of the written sectors may have reached the disk.
  virtual void write_durably(const std::string& name, std::uint64_t offset, std::string data,
                             Completion<void> completion) = 0;

  virtual void remove_file(const std::string& name, Completion<void> completion) = 0;
};

}  // namespace quorate
