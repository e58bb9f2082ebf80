#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "sql/copy/copy_channel.h"

namespace quorate {

// An autocommit COPY FROM with at most this much input is re-executed after a lost conflict.
inline constexpr std::size_t kMaxReplayableCopyBytes = std::size_t{64} << 20U;

// Returns what it has buffered from a source, then the remainder of that source.
class ReplayableInput final : public ChunkSource {
 public:
  explicit ReplayableInput(ChunkSource& source) : source_(source) {}

  // Buffers input until it ends or exceeds kMaxReplayableCopyBytes. Returns whether it has ended.
  // Calls check_for_interrupt after each chunk.
  Result<bool> buffer_input(absl::FunctionRef<Result<void>()> check_for_interrupt);

  // Starts again at the first byte. Requires that nothing beyond the buffer has been read.
  void rewind() { next_block_index_ = 0; }

  Result<std::optional<std::string_view>> read_chunk() override;

 private:
  ChunkSource& source_;
  std::vector<std::string> blocks_;
  std::size_t next_block_index_ = 0;
  bool has_source_ended_ = false;
};

}  // namespace quorate
