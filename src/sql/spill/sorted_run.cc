#include "sql/spill/sorted_run.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace quorate {

Result<void> RunWriter::add_record(SortRecord record) {
  append_record(record, block_);
  return block_.size() < file_.get_block_bytes() ? Result<void>() : write_block();
}

Result<SortedRun> RunWriter::finish_run() {
  if (!block_.empty()) TRY(write_block());
  return std::move(run_);
}

Result<void> RunWriter::write_block() {
  run_.push_back(TRY(file_.append_block(block_)));
  block_.clear();
  return {};
}

RunMerger::RunMerger(MemoryAccount& memory, const SpillFile& file, std::span<const SortedRun> runs)
    : memory_(memory.create_child()), file_(file) {
  for (const SortedRun& run : runs) {
    readers_.push_back({.unread_blocks = run});
  }
}

// The readers are elements of one array, in the order of their runs.
bool RunMerger::is_after(const RunReader* left, const RunReader* right) {
  return std::tie(left->key_prefix, left->record.key, left) >
         std::tie(right->key_prefix, right->record.key, right);
}

Result<bool> RunMerger::advance() {
  if (!std::exchange(is_started_, true)) {
    for (RunReader& reader : readers_) {
      TRY(advance_reader(reader));
    }
  } else if (!heap_.empty()) {
    RunReader& reader = *heap_.front();
    std::ranges::pop_heap(heap_, is_after);
    heap_.pop_back();
    TRY(advance_reader(reader));
  }
  return !heap_.empty();
}

Result<void> RunMerger::advance_reader(RunReader& reader) {
  if (reader.remainder.get_remainder().empty()) {
    if (reader.unread_blocks.empty()) return {};
    memory_.release_bytes(reader.block.size());
    reader.block = TRY(file_.read_block(reader.unread_blocks.front()));
    TRY(memory_.add_bytes(reader.block.size()));
    reader.unread_blocks = reader.unread_blocks.subspan(1);
    reader.remainder = ByteReader(reader.block);
  }
  reader.record = read_record(reader.remainder);
  reader.key_prefix = load_sort_prefix(reader.record.key);
  heap_.push_back(&reader);
  std::ranges::push_heap(heap_, is_after);
  return {};
}

}  // namespace quorate
