#include "sql/spill/spill_file.h"

#include <algorithm>
#include <utility>

namespace quorate {
namespace {

constexpr std::size_t kMinBlockBytes = 64;
constexpr std::size_t kMaxBlockBytes = std::size_t{256} * 1024;
constexpr std::size_t kBlocksPerSpillThreshold = 256;
constexpr std::size_t kMaxBlocksPerWrite = 32;

Error add_hint(Error error) {
  error->hint =
      "The statement needs temporary files on its writer. Free space in the writer's TMPDIR, or "
      "raise work_mem (maintenance_work_mem for a schema change).";
  return error;
}

}  // namespace

std::size_t SpillFile::get_block_bytes() const {
  return std::clamp(limits_->spill_threshold_bytes / kBlocksPerSpillThreshold, kMinBlockBytes,
                    kMaxBlockBytes);
}

Result<SpillFile::Block> SpillFile::append_block(std::string_view bytes) {
  const Block block{.offset = written_size_ + unwritten_bytes_.size(), .size = bytes.size()};
  unwritten_bytes_.append(bytes);
  if (unwritten_bytes_.size() < std::min(kMaxBlocksPerWrite * get_block_bytes(), kMaxBlockBytes)) {
    return block;
  }
  if (!file_) file_ = TRY(limits_->temporary_storage->create_file().map_error(add_hint));
  TRY(file_->write_bytes(written_size_, std::exchange(unwritten_bytes_, {})).map_error(add_hint));
  written_size_ = block.offset + block.size;
  return block;
}

Result<std::string> SpillFile::read_block(Block block) const {
  if (block.offset < written_size_) return file_->read_bytes(block.offset, block.size);
  return unwritten_bytes_.substr(block.offset - written_size_, block.size);
}

void SpillFile::clear() {
  file_.reset();
  written_size_ = 0;
  clear_and_trim(unwritten_bytes_);
}

}  // namespace quorate
