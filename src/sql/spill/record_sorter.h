#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "sql/spill/sorted_run.h"
#include "txn/transaction.h"

namespace quorate {

// A stable sort of any number of records, which uses a temporary file once its memory is full.
// No key may be a proper prefix of another, which the encoding of index keys ensures.
//
// The transaction arguments are for yielding to other fibers and for cancellation.
class RecordSorter {
 public:
  explicit RecordSorter(MemoryAccount& memory) : memory_(memory.create_child()), file_(memory) {}

  // Promises that at most record_limit records will be read. Requires that there are none yet.
  void set_record_limit(std::size_t record_limit) { record_limit_ = record_limit; }

  // Returns false if the record limit makes it unnecessary to add a record with key.
  [[nodiscard]] bool needs_key(std::string_view key) const {
    return !cutoff_key_ || key < *cutoff_key_;
  }

  Result<void> add_record(Transaction& transaction, SortRecord record);

  // Must come between the last add_record and the first advance.
  Result<void> sort_records(Transaction& transaction);

  // Moves to the first or next record. Returns false at the end.
  Result<bool> advance();

  // Valid until the next advance.
  [[nodiscard]] SortRecord get_record() const {
    return merger_ ? merger_->get_record() : get_buffered_record(entries_[next_position_ - 1]);
  }

  // Restores the initial state, also after a failure.
  void clear();

 private:
  static constexpr std::size_t kNoLimit = std::numeric_limits<std::size_t>::max();

  struct Entry {
    // The first bytes of the key, so that most comparisons are of two integers.
    std::array<std::uint64_t, 2> prefix;
    // Where the record is in chunks_. Later records are at higher positions.
    std::uint32_t chunk_index;
    std::uint32_t offset;
  };

  [[nodiscard]] SortRecord get_buffered_record(const Entry& entry) const {
    ByteReader reader(std::string_view(chunks_[entry.chunk_index]).substr(entry.offset));
    return read_record(reader);
  }

  [[nodiscard]] bool is_before(const Entry& left, const Entry& right) const;
  void prefetch_record(std::size_t position) const;
  Result<void> buffer_record(SortRecord record);
  // Also drops the entries beyond the record limit.
  Result<void> sort_buffer(Transaction& transaction);
  Result<void> compact_buffer();
  Result<void> spill_buffer(Transaction& transaction);
  void clear_buffer();
  // Replaces the runs by fewer, longer ones.
  Result<void> merge_runs(Transaction& transaction);

  MemoryAccount memory_;
  std::size_t record_limit_ = kNoLimit;
  // At least record_limit_ records have a key that is not above this one.
  std::optional<std::string> cutoff_key_;

  // The records in memory.
  std::vector<std::string> chunks_;
  std::vector<Entry> entries_;
  bool has_long_keys_ = false;
  std::size_t next_position_ = 0;

  SpillFile file_;
  std::vector<SortedRun> runs_;
  std::optional<RunMerger> merger_;
};

}  // namespace quorate
