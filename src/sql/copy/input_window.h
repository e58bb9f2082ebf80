#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "base/result.h"
#include "sql/copy/copy_channel.h"

namespace quorate {

inline constexpr std::size_t kMaxCopyRecordBytes = std::size_t{256} << 20U;

// The unconsumed bytes of a ChunkSource, contiguous in memory.
class InputWindow {
 public:
  explicit InputWindow(ChunkSource& source) : source_(source) {}

  // Valid until the window is extended.
  [[nodiscard]] std::string_view get_bytes() const {
    return std::string_view(buffer_).substr(consumed_size_);
  }

  // Extends the window to at least size bytes. Returns false if the input ends before that, and
  // fails if size exceeds kMaxCopyRecordBytes.
  Result<bool> extend_to(std::size_t size);

  void consume(std::size_t size) { consumed_size_ += size; }

 private:
  ChunkSource& source_;
  std::string buffer_;
  std::size_t consumed_size_ = 0;
  bool has_ended_ = false;
};

}  // namespace quorate
