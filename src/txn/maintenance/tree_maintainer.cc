#include "txn/maintenance/tree_maintainer.h"

#include <deque>
#include <span>

#include "base/probe.h"
#include "btree/merge.h"
#include "btree/search.h"
#include "btree/split.h"
#include "btree/update.h"
#include "txn/maintenance/dropped_trees.h"

namespace quorate {
namespace {

constexpr std::size_t kStackBytes = std::size_t{512} << 10U;
constexpr std::size_t kMergesPerTransaction = 16;
constexpr std::size_t kMergesPerPass = 4096;
// With the default merge_delay, this gives the maximum age of a snapshot.
constexpr int kPostponedMergeDelayFactor = 180;
constexpr int kLongTransactionsPerMergeDelay = 10;
constexpr std::size_t kFreedPagesPerTransaction = 64;
// Each batch of splits or separators may wait for a turn, so several run at once.
constexpr int kFibersPerQueue = 8;
constexpr Duration kPollInterval = std::chrono::milliseconds(500);
constexpr Duration kFreeingPause = std::chrono::milliseconds(5);

// Until their separators are posted, a search may have to pass through all the new leaves.
constexpr std::size_t kMaxSplitsPerLeaf = 16;

// Requires separators of one tree.
Result<void> post_batch(PageTransaction& transaction, std::span<const Separator> separators) {
  std::vector<PageId> pages(separators.size());
  std::ranges::transform(separators, pages.begin(), &Separator::page);
  transaction.get_view().prefetch_pages(pages);
  for (const Separator& separator : separators) {
    TRY(transaction.restructure(separator.tree, [&](PageSource& source) -> Result<void> {
      // Another writer may have posted it, and merged its page away since.
      if (is_freed(*TRY(source.read_page(separator.page)).image)) return {};
      return post_separator(source, separator);
    }));
  }
  return {};
}

// Splits one leaf at evenly spaced ones of the ascending keys. In descending order, every split
// finds the lower entries still on that leaf.
Result<void> split_leaf(PageTransaction& transaction, std::span<const TreeKey> keys) {
  const std::size_t count = std::min(keys.size(), kMaxSplitsPerLeaf);
  for (std::size_t index = count; index-- > 0;) {
    const TreeKey& split = keys[(2 * index + 1) * keys.size() / (2 * count)];
    TRY(transaction.restructure(split.tree, [&](PageSource& source) {
      return split_at_key(source, split.tree, split.key);
    }));
  }
  return {};
}

Result<void> merge_leaves(PageTransaction& transaction, std::span<const TreeKey> leaves) {
  transaction.hide_until_committed();
  for (const TreeKey& leaf : leaves) {
    TRY(transaction.restructure(
        leaf.tree, [&](PageSource& source) { return merge_page(source, leaf.tree, 0, leaf.key); }));
  }
  return {};
}

// A batch that queued for user pages and the spill registry at once would block the large
// transaction whose turn on those pages it waits for. So it has leaves of one tree.
std::vector<TreeKey> take_batch(std::span<UnderfullLeaf>& leaves) {
  std::vector<TreeKey> batch;
  const TreeId tree = leaves.front().leaf.tree;
  for (;
       !leaves.empty() && leaves.front().leaf.tree == tree && batch.size() < kMergesPerTransaction;
       leaves = leaves.subspan(1)) {
    batch.push_back(std::move(leaves.front().leaf));
  }
  return batch;
}

// Maintenance is optional, so a failure only drops its batch.
void count_failure(const Result<void>& result) {
  if (!result) PROBE("txn.dropped_maintenance");
}

}  // namespace

TreeMaintainer::TreeMaintainer(TransactionServices& services, Duration merge_delay)
    : services_(services),
      merge_delay_(merge_delay),
      fibers_(services.writer.get_context().get_loop(), kStackBytes) {}

void TreeMaintainer::start() {
  fibers_.spawn([this] { merge_underfull_leaves(); });
  fibers_.spawn([this] { merge_scanned_empty_leaves(); });
  fibers_.spawn([this] {
    TreeId started_tree = PageId::kNone;
    const auto free_pages = [&](PageTransaction& transaction) {
      started_tree = PageId::kNone;
      return free_dropped_pages(transaction, kFreedPagesPerTransaction, &started_tree);
    };
    // This is a separate transaction, because it can lose to the users of other tables.
    const auto erase_guards = [&](Runner& runner) {
      if (started_tree == PageId::kNone) return;
      count_failure(runner.run_maintenance({}, [&](PageTransaction& transaction) {
        return erase_lock_guards(transaction, started_tree);
      }));
    };
    // A conflict means that another writer is doing this work.
    free_unreachable_pages({.max_retries = 0}, free_pages, erase_guards);
  });
  fibers_.spawn([this] {
    free_unreachable_pages({}, [this](PageTransaction& transaction) {
      return services_.spills.reclaim_pages(transaction);
    });
  });
  for (int count = 0; count < kFibersPerQueue; ++count) {
    fibers_.spawn([this] { post_separators(); });
    fibers_.spawn([this] { split_contended_leaves(); });
  }
}

void TreeMaintainer::post_separators() {
  Runner runner(services_);
  while (true) {
    services_.maintenance.get_separators().process_batch([&](std::span<const Separator> batch) {
      // A new root may still have the queue of the leaf that it was.
      count_failure(runner.run_with_precedence(
          TurnKind::kExclusive,
          [&](PageTransaction& transaction) { return post_batch(transaction, batch); }));
    });
  }
}

void TreeMaintainer::split_contended_leaves() {
  Runner runner(services_);
  while (true) {
    services_.maintenance.get_contention_splits().process_batch([&](std::span<const TreeKey> keys) {
      count_failure(runner.run_with_precedence(
          TurnKind::kShared,
          [&](PageTransaction& transaction) { return split_leaf(transaction, keys); }));
    });
  }
}

void TreeMaintainer::merge_scanned_empty_leaves() {
  Runner runner(services_);
  while (true) {
    services_.maintenance.get_scanned_empty_leaves().process_batch(
        [&](std::span<const TreeKey> leaves) {
          count_failure(runner.run_maintenance(
              {}, [&](PageTransaction& transaction) { return merge_leaves(transaction, leaves); }));
        });
  }
}

void TreeMaintainer::merge_underfull_leaves() {
  Runner runner(services_);
  Writer& writer = services_.writer;
  // The applied snapshot at each pass, back to the last one that is merge_delay_ old.
  std::deque<std::pair<MonotonicTime, Snapshot>> history;
  while (true) {
    sleep_fiber(kPollInterval);
    services_.maintenance.start_report_period();
    const MonotonicTime now = writer.get_context().get_time();
    history.emplace_back(now, writer.get_applier().get_snapshot());
    while (history.size() > 1 && history[1].first <= now - merge_delay_) {
      history.pop_front();
    }
    // Merging a leaf that is still written would undo a contention split, or abort a transaction.
    const auto is_idle = [&](PageId page) {
      const CommittedPage* const newest = writer.get_reader().find_version(page);
      return newest == nullptr || (history.front().second.includes(newest->origin) &&
                                   !writer.get_reader().is_pinned(page));
    };
    const Duration long_duration = merge_delay_ / kLongTransactionsPerMergeDelay;
    const bool is_postponed = services_.merges.are_merges_postponed(long_duration);
    const Duration delay = merge_delay_ * (is_postponed ? kPostponedMergeDelayFactor : 1);
    std::vector<UnderfullLeaf> leaves =
        services_.maintenance.take_underfull_leaves(kMergesPerPass, now - delay, is_idle);
    std::ranges::sort(leaves, {}, &UnderfullLeaf::leaf);
    std::span<UnderfullLeaf> rest = leaves;
    Duration total_wait{};
    while (!rest.empty() &&
           (is_postponed || services_.merges.try_begin_merge(long_duration, total_wait))) {
      const std::vector<TreeKey> batch = take_batch(rest);
      count_failure(runner.run_maintenance(
          {}, [&](PageTransaction& transaction) { return merge_leaves(transaction, batch); }));
      services_.merges.end_merge();
    }
    for (auto& [page, leaf, time] : rest) {
      services_.maintenance.add_underfull_leaf(page, std::move(leaf), time);
    }
  }
}

void TreeMaintainer::free_unreachable_pages(
    const TransactionOptions& options, absl::FunctionRef<Result<bool>(PageTransaction&)> free_pages,
    std::optional<absl::FunctionRef<void(Runner&)>> handle_commit) {
  Runner runner(services_);
  while (true) {
    bool has_freed = false;
    const Result<void> result =
        runner.run_maintenance(options, [&](PageTransaction& transaction) -> Result<void> {
          has_freed = TRY(free_pages(transaction));
          return {};
        });
    if (result && handle_commit) (*handle_commit)(runner);
    // Writers that polled in step would split the vote every time.
    const Duration jitter(services_.writer.get_context().get_loop().generate_random() %
                          kPollInterval.count());
    sleep_fiber(result && has_freed ? kFreeingPause : kPollInterval / 2 + jitter);
  }
}

}  // namespace quorate
