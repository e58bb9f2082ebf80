#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "sql/spill/memory_account.h"

namespace quorate {

// The blocks that one data structure has moved out of memory. The file is created by the first
// write. Reads and writes suspend the calling fiber.
class SpillFile {
 public:
  struct Block {
    std::uint64_t offset = 0;
    std::size_t size = 0;
  };

  // limits must outlive this object.
  explicit SpillFile(const MemoryLimits& limits) : limits_(&limits) {}

  // Returns the size at which a block is complete. A reader can hold dozens of them.
  [[nodiscard]] std::size_t get_block_bytes() const;

  // Requires MemoryLimits::temporary_storage.
  Result<Block> append_block(std::string_view bytes);
  Result<std::string> read_block(Block block) const;

  // Removes the file.
  void clear();

 private:
  const MemoryLimits* limits_;
  std::unique_ptr<TemporaryFile> file_;
  std::uint64_t written_size_ = 0;
  // The last blocks, until there are enough to be worth a write.
  std::string unwritten_bytes_;
};

}  // namespace quorate
