#include "txn/maintenance/shard_compactor.h"

#include <absl/cleanup/cleanup.h>

#include "base/probe.h"
#include "btree/search.h"
#include "txn/rows/row_transaction.h"
#include "txn/transaction_internals.h"

namespace quorate {
namespace {

constexpr std::size_t kStackBytes = std::size_t{512} << 10U;
constexpr int kPassesPerMergeDelay = 10;
constexpr Duration kMinPassInterval = std::chrono::milliseconds(20);
// A leaf is in use if it was written within this fraction of the pass interval.
constexpr int kIdlePeriodsPerPass = 20;
// A batch runs within a time slice, so that it joins the chain of its writer's transactions.
constexpr std::size_t kMarkersPerTransaction = 64;
// A writer stops adding markers to a tree when it has this many there.
constexpr std::size_t kMaxMarkerCount = 16'384;
// Fewer markers than this wait for long transactions, as merges do.
constexpr std::size_t kMaxPostponedMarkerCount = 1024;
// Every so many passes, the markers of leaves that are in use are removed too.
constexpr std::uint64_t kOverduePassCount = 10;
// A marker that has outlasted this many passes belongs to a writer that stopped or restarted.
constexpr std::uint64_t kAbandonedPassCount = 20;

Result<std::vector<std::string>> list_stored_keys(Runner& runner, TreeId tree, KeyRange range,
                                                  std::size_t max_count) {
  const std::unique_ptr<Transaction> transaction = TRY(runner.begin({}));
  const std::unique_ptr<Cursor> cursor =
      transaction->scan(tree, std::move(range), ScanDirection::kForward, ReadMode::kUntracked);
  std::vector<std::string> keys;
  while (keys.size() < max_count && TRY(cursor->advance())) {
    if (!cursor->get_value().empty() || cursor->get_key().size() <= 1 + kMarkerStampBytes) {
      return make_error(ErrorCode::kDataCorrupted, "tree {:x} has an entry that is no marker",
                        static_cast<std::uint64_t>(tree));
    }
    keys.emplace_back(cursor->get_key());
  }
  return keys;
}

struct Cancellation {
  std::string_view marker;
  // Where an earlier snapshot had an entry of its key.
  std::optional<Shard> entry_shard;
};

// Erases a marker, and erases or adds one entry, which keeps the parity of its key.
Result<void> cancel_marker(Transaction& transaction, TreeId tree, Cancellation cancellation) {
  const auto [marker, entry_shard] = cancellation;
  if (!TRY(transaction.erase(tree, marker))) return {};
  const std::string_view key = get_logical_key(marker);
  if (entry_shard && TRY(transaction.erase(tree, make_shard_key(*entry_shard, key)))) return {};
  // The reads are validated, or the key could be left with two entries and no marker.
  for (Shard shard = 0; shard < kFirstMarkerShard; ++shard) {
    const std::string entry = make_shard_key(shard, key);
    if (!TRY(transaction.contains(tree, entry, ReadMode::kValidated))) continue;
    TRY(transaction.erase(tree, entry));
    return {};
  }
  PROBE("txn.converted_shard_marker");
  return transaction.put(tree, make_shard_key(get_shard(marker) - kFirstMarkerShard, key), "");
}

}  // namespace

ShardCompactor::ShardCompactor(TransactionServices& services, Duration merge_delay)
    : services_(services),
      pass_interval_(std::max(merge_delay / kPassesPerMergeDelay, kMinPassInterval)),
      fibers_(services.writer.get_context().get_loop(), kStackBytes) {}

void ShardCompactor::start() {
  fibers_.spawn([this] { run_passes(); });
}

void ShardCompactor::run_passes() {
  Runner runner(services_);
  Writer& writer = services_.writer;
  for (;; ++pass_number_) {
    sleep_fiber(pass_interval_ / 2);
    const std::vector<TreeId> trees = services_.sharded_trees.begin_pass();
    if (trees.empty()) continue;
    // Writers that ran in step would compete for the same leaves.
    sleep_fiber(
        Duration(writer.get_context().get_loop().generate_random() % pass_interval_.count()));
    total_wait_ = {};
    for (const TreeId tree : trees) {
      // After any other failure, the next pass tries again.
      if (const Result<void> result = compact_tree(runner, tree);
          !result && result.error()->code == ErrorCode::kUndefinedObject) {
        services_.sharded_trees.remove_tree(tree);
        first_markers_.erase(tree);
      }
    }
  }
}

Result<void> ShardCompactor::compact_tree(Runner& runner, TreeId tree) {
  ShardedTreeRegistry& registry = services_.sharded_trees;
  const Slot slot = services_.writer.get_slot();
  const Shard own_shard = kFirstMarkerShard + slot;
  for (KeyRange remainder = make_marker_range();;) {
    const std::vector<std::string> first_keys = TRY(list_stored_keys(runner, tree, remainder, 1));
    if (first_keys.empty() || get_shard(first_keys.front()) >= kShardCount) return {};
    const Shard shard = get_shard(first_keys.front());
    remainder.begin = make_shard_key(shard + 1, "");
    if (shard != own_shard) {
      FirstMarker& first = first_markers_[tree][shard];
      if (first.stored_key != first_keys.front()) first = {first_keys.front(), pass_number_};
      // The lowest slot starts first, and normally does the work alone.
      if (pass_number_ < first.first_pass_number + kAbandonedPassCount + slot) continue;
    }
    // Another writer's shard is read whole, because each further part would wait as long again.
    const std::vector<std::string> markers = TRY(list_stored_keys(
        runner, tree, make_shard_range(shard, {}), (shard == own_shard ? 1 : 8) * kMaxMarkerCount));
    if (shard == own_shard && markers.size() == kMaxMarkerCount) registry.suspend_markers(tree);
    const bool is_overdue = shard != own_shard || registry.are_markers_suspended(tree) ||
                            pass_number_ % kOverduePassCount == 0;
    TRY(compact_markers(runner, tree, markers, is_overdue));
  }
}

Result<void> ShardCompactor::compact_markers(Runner& runner, TreeId tree,
                                             std::span<const std::string> markers,
                                             bool is_overdue) {
  // Like a merge, a batch fails a transaction that writes a private copy of one of its leaves.
  const bool can_wait = markers.size() < kMaxPostponedMarkerCount;
  const auto try_begin_batch = [&] {
    return !can_wait || services_.merges.try_begin_merge(pass_interval_, total_wait_);
  };
  const auto end_batch = [&] {
    if (can_wait) services_.merges.end_merge();
  };
  // The longest wait comes first, so that it does not count as part of the idle period.
  if (!try_begin_batch()) return {};
  end_batch();
  observe_idle_period();
  while (!markers.empty() && try_begin_batch()) {
    const absl::Cleanup cleanup = end_batch;
    const std::size_t count = std::min(markers.size(), kMarkersPerTransaction);
    TRY(compact_batch(runner, tree, markers.first(count), is_overdue));
    markers = markers.subspan(count);
  }
  return {};
}

void ShardCompactor::observe_idle_period() {
  const Duration idle_period = pass_interval_ / kIdlePeriodsPerPass;
  const MonotonicTime now = services_.writer.get_context().get_time();
  if (now < idle_period_expiry_) return;
  idle_period_expiry_ = now + 4 * idle_period;
  earlier_snapshot_ = services_.writer.get_applier().get_snapshot();
  sleep_fiber(idle_period);
}

Result<void> ShardCompactor::compact_batch(Runner& runner, TreeId tree,
                                           std::span<const std::string> markers, bool is_overdue) {
  // This search also loads the leaves, so that the transaction below is not suspended.
  std::unique_ptr<Transaction> reader = TRY(runner.begin({}));
  ReadView& view = dynamic_cast<RowTransaction&>(*reader).get_pages().get_view();
  std::vector<Cancellation> cancellations;
  for (const std::string& marker : markers) {
    Cancellation cancellation{.marker = marker};
    bool is_postponed = false;
    for (Shard shard = 0; shard < kFirstMarkerShard && !cancellation.entry_shard; ++shard) {
      const std::string entry = make_shard_key(shard, get_logical_key(marker));
      const EntryPosition position = TRY(find_position(view, tree, entry));
      if (!position.has_key(entry)) continue;
      cancellation.entry_shard = shard;
      is_postponed = !is_overdue && is_used_by_other_writer(position.page.id);
    }
    if (!is_postponed) cancellations.push_back(cancellation);
  }
  reader.reset();
  if (cancellations.empty()) return {};
  const auto cancel_markers = [&](Transaction& transaction) -> Result<void> {
    // Q4: this changes no row.
    get_page_transaction(transaction).declare_row_turns();
    for (const Cancellation& cancellation : cancellations) {
      TRY(cancel_marker(transaction, tree, cancellation));
    }
    return {};
  };
  // A retry reserves the lost leaves, which delays their other users.
  Result<void> result = runner.run_one_shot({.max_retries = is_overdue ? 3U : 0U}, cancel_markers);
  if (result) PROBE("txn.compacted_shard_markers");
  if (!result && result.error()->code == ErrorCode::kSerializationFailure) return {};
  return result;
}

bool ShardCompactor::is_used_by_other_writer(PageId leaf) const {
  Writer& writer = services_.writer;
  const CommittedPage* const newest = writer.get_reader().find_version(leaf);
  return newest != nullptr && !earlier_snapshot_.includes(newest->origin) &&
         writer.get_reader().find_last_writer(leaf) != writer.get_slot();
}

}  // namespace quorate
