#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "base/result.h"

namespace quorate {

// A file without a name. Its space is freed when this object is destroyed or the process ends.
// Both operations can suspend the calling fiber, and fail with kDiskFull or kIoError.
class TemporaryFile {
 public:
  virtual ~TemporaryFile() = default;

  // Its failure may be reported only by the later calls.
  virtual Result<void> write_bytes(std::uint64_t offset, std::string bytes) = 0;
  // Requires a range that has been written.
  virtual Result<std::string> read_bytes(std::uint64_t offset, std::size_t size) = 0;
};

// Must outlive the files that it creates.
class TemporaryStorage {
 public:
  virtual ~TemporaryStorage() = default;

  // Suspends the calling fiber.
  virtual Result<std::unique_ptr<TemporaryFile>> create_file() = 0;
};

}  // namespace quorate
