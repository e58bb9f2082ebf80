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
  return std::clamp(account_->get_spill_threshold() / kBlocksPerSpillThreshold, kMinBlockBytes,
                    kMaxBlockBytes);
}

Result<SpillFile::Block> SpillFile::append_block(std::string_view bytes) {
  const Block block{.offset = get_written_size() + unwritten_bytes_.size(), .size = bytes.size()};
  unwritten_bytes_.append(bytes);
  if (unwritten_bytes_.size() < std::min(kMaxBlocksPerWrite * get_block_bytes(), kMaxBlockBytes)) {
    return block;
  }
  if (!written_) {
    std::unique_ptr<TemporaryFile> file =
        TRY(account_->get_limits().temporary_storage->create_file().map_error(add_hint));
    written_ = std::make_unique<WrittenFile>(*account_, std::move(file));
  }
  const std::uint64_t offset = std::exchange(written_->size, block.offset + block.size);
  TRY(account_->add_file_bytes(unwritten_bytes_.size()));
  TRY(written_->file->write_bytes(offset, std::exchange(unwritten_bytes_, {})).map_error(add_hint));
  return block;
}

Result<std::string> SpillFile::read_block(Block block) const {
  if (block.offset < get_written_size()) {
    return written_->file->read_bytes(block.offset, block.size).map_error(add_hint);
  }
  return unwritten_bytes_.substr(block.offset - get_written_size(), block.size);
}

void SpillFile::clear() {
  written_.reset();
  clear_and_trim(unwritten_bytes_);
}

}  // namespace quorate
