#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sql/evaluator/expression_frame.h"
#include "sql/spill/spill_file.h"

namespace quorate::executor {

// Keys and rows in a temporary file. They are read once, in the order in which they were added.
class Partition {
 public:
  // Returns false at the end.
  Result<bool> read_row(std::span<Value> key, std::span<Value> row);

  // Returns whether a Partitioner of some deeper level would separate its rows.
  [[nodiscard]] bool is_divisible() const { return is_divisible_; }

 private:
  friend class Partitioner;

  std::shared_ptr<SpillFile> file_;
  std::vector<SpillFile::Block> blocks_;
  std::optional<std::uint64_t> first_hash_;
  bool is_divisible_ = false;
  // The block that is being written or read.
  std::string buffer_;
  std::size_t read_offset_ = 0;
  std::size_t next_block_index_ = 0;
};

// Distributes rows by the hash of their keys. Each level uses other bits of the hash.
class Partitioner {
 public:
  static constexpr unsigned kBitsPerLevel = 6;
  static constexpr std::size_t kPartitionCount = std::size_t{1} << kBitsPerLevel;

  // memory and key_types must outlive the partitions. Above level 0, the rows must be those of one
  // divisible partition of the previous level.
  Partitioner(MemoryAccount& memory, std::span<const TypeId> key_types, unsigned level);

  Result<void> add_row(Row key, Row row);

  // Returns kPartitionCount partitions. No row can be added afterwards.
  Result<std::vector<Partition>> finish_partitions();

 private:
  Result<void> flush_buffer(Partition& partition);

  std::span<const TypeId> key_types_;
  unsigned shift_;
  std::shared_ptr<SpillFile> file_;
  // Counts the buffers of partitions_.
  MemoryAccount memory_;
  std::vector<Partition> partitions_{kPartitionCount};
};

}  // namespace quorate::executor
