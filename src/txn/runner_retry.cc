// Decides which pages a loser queues for, and which error its client gets.

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "btree/contention_split.h"
#include "txn/conflict_error.h"
#include "txn/feed/feed_format.h"
#include "txn/internal_trees.h"
#include "txn/runner.h"

namespace quorate {
namespace {

using std::chrono_literals::operator""ms;

// After more losses, a small one also claims the pages that it only validates.
constexpr std::uint32_t kMaxPartialLossCount = 4;
constexpr std::size_t kMaxClaimedPageCount = 32'768;
// A retry that writes more leaves of a tree, and loses on one that it had not claimed, claims all.
constexpr std::ptrdiff_t kMaxPartialLeafCount = 64;

// A turn lasts twice as long as the last execution did, plus the slack, up to the maximum.
constexpr Duration kTurnSlack = 10ms;
constexpr Duration kMaxTurnDuration = std::chrono::minutes(2);
// An execution of this length is too expensive to lose twice. Its retry claims all its pages, and
// goes ahead even of the splits that the transactions behind it request.
constexpr Duration kLongExecutionDuration = 1000ms;
// A ticket is extended at most this often, by leaves that were split off during the wait.
constexpr int kMaxTurnExtensionCount = 8;
// A validation may have queued behind writers that wait for a reservation, which admits it. So it
// tries again after this long, times the number of its losses.
constexpr Duration kValidationWaitTimeout = 120ms;

bool is_lock_tree(TreeId tree) {
  return static_cast<std::uint64_t>(tree) - static_cast<std::uint64_t>(kFirstLockTree) <
         kLockTreeCount;
}

// The total would also be high for a few rows in tables with indexes and foreign keys.
std::size_t count_pages_of_largest_tree(const WriteSet& write_set) {
  absl::flat_hash_map<TreeId, std::size_t> page_counts;
  std::size_t max_count = 0;
  for (const PageAccess& access : write_set.pages) {
    max_count = std::max(max_count, ++page_counts[access.tree]);
  }
  return max_count;
}

// Returns a leaf among the sorted pages whose change fails the placement of reads.
std::optional<PageRead> find_required_version(std::span<const KeyRead> reads,
                                              std::span<const PageId> pages) {
  for (const KeyRead& read : reads) {
    if (read.on_leaf_conflict != KeyRead::LeafConflict::kFail) continue;
    for (const PageRead& leaf : read.leaves) {
      if (std::ranges::binary_search(pages, leaf.page)) return leaf;
    }
  }
  return std::nullopt;
}

void sort_and_deduplicate(std::vector<PageId>& pages) {
  std::ranges::sort(pages);
  pages.erase(std::ranges::unique(pages).begin(), pages.end());
}

}  // namespace

bool Runner::RetryState::is_long() const {
  return duration >= kLongExecutionDuration;
}

Runner::RetryState Runner::create_retry_state(TurnKind kind) {
  return {.priority = services_.scheduler.make_priority(), .kind = kind};
}

Runner::RetryState Runner::take_current_state() {
  if (retry_state_.priority != 0 && !retry_state_.retry_deadline)
    return std::exchange(retry_state_, {});
  // It is a single query, or another transaction of this runner has taken its state.
  RetryState retry_state = create_retry_state(TurnKind::kExclusive);
  retry_state.start_time = writer_.get_context().get_time();
  return retry_state;
}

Runner::RetryState Runner::take_retry_state() {
  RetryState retry_state = std::exchange(retry_state_, {});
  const std::optional<MonotonicTime> deadline = std::exchange(retry_state.retry_deadline, {});
  if (const auto signature = std::exchange(retry_state.loss_signature, {})) {
    services_.recent_losses.cancel_retry(*signature, retry_state.priority);
  }
  if (deadline && writer_.get_context().get_time() < *deadline) return retry_state;
  return create_retry_state(TurnKind::kExclusive);
}

// Its rivals then take the same row, and write all the same pages. An entry that has a leaf to
// itself is more likely that of a hot row.
bool Runner::consumes_queue(const WriteSet& write_set) {
  return write_set.pages.size() <= kLargePageCount &&
         std::ranges::any_of(write_set.pages, [](const PageAccess& access) {
           return access.base_image && access.base_image->get_entry_count() > 1 &&
                  erases_first_entry(*access.base_image, *access.image);
         });
}

bool Runner::add_lost_pages(RetryState& retry_state, const Outcome& outcome) const {
  const std::vector<PageId> lost_pages = outcome.get_lost_pages();
  if (lost_pages.empty()) return false;
  std::vector<PageId>& pages = retry_state.pages;
  const bool is_large = count_pages_of_largest_tree(*outcome.write_set) > kLargePageCount ||
                        retry_state.has_lost_search;
  // Younger transactions would otherwise change them while the placement waits for another page.
  if (!retry_state.reserved_pages.empty()) {
    if (is_large) retry_state.kind = TurnKind::kExclusive;
    std::ranges::copy(retry_state.reserved_pages, std::back_inserter(pages));
  }
  // A shared turn would admit the shared locks of its own writer, which disarm the guard again.
  const PageAccess* const lost_access = outcome.find_lost_access();
  if (lost_access != nullptr && retry_state.has_lock_guards &&
      is_lock_guard_tree(lost_access->tree)) {
    retry_state.kind = TurnKind::kExclusive;
  }
  const bool has_lost_unclaimed_write = outcome.kind == Outcome::Kind::kAborted &&
                                        lost_access != nullptr &&
                                        lost_access->kind == RecordKind::kWrite &&
                                        !std::ranges::binary_search(pages, lost_access->page);
  if (has_lost_unclaimed_write && retry_state.has_reserved && pages.size() > kLargePageCount &&
      !retry_state.has_lost_search &&
      std::ranges::count(retry_state.claimed_trees, lost_access->tree) == 0) {
    const std::ptrdiff_t leaf_count =
        std::ranges::count(outcome.write_set->pages, lost_access->tree, &PageAccess::tree);
    if (leaf_count > kMaxPartialLeafCount || (std::cmp_greater(leaf_count, kLargePageCount) &&
                                              retry_state.loss_count >= kMaxPartialLossCount)) {
      retry_state.claimed_trees.push_back(lost_access->tree);
    }
  }
  // A split may have moved its rows since an earlier loss.
  std::erase_if(pages,
                [&](PageId page) { return outcome.write_set->find_access(page) == nullptr; });
  if (outcome.kind == Outcome::Kind::kAborted && !std::ranges::includes(pages, lost_pages)) {
    ++retry_state.loss_count;
  }
  const auto is_validated = [&](PageId page) {
    const PageAccess* const access = outcome.write_set->find_access(page);
    // The holder of a lock guard writes its leaf to arm the guard again.
    return access != nullptr && access->kind == RecordKind::kRead &&
           (retry_state.kind == TurnKind::kShared || !is_lock_guard_tree(access->tree));
  };
  retry_state.validation_loss_count =
      std::ranges::all_of(lost_pages, is_validated) ? retry_state.validation_loss_count + 1 : 0;
  std::ranges::copy(lost_pages, std::back_inserter(pages));
  std::ranges::copy(retry_state.turn_pages, std::back_inserter(pages));
  // A conflict names one page, but the retry would also lose on those that others have reserved.
  for (const PageAccess& access : outcome.write_set->pages) {
    if (retry_state.is_retry && access.kind == RecordKind::kWrite &&
        services_.scheduler.has_reservation(access.page)) {
      pages.push_back(access.page);
    }
  }
  if (retry_state.is_long() && !std::exchange(retry_state.precedes_splits, true)) {
    retry_state.kind = TurnKind::kExclusive;
    retry_state.priority -= 2 * kPrecedence;
  }
  // A transaction that keeps losing may do so on a different page each time. But the more pages it
  // claims, the more unrelated transactions wait for it.
  std::uint32_t tolerated_loss_count = is_large ? 0 : 1;
  if (!is_large && retry_state.kind == TurnKind::kShared &&
      outcome.write_set->pages.size() > kSmallPageCount) {
    tolerated_loss_count = kMaxPartialLossCount;
  }
  if (!retry_state.turn_pages.empty()) tolerated_loss_count = 2;
  if (retry_state.is_long() || retry_state.loss_count > tolerated_loss_count ||
      consumes_queue(*outcome.write_set)) {
    // A page that every writer validates, such as the parent of a foreign key, may never change.
    const bool claims_validated_pages =
        is_large || retry_state.is_long() || retry_state.loss_count > kMaxPartialLossCount;
    for (const PageAccess& access : outcome.write_set->pages) {
      if (access.kind == RecordKind::kRead && !claims_validated_pages) continue;
      // The next execution leases any lane, and the commits of other transactions get this one.
      if (access.tree == unreserved_tree_ || is_lane_root(access.tree) ||
          (retry_state.is_long() && is_lock_tree(access.tree))) {
        continue;
      }
      if (!access.is_private && pages.size() < kMaxClaimedPageCount) pages.push_back(access.page);
    }
  }
  // The last leaf of a searched queue can be split before each retry.
  const bool is_starving = retry_state.is_retry && retry_state.loss_count > kMaxPartialLossCount;
  if ((is_large || retry_state.is_long() || is_starving) &&
      retry_state.kind == TurnKind::kExclusive && retry_state.turn_pages.empty() &&
      pages.size() < kMaxClaimedPageCount) {
    retry_state.splits = SplitTracker(*outcome.write_set);
  }
  sort_and_deduplicate(pages);
  retry_state.validated_pages.clear();
  std::ranges::copy_if(pages, std::back_inserter(retry_state.validated_pages), is_validated);
  return true;
}

void Runner::add_tree_leaves(RetryState& retry_state) {
  if (retry_state.claimed_trees.empty() || retry_state.is_small()) return;
  for (const TreeId tree : retry_state.claimed_trees) {
    // The tree may have been dropped. The wait for the turn reports an interrupt.
    const Result<std::vector<PageId>> leaves = retry_state.splits.add_tree(writer_, fiber_, tree);
    if (!leaves || retry_state.pages.size() >= kMaxClaimedPageCount) break;
    std::ranges::copy(*leaves, std::back_inserter(retry_state.pages));
    sort_and_deduplicate(retry_state.pages);
  }
}

void Runner::request_turn(RetryState& retry_state, Duration timeout) {
  retry_state.ticket.reset();
  if (retry_state.validation_loss_count > 0 && retry_state.kind == TurnKind::kShared) {
    timeout = std::min(timeout, kValidationWaitTimeout * retry_state.validation_loss_count);
  }
  // Priorities can repeat after the clock has stepped back.
  while (services_.scheduler.has_ticket(retry_state.priority)) {
    retry_state.priority += kSlotCount;
  }
  fiber_.set_turn_priority(retry_state.priority);
  retry_state.ticket = services_.scheduler.enqueue(
      {.priority = retry_state.priority,
       .kind = retry_state.kind,
       .pages = retry_state.pages,
       .validated_pages = retry_state.validated_pages,
       .reserved_pages = retry_state.reserved_pages,
       .is_small_retry = retry_state.has_reserved && retry_state.is_small(),
       .required_version = find_required_version(retry_state.reads, retry_state.pages),
       .wait_timeout = timeout + std::min(2 * retry_state.duration, kMaxTurnDuration),
       .turn_duration = std::min(2 * retry_state.duration + kTurnSlack, kMaxTurnDuration)});
}

Result<void> Runner::wait_for_turn(RetryState& retry_state) {
  if (!retry_state.ticket) return {};
  std::vector<PageId>& pages = retry_state.pages;
  for (int extension_count = 0;; ++extension_count) {
    TRY(fiber_.wait_interruptibly(retry_state.ticket->get_waiters(),
                                  [&] { return !retry_state.ticket->is_waiting(); }));
    if (!retry_state.ticket->has_exclusive_turn() || extension_count == kMaxTurnExtensionCount)
      return {};
    std::vector<PageId> new_leaves = retry_state.splits.list_new_leaves(writer_, fiber_);
    std::erase_if(new_leaves, [&](PageId leaf) { return std::ranges::binary_search(pages, leaf); });
    if (new_leaves.empty()) return {};
    sort_and_deduplicate(new_leaves);
    services_.scheduler.extend_ticket(*retry_state.ticket, new_leaves, kInteractiveWaitTimeout);
    std::ranges::copy(new_leaves, std::back_inserter(pages));
    std::ranges::sort(pages);
  }
}

Result<void> Runner::exclude_validations(RetryState& retry_state) {
  if (!retry_state.ticket) return {};
  const MonitorScope lock = writer_.acquire_lock();
  ContentionScheduler::Ticket& ticket = *retry_state.ticket;
  services_.scheduler.exclude_validations(ticket);
  if (!ticket.is_upgrading()) return {};
  return fiber_.wait_interruptibly(ticket.get_waiters(), [&] { return !ticket.is_upgrading(); });
}

Failure Runner::make_loss_error(const Outcome& outcome) const {
  const AbortReason reason = outcome.kind == Outcome::Kind::kBlocked
                                 ? AbortReason{.page = outcome.blocked_pages.front(),
                                               .conflicting_slot = writer_.get_slot()}
                                 : outcome.reason;
  switch (reason.cause) {
    case AbortCause::kNoQuorum:
      return make_no_quorum_error();
    case AbortCause::kPredecessorAborted:
      return make_conflict_error("the abort of a transaction that this one followed");
    case AbortCause::kSchemaChanged:
      return make_conflict_error("a concurrent schema change");
    case AbortCause::kMembershipChanged:
      return make_conflict_error("a change of the cluster's membership");
    case AbortCause::kWriterRecovered:
      return make_conflict_error("a recovery of this writer");
    case AbortCause::kInterrupted:
    case AbortCause::kPageConflict:
      break;
  }
  const PageAccess* const access = outcome.find_lost_access();
  if (access != nullptr && is_lock_guard_tree(access->tree)) {
    return make_conflict_error("a concurrent shared lock or foreign key check of a locked row");
  }
  const std::string conflicting_writer = writer_.get_writer_name(
      reason.speculation_author ? reason.speculation_author : reason.conflicting_slot);
  return make_conflict_error(
      fmt::format("concurrent update of {} on {}",
                  access != nullptr && describe_tree_ ? describe_tree_(access->tree) : "a page",
                  conflicting_writer.empty() ? "an unknown writer" : conflicting_writer));
}

std::vector<PageId> Runner::Outcome::get_lost_pages() const {
  if (kind == Kind::kBlocked) return blocked_pages;
  if (kind == Kind::kAborted && reason.cause == AbortCause::kPageConflict) return {reason.page};
  return {};
}

const PageAccess* Runner::Outcome::find_lost_access() const {
  const PageId page = kind == Kind::kBlocked ? blocked_pages.front() : reason.page;
  const PageAccess* const access = write_set->find_access(page);
  return access == nullptr || access->is_private ? nullptr : access;
}

}  // namespace quorate
