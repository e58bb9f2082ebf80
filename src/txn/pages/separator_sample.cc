#include "txn/pages/separator_sample.h"

#include <algorithm>

#include "btree/search.h"
#include "btree/update.h"
#include "txn/transaction_services.h"

namespace quorate {
namespace {

// With the default spill_page_count, a sample needs 1,024 splits and has at most every 32nd.
constexpr std::size_t kSpillPagesPerRequiredSplit = 2;
constexpr std::size_t kSpillPagesPerSkippedSplit = 64;
constexpr std::size_t kMaxSampleBytes = std::size_t{256} << 10U;

std::size_t choose_stride(std::span<const Separator> splits, std::size_t spill_page_count) {
  std::size_t bytes = 0;
  for (const Separator& split : splits) {
    bytes += split.key.size() + sizeof(PageId) + Page::kEntryOverhead;
  }
  return std::max(spill_page_count / kSpillPagesPerSkippedSplit, 1 + bytes / kMaxSampleBytes);
}

// Posts last, unless the parent has a separator between first and last.
Result<void> post_end_of_run(PageSource& source, const Separator& first, const Separator& last) {
  const PageHandle parent = TRY(find_position(source, last.tree, last.key, last.level + 1)).page;
  const Page& image = *parent.image;
  if (image.get_level() != last.level + 1 ||
      image.get_key(find_child_index(image, last.key)) >= first.key) {
    return {};
  }
  return post_separator(source, last);
}

Result<PreparedAttempt> post_sample(TransactionServices& services, ClientFiber& fiber,
                                    std::vector<Separator> splits) {
  std::ranges::sort(splits);
  const std::size_t stride = choose_stride(splits, services.spills.get_spill_page_count());
  const auto transaction = std::make_unique<PageTransaction>(
      services, fiber, TransactionOptions(), Visibility::kCommitted, TRY(fiber.open_snapshot()));
  transaction->disable_spilling();
  for (std::size_t end = stride; end <= splits.size(); end += stride) {
    const Separator& first = splits[end - stride];
    const Separator& last = splits[end - 1];
    if (first.tree != last.tree || first.level != last.level) continue;
    TRY(transaction->restructure(
        last.tree, [&](PageSource& source) { return post_end_of_run(source, first, last); }));
  }
  return transaction->prepare_attempt();
}

}  // namespace

std::optional<PreparedAttempt> prepare_separator_sample(TransactionServices& services,
                                                        ClientFiber& fiber,
                                                        const PreparedAttempt& load) {
  const Attempt& attempt = *load.attempt;
  // The leaves of an attempt that is rebased (W13) or rebuilt (W16) can change after this.
  if (!attempt.has_spilled || load.abort_cause || load.rebaser || !attempt.predecessors.empty() ||
      load.splits.size() * kSpillPagesPerRequiredSplit < services.spills.get_spill_page_count()) {
    return std::nullopt;
  }
  const MonitorScope lock = services.writer.acquire_lock();
  Result<PreparedAttempt> sample = post_sample(services, fiber, load.splits);
  const auto is_shared = [&](const PageAccess& access) {
    return attempt.find_access(access.page) != nullptr;
  };
  if (!sample || sample->abort_cause || sample->attempt->pages.empty() ||
      sample->attempt->start.recovery_count != attempt.start.recovery_count ||
      std::ranges::any_of(sample->attempt->pages, is_shared)) {
    return std::nullopt;
  }
  return std::move(*sample);
}

}  // namespace quorate
