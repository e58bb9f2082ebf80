#include "sql/copy/replayable_input.h"

namespace quorate {
namespace {

// Small chunks are merged into blocks of about this size.
constexpr std::size_t kBlockBytes = std::size_t{64} * 1024;

}  // namespace

Result<bool> ReplayableInput::buffer_input(absl::FunctionRef<Result<void>()> check_for_interrupt) {
  for (std::size_t size = 0; size <= kMaxReplayableCopyBytes;) {
    const std::optional<std::string_view> chunk = TRY(source_.read_chunk());
    TRY(check_for_interrupt());
    if (!chunk) {
      has_source_ended_ = true;
      break;
    }
    if (blocks_.empty() || blocks_.back().size() + chunk->size() > kBlockBytes) {
      blocks_.emplace_back().reserve(kBlockBytes);
    }
    blocks_.back().append(*chunk);
    size += chunk->size();
  }
  return has_source_ended_;
}

Result<std::optional<std::string_view>> ReplayableInput::read_chunk() {
  if (next_block_index_ < blocks_.size()) return blocks_[next_block_index_++];
  if (has_source_ended_) return std::nullopt;
  return source_.read_chunk();
}

}  // namespace quorate
