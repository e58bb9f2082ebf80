#include "sql/ddl/index_merge.h"

#include <algorithm>

#include "base/probe.h"

namespace quorate {
namespace {

// Reads several runs in the order of their keys.
class RunHeap {
 public:
  // Must precede the first advance.
  Result<void> add_run(std::size_t run_index, std::unique_ptr<Cursor> run) {
    Cursor& cursor = *cursors_.emplace_back(std::move(run));
    if (!TRY(cursor.advance())) return {};
    // A sorted array is a heap.
    const Head head = make_head(cursor, run_index);
    heads_.insert(std::ranges::upper_bound(heads_, head, is_before), head);
    return {};
  }

  [[nodiscard]] bool is_empty() const { return heads_.empty(); }
  [[nodiscard]] std::size_t get_run_index() const { return heads_.front().run_index; }
  [[nodiscard]] StoredRow get_entry() const {
    return {heads_.front().key, heads_.front().cursor->get_value()};
  }

  Result<void> advance() {
    Head head = heads_.front();
    if (TRY(head.cursor->advance())) {
      head = make_head(*head.cursor, head.run_index);
    } else {
      head = heads_.back();
      heads_.pop_back();
      if (heads_.empty()) return {};
    }
    // The standard library cannot replace the top of a heap in one pass.
    std::size_t index = 0;
    for (std::size_t child = 1; child < heads_.size(); child = 2 * index + 1) {
      child += child + 1 < heads_.size() && is_before(heads_[child + 1], heads_[child]) ? 1 : 0;
      if (!is_before(heads_[child], head)) break;
      heads_[index] = heads_[child];
      index = child;
    }
    heads_[index] = head;
    return {};
  }

 private:
  struct Head {
    std::uint64_t key_prefix = 0;
    std::string_view key;
    Cursor* cursor = nullptr;
    std::size_t run_index = 0;
  };

  static Head make_head(Cursor& cursor, std::size_t run_index) {
    const std::string_view key = cursor.get_key();
    return {load_sort_prefix(key), key, &cursor, run_index};
  }

  static bool is_before(const Head& left, const Head& right) {
    return left.key_prefix != right.key_prefix ? left.key_prefix < right.key_prefix
                                               : left.key < right.key;
  }

  std::vector<std::unique_ptr<Cursor>> cursors_;
  std::vector<Head> heads_;
};

// Requires an entry of a unique index whose value is its row key.
Result<bool> is_current_entry(StatementContext& context, const TableSchema& table,
                              const IndexSchema& index, StoredRow entry) {
  EntryScan row(context, table, index, ReadMode::kSnapshot,
                {std::string(entry.value), get_next_key(entry.value)});
  if (!TRY(row.advance())) return false;
  const std::optional<StoredRow> current_entry = row.get_entry();
  return current_entry && current_entry->key == entry.key;
}

// Runs have different snapshots, so the key of the appended entry may only have passed between
// rows. Removes its other entries from their runs, after which the repair adds the one that is due.
Result<void> remove_equal_keys(StatementContext& context, const TableSchema& table,
                               const IndexSchema& index, const EntryAppender& appender,
                               std::string_view appended_row_key, IndexRuns& runs, RunHeap& heap) {
  while (!heap.is_empty() && appender.is_last_key(heap.get_entry().key)) {
    const StoredRow entry = heap.get_entry();
    if (entry.value != appended_row_key && TRY(is_current_entry(context, table, index, entry)) &&
        TRY(is_current_entry(context, table, index, {entry.key, appended_row_key}))) {
      return report_duplicate_entry(context, table, index, entry);
    }
    PROBE("sql.removed_run_entry");
    TRY(runs.erase_entry(*context.transaction, heap.get_run_index(), entry.key));
    TRY(heap.advance());
  }
  return {};
}

}  // namespace

Result<bool> merge_next_entries(StatementContext& context, const TableSchema& table,
                                const IndexSchema& index, std::uint8_t shard, IndexRuns& runs,
                                std::size_t max_entry_count) {
  Transaction& transaction = *context.transaction;
  const std::string prefix = get_entry_prefix(index, shard);
  std::string last_key;
  if (const auto last =
          transaction.scan(index.tree, {}, ScanDirection::kBackward, ReadMode::kSnapshot);
      TRY(last->advance())) {
    last_key = last->get_key().substr(prefix.size());
  }
  RunHeap heap;
  for (std::size_t run_index = 0; run_index < runs.get_run_count(); ++run_index) {
    TRY(heap.add_run(run_index, runs.scan_run(transaction, run_index, last_key)));
  }
  EntryAppender appender(transaction, index.tree, prefix);
  std::string row_key;
  for (std::size_t count = 0; count < max_entry_count && !heap.is_empty(); ++count) {
    const StoredRow entry = heap.get_entry();
    TRY(appender.add_entry(entry));
    // A key without a value ends with its row key, and so is in one run only.
    const bool may_repeat = !entry.value.empty();
    if (may_repeat) row_key = entry.value;
    TRY(heap.advance());
    if (may_repeat) TRY(remove_equal_keys(context, table, index, appender, row_key, runs, heap));
  }
  TRY(appender.flush_entries());
  return !heap.is_empty();
}

}  // namespace quorate
