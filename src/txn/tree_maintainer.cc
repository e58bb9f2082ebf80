#include "txn/tree_maintainer.h"

#include <span>

#include "base/probe.h"
#include "btree/merge.h"
#include "btree/search.h"
#include "btree/split.h"
#include "btree/update.h"
#include "txn/dropped_trees.h"

namespace quorate {
namespace {

constexpr std::size_t kStackBytes = std::size_t{512} << 10U;
constexpr std::size_t kSeparatorsPerTransaction = 256;
constexpr std::size_t kMergesPerTransaction = 16;
constexpr std::size_t kMergesPerPass = 4096;
constexpr std::size_t kFreedPagesPerTransaction = 64;
// Each split waits for a turn on a contended page, so several run at once.
constexpr int kSplitFiberCount = 8;
constexpr Duration kPollInterval = std::chrono::milliseconds(500);
constexpr Duration kFreeingPause = std::chrono::milliseconds(5);

// Applies change to every item in one transaction. A failure only drops the batch.
template <typename Item, typename Change>
void run_batch(Runner& runner, std::span<const Item> items, Change change) {
  const Result<void> result =
      runner.run_maintenance({}, [&](PageTransaction& transaction) -> Result<void> {
        for (const Item& item : items) {
          TRY(transaction.restructure(
              item.tree, [&](PageSource& source) { return change(transaction, source, item); }));
        }
        return {};
      });
  if (!result) PROBE("txn.dropped_maintenance");
}

}  // namespace

TreeMaintainer::TreeMaintainer(TransactionServices& services, Duration merge_delay)
    : services_(services),
      merge_delay_(merge_delay),
      fibers_(services.writer.get_context().get_loop(), kStackBytes) {}

void TreeMaintainer::start() {
  fibers_.spawn([this] { post_separators(); });
  fibers_.spawn([this] { merge_underfull_leaves(); });
  fibers_.spawn([this] {
    // A conflict means that another writer is doing this work.
    free_unreachable_pages({.max_retries = 0}, [](PageTransaction& transaction) {
      return free_dropped_pages(transaction, kFreedPagesPerTransaction);
    });
  });
  fibers_.spawn([this] {
    free_unreachable_pages({}, [this](PageTransaction& transaction) {
      return services_.spills.reclaim_pages(transaction);
    });
  });
  for (int count = 0; count < kSplitFiberCount; ++count) {
    fibers_.spawn([this] { split_contended_leaves(); });
  }
}

void TreeMaintainer::post_separators() {
  Runner runner(services_);
  while (true) {
    run_batch<Separator>(
        runner, services_.maintenance.take_separators(kSeparatorsPerTransaction),
        [](PageTransaction&, PageSource& source, const Separator& separator) -> Result<void> {
          // Another writer may have posted it, and merged its page away since.
          if (is_freed(*TRY(source.read_page(separator.page)).image)) return {};
          return post_separator(source, separator);
        });
  }
}

void TreeMaintainer::split_contended_leaves() {
  Runner runner(services_);
  while (true) {
    // In descending order, every split finds the lower entries still on its leaf.
    services_.maintenance.process_contention_splits([&](std::span<const TreeKey> splits) {
      run_batch(runner, splits, [](PageTransaction&, PageSource& source, const TreeKey& split) {
        return split_at_key(source, split.tree, split.key);
      });
    });
  }
}

void TreeMaintainer::merge_underfull_leaves() {
  Runner runner(services_);
  Writer& writer = services_.writer;
  while (true) {
    sleep_fiber(kPollInterval);
    // A merge would abort an open transaction that has written the leaf.
    std::vector<TreeKey> leaves = services_.maintenance.take_underfull_leaves(
        kMergesPerPass, writer.get_context().get_time() - merge_delay_,
        [&](PageId page) { return !writer.get_cache().is_pinned(page); });
    std::ranges::sort(leaves);
    for (std::span<const TreeKey> rest = leaves; !rest.empty();) {
      const std::span<const TreeKey> batch =
          rest.first(std::min(rest.size(), kMergesPerTransaction));
      rest = rest.subspan(batch.size());
      run_batch(runner, batch,
                [](PageTransaction& transaction, PageSource& source, const TreeKey& leaf) {
                  transaction.hide_until_committed();
                  return merge_page(source, leaf.tree, 0, leaf.key);
                });
    }
  }
}

void TreeMaintainer::free_unreachable_pages(
    const TransactionOptions& options,
    absl::FunctionRef<Result<bool>(PageTransaction&)> free_pages) {
  Runner runner(services_);
  while (true) {
    bool has_freed = false;
    const Result<void> result =
        runner.run_maintenance(options, [&](PageTransaction& transaction) -> Result<void> {
          has_freed = TRY(free_pages(transaction));
          return {};
        });
    // Writers that polled in step would split the vote every time.
    const Duration jitter(services_.writer.get_context().get_loop().generate_random() %
                          kPollInterval.count());
    sleep_fiber(result && has_freed ? kFreeingPause : kPollInterval / 2 + jitter);
  }
}

}  // namespace quorate
