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

  // account must outlive this object.
  explicit SpillFile(MemoryAccount& account) : account_(&account) {}

  // Returns the size at which a block is complete. A reader can hold dozens of them.
  [[nodiscard]] std::size_t get_block_bytes() const;

  // Requires MemoryLimits::temporary_storage.
  Result<Block> append_block(std::string_view bytes);
  Result<std::string> read_block(Block block) const;

  // Removes the file.
  void clear();

 private:
  // Counts for account until it is destroyed.
  struct WrittenFile {
    ~WrittenFile() { account.release_file_bytes(size); }

    MemoryAccount& account;
    const std::unique_ptr<TemporaryFile> file;
    std::uint64_t size = 0;
  };

  [[nodiscard]] std::uint64_t get_written_size() const { return written_ ? written_->size : 0; }

  MemoryAccount* account_;
  std::unique_ptr<WrittenFile> written_;
  // The last blocks, until there are enough to be worth a write.
  std::string unwritten_bytes_;
};

}  // namespace quorate
