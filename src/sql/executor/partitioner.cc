#include "sql/executor/partitioner.h"

#include "base/check.h"
#include "sql/executor/key_table.h"

namespace quorate::executor {

Result<bool> Partition::read_row(std::span<Value> key, std::span<Value> row) {
  if (read_offset_ == buffer_.size()) {
    if (next_block_index_ == blocks_.size()) return false;
    buffer_ = TRY(file_->read_block(blocks_[next_block_index_++]));
    read_offset_ = 0;
  }
  std::string_view remainder = std::string_view(buffer_).substr(read_offset_);
  for (const std::span<Value> values : {key, row}) {
    for (Value& value : values) {
      value.deserialize(remainder);
    }
  }
  read_offset_ = buffer_.size() - remainder.size();
  return true;
}

Partitioner::Partitioner(MemoryAccount& memory, std::span<const TypeId> key_types, unsigned level)
    : key_types_(key_types),
      shift_(level * kBitsPerLevel),
      file_(std::make_shared<SpillFile>(memory)),
      memory_(memory.create_child()) {
  CHECK(shift_ < 64);
}

Result<void> Partitioner::add_row(Row key, Row row) {
  const std::uint64_t hash = hash_row(key_types_, key);
  Partition& partition = partitions_[(hash >> shift_) % kPartitionCount];
  if (!partition.first_hash_) partition.first_hash_ = hash;
  if (partition.first_hash_ != hash) partition.is_divisible_ = true;
  const std::size_t old_size = partition.buffer_.size();
  for (const Row values : {key, row}) {
    for (const Value& value : values) {
      value.serialize(partition.buffer_);
    }
  }
  TRY(memory_.add_bytes(partition.buffer_.size() - old_size));
  return partition.buffer_.size() < file_->get_block_bytes() ? Result<void>()
                                                             : flush_buffer(partition);
}

Result<std::vector<Partition>> Partitioner::finish_partitions() {
  for (Partition& partition : partitions_) {
    if (!partition.buffer_.empty()) TRY(flush_buffer(partition));
    partition.buffer_.shrink_to_fit();
    partition.file_ = file_;
  }
  return std::move(partitions_);
}

Result<void> Partitioner::flush_buffer(Partition& partition) {
  partition.blocks_.push_back(TRY(file_->append_block(partition.buffer_)));
  memory_.release_bytes(partition.buffer_.size());
  partition.buffer_.clear();
  return {};
}

}  // namespace quorate::executor
