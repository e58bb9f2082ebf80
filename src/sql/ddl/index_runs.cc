#include "sql/ddl/index_runs.h"

#include <absl/hash/hash.h>

#include <algorithm>

#include "base/codec.h"
#include "base/prefetch.h"
#include "base/probe.h"

namespace quorate {
namespace {

// The tree of a stored run starts with this key, whose value is the encoded Summary::entry_count.
constexpr std::string_view kHeaderKey;
constexpr std::size_t kPrefetchDistanceBytes = 256;
constexpr std::size_t kBlockBytes = std::size_t{64} << 10U;
// The two sizes of a typical SortRecord, and those of any entry.
constexpr std::size_t kTypicalHeaderBytes = 2;
constexpr std::size_t kMaxHeaderBytes = 10;

std::string_view get_first_key(const std::string& block) {
  ByteReader reader(block);
  return read_record(reader).key;
}

}  // namespace

class IndexRuns::MemoryCursor final : public Cursor {
 public:
  MemoryCursor(const MemoryRun& run, std::string_view last_key) : run_(run), last_key_(last_key) {
    const auto later_block = std::ranges::upper_bound(run.blocks, last_key, {}, get_first_key);
    next_block_index_ = std::max<std::size_t>(later_block - run.blocks.begin(), 1) - 1;
  }

  Result<bool> advance() override {
    do {
      if (reader_.get_remainder().empty()) {
        if (next_block_index_ == run_.blocks.size()) return false;
        reader_ = ByteReader(run_.blocks[next_block_index_++]);
      }
      record_ = read_record(reader_);
      // The processor's own prefetcher cannot follow the many runs of a merge.
      prefetch_memory(reader_.get_remainder().data() +
                          std::min(reader_.get_remainder().size(), kPrefetchDistanceBytes),
                      1);
    } while ((!last_key_.empty() && record_.key <= last_key_) ||
             (!run_.erased_keys.empty() && run_.erased_keys.contains(record_.key)));
    last_key_.clear();
    return true;
  }

  [[nodiscard]] std::string_view get_key() const override { return record_.key; }
  [[nodiscard]] std::string_view get_value() const override { return record_.payload; }

 private:
  const MemoryRun& run_;
  // Empty once it has been passed.
  std::string last_key_;
  std::size_t next_block_index_ = 0;
  ByteReader reader_{{}};
  SortRecord record_;
};

void IndexRuns::Summary::add_entry(StoredRow entry) {
  ++entry_count;
  byte_count += kTypicalHeaderBytes + entry.key.size() + entry.value.size();
  hash = absl::HashOf(hash, entry.key, entry.value);
}

Result<std::optional<std::uint64_t>> IndexRuns::count_entries(Transaction& transaction,
                                                              std::size_t run_index) const {
  if (memory_runs_[run_index]) return memory_runs_[run_index]->summary.entry_count;
  const auto header =
      TRY(transaction.get(plan_[run_index].run_tree, kHeaderKey, ReadMode::kSnapshot));
  if (!header) return std::nullopt;
  return TRY(decode<std::uint64_t>(*header));
}

const IndexRuns::Summary* IndexRuns::find_summary(std::size_t run_index) const {
  const std::unique_ptr<MemoryRun>& run = memory_runs_[run_index];
  return run && run->erased_keys.empty() ? &run->summary : nullptr;
}

Result<void> IndexRuns::store_run(StatementContext& context, const TableSchema& table,
                                  const IndexSchema& index, std::size_t run_index,
                                  RecordSorter& entries, const Summary& summary) {
  if (!plan_[run_index].is_private || summary.byte_count > max_run_bytes_) {
    PROBE("sql.stored_run_in_tree");
    EntryAppender appender(*context.transaction, plan_[run_index].run_tree);
    TRY(appender.add_entry({kHeaderKey, encode(summary.entry_count)}));
    TRY(visit_sorted_entries(context, table, index, entries,
                             [&](StoredRow entry) { return appender.add_entry(entry); }));
    return appender.flush_entries();
  }
  auto run = std::make_unique<MemoryRun>(MemoryRun{.summary = summary});
  TRY(visit_sorted_entries(
      context, table, index, entries, [&blocks = run->blocks](StoredRow entry) {
        if (blocks.empty() ||
            blocks.back().size() + kMaxHeaderBytes + entry.key.size() + entry.value.size() >
                kBlockBytes) {
          blocks.emplace_back().reserve(kBlockBytes);
        }
        append_record({entry.key, entry.value}, blocks.back());
        return Result<void>();
      }));
  // The execution may have read rows that never commit. The repair corrects those like any change.
  memory_runs_[run_index] = std::move(run);
  return {};
}

std::unique_ptr<Cursor> IndexRuns::scan_run(Transaction& transaction, std::size_t run_index,
                                            std::string_view last_key) const {
  if (memory_runs_[run_index])
    return std::make_unique<MemoryCursor>(*memory_runs_[run_index], last_key);
  return transaction.scan(plan_[run_index].run_tree, {.begin = get_next_key(last_key)},
                          ScanDirection::kForward, ReadMode::kSnapshot);
}

Result<void> IndexRuns::erase_entry(Transaction& transaction, std::size_t run_index,
                                    std::string_view key) {
  if (memory_runs_[run_index]) {
    memory_runs_[run_index]->erased_keys.emplace(key);
  } else {
    TRY(transaction.erase(plan_[run_index].run_tree, key));
  }
  return {};
}

}  // namespace quorate
