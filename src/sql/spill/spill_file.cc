#include "sql/spill/spill_file.h"

#include <algorithm>

namespace quorate {
namespace {

constexpr std::size_t kMinBlockBytes = 1024;
constexpr std::size_t kMaxBlockBytes = std::size_t{256} * 1024;
constexpr std::size_t kBlocksPerSpillThreshold = 256;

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

Result<SpillFile::Block> SpillFile::append_block(std::string bytes) {
  if (!file_) file_ = TRY(limits_->temporary_storage->create_file().map_error(add_hint));
  const Block block{.offset = size_, .size = bytes.size()};
  TRY(file_->write_bytes(block.offset, std::move(bytes)).map_error(add_hint));
  size_ += block.size;
  return block;
}

Result<std::string> SpillFile::read_block(Block block) const {
  return file_->read_bytes(block.offset, block.size);
}

void SpillFile::clear() {
  file_.reset();
  size_ = 0;
}

}  // namespace quorate
