#include "sql/spill/record_sorter.h"

#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>

#include "base/prefetch.h"

namespace quorate {
namespace {

constexpr std::uint32_t kComparisonsPerInterruptCheck = 256;
constexpr std::size_t kChunkBytes = std::size_t{64} * 1024;
constexpr std::size_t kMaxMergedRunCount = 64;
// Keeps a sort with a small record limit from sorting its buffer after every few records.
constexpr std::size_t kMinSurplusRecordCount = 64;
// Sorted records are read in random order of their addresses.
constexpr std::size_t kPrefetchDistance = 8;
constexpr std::size_t kPrefetchedRecordBytes = 128;

}  // namespace

bool RecordSorter::is_before(const Entry& left, const Entry& right) const {
  if (left.prefix[0] != right.prefix[0]) return left.prefix[0] < right.prefix[0];
  if (left.prefix[1] != right.prefix[1]) return left.prefix[1] < right.prefix[1];
  const int order =
      has_long_keys_ ? get_buffered_record(left).key.compare(get_buffered_record(right).key) : 0;
  if (order != 0) return order < 0;
  return std::tie(left.chunk_index, left.offset) < std::tie(right.chunk_index, right.offset);
}

void RecordSorter::prefetch_record(std::size_t position) const {
  if (position >= entries_.size()) return;
  const Entry& entry = entries_[position];
  prefetch_memory(&chunks_[entry.chunk_index][entry.offset], kPrefetchedRecordBytes);
}

Result<void> RecordSorter::add_record(Transaction& transaction, SortRecord record) {
  TRY(buffer_record(record));
  if (memory_.is_full()) return spill_buffer(transaction);
  if (entries_.size() / 2 < std::max(record_limit_, kMinSurplusRecordCount)) return {};
  TRY(sort_buffer(transaction));
  return compact_buffer();
}

Result<void> RecordSorter::buffer_record(SortRecord record) {
  constexpr std::size_t kMaxHeaderBytes = 10;
  const std::size_t record_bytes = kMaxHeaderBytes + record.key.size() + record.payload.size();
  if (chunks_.empty()) {
    // Most sorts are small, so the first chunk grows on demand.
    chunks_.emplace_back();
  } else if (chunks_.back().size() + record_bytes > kChunkBytes) {
    chunks_.emplace_back().reserve(std::max(kChunkBytes, record_bytes));
  }
  const std::string_view key_tail = record.key.substr(std::min<std::size_t>(record.key.size(), 8));
  entries_.push_back({.prefix = {load_sort_prefix(record.key), load_sort_prefix(key_tail)},
                      .chunk_index = static_cast<std::uint32_t>(chunks_.size() - 1),
                      .offset = static_cast<std::uint32_t>(chunks_.back().size())});
  has_long_keys_ = has_long_keys_ || record.key.size() > sizeof(Entry::prefix);
  append_record(record, chunks_.back());
  // entries_ is between half full and full.
  return memory_.add_bytes(record_bytes + 2 * sizeof(Entry));
}

Result<void> RecordSorter::sort_buffer(Transaction& transaction) {
  // The library's sort cannot be abandoned, so a failure is reported when it ends.
  Result<void> result;
  std::uint32_t comparison_count = 0;
  const auto compare = [&](const Entry& left, const Entry& right) {
    if (++comparison_count % kComparisonsPerInterruptCheck == 0) [[unlikely]] {
      if (Result<void> check = transaction.check_for_interrupt(); !check) result = std::move(check);
    }
    return is_before(left, right);
  };
  boost::sort::pdqsort_branchless(entries_.begin(), entries_.end(), compare);
  if (entries_.size() > record_limit_) {
    cutoff_key_ = get_buffered_record(entries_[record_limit_]).key;
    entries_.resize(record_limit_);
  }
  return result;
}

// Frees the records that have no entry.
Result<void> RecordSorter::compact_buffer() {
  const std::vector<std::string> chunks = std::move(chunks_);
  const std::vector<Entry> entries = std::move(entries_);
  clear_buffer();
  for (const Entry& entry : entries) {
    ByteReader reader(std::string_view(chunks[entry.chunk_index]).substr(entry.offset));
    TRY(buffer_record(read_record(reader)));
  }
  return {};
}

Result<void> RecordSorter::spill_buffer(Transaction& transaction) {
  TRY(sort_buffer(transaction));
  RunWriter writer(file_);
  for (std::size_t position = 0; position < entries_.size(); ++position) {
    prefetch_record(position + kPrefetchDistance);
    TRY(writer.add_record(get_buffered_record(entries_[position])));
    TRY(transaction.check_for_interrupt());
  }
  runs_.push_back(TRY(writer.finish_run()));
  clear_buffer();
  return {};
}

void RecordSorter::clear_buffer() {
  chunks_.clear();
  clear_and_trim(entries_);
  has_long_keys_ = false;
  memory_.release_all();
}

Result<void> RecordSorter::sort_records(Transaction& transaction) {
  if (runs_.empty()) return sort_buffer(transaction);
  TRY(spill_buffer(transaction));
  while (runs_.size() > kMaxMergedRunCount) {
    TRY(merge_runs(transaction));
  }
  merger_.emplace(memory_, file_, runs_);
  return {};
}

Result<void> RecordSorter::merge_runs(Transaction& transaction) {
  SpillFile merged_file(memory_);
  std::vector<SortedRun> merged_runs;
  for (std::span remainder(runs_); !remainder.empty();) {
    const std::size_t run_count = std::min(remainder.size(), kMaxMergedRunCount);
    RunMerger merger(memory_, file_, remainder.first(run_count));
    RunWriter writer(merged_file);
    while (TRY(merger.advance())) {
      TRY(transaction.check_for_interrupt());
      TRY(writer.add_record(merger.get_record()));
    }
    merged_runs.push_back(TRY(writer.finish_run()));
    remainder = remainder.subspan(run_count);
  }
  file_ = std::move(merged_file);
  runs_ = std::move(merged_runs);
  return {};
}

Result<bool> RecordSorter::advance() {
  if (merger_) return merger_->advance();
  if (next_position_ == entries_.size()) return false;
  prefetch_record(next_position_++ + kPrefetchDistance);
  return true;
}

void RecordSorter::clear() {
  merger_.reset();
  runs_.clear();
  file_.clear();
  clear_buffer();
  next_position_ = 0;
  record_limit_ = kNoLimit;
  cutoff_key_.reset();
}

}  // namespace quorate
