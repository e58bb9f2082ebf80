#pragma once

// The files of an external merge sort.

#include <string>
#include <string_view>
#include <vector>

#include "sql/spill/spill_file.h"
#include "types/bytes.h"

namespace quorate {

// Records are ordered by the bytes of their keys.
struct SortRecord {
  std::string_view key;
  std::string_view payload;
};

inline void append_record(SortRecord record, std::string& output) {
  append_sized(record.key, output);
  append_sized(record.payload, output);
}

inline SortRecord read_record(ByteReader& reader) {
  const std::string_view key = read_sized(reader);
  return {key, read_sized(reader)};
}

// Blocks of whole records, in order.
using SortedRun = std::vector<SpillFile::Block>;

class RunWriter {
 public:
  explicit RunWriter(SpillFile& file) : file_(file) {}

  Result<void> add_record(SortRecord record);
  Result<SortedRun> finish_run();

 private:
  Result<void> write_block();

  SpillFile& file_;
  SortedRun run_;
  std::string block_;
};

// Reads the records of several runs in order. Of equal keys, that of the earlier run comes first.
class RunMerger {
 public:
  // file and runs must outlive the merger, which holds one block of each run.
  RunMerger(MemoryAccount& memory, const SpillFile& file, std::span<const SortedRun> runs);

  // Moves to the first or next record. Returns false at the end.
  Result<bool> advance();

  // Valid until the next advance.
  [[nodiscard]] SortRecord get_record() const { return heap_.front()->record; }

 private:
  struct RunReader {
    std::span<const SpillFile::Block> unread_blocks;
    std::string block;
    ByteReader remainder{{}};
    SortRecord record;
    std::uint64_t key_prefix = 0;
  };

  // Moves reader to its next record, and adds it to the heap unless it has none.
  Result<void> advance_reader(RunReader& reader);
  static bool is_after(const RunReader* left, const RunReader* right);

  MemoryAccount memory_;
  const SpillFile& file_;
  std::vector<RunReader> readers_;
  bool is_started_ = false;
  // The readers that are at a record, with the first record on top.
  std::vector<RunReader*> heap_;
};

}  // namespace quorate
