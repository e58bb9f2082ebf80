#include "txn/rows/pending_commits.h"

#include <algorithm>

#include "base/probe.h"
#include "btree/search.h"

namespace quorate {
namespace {

// Together they bound the work of starting a transaction, and the page versions that it retains.
constexpr std::size_t kMaxAttemptCount = 256;
constexpr std::size_t kMaxPageCount = 32;

constexpr std::uint64_t kWaitTicks = 5;

std::uint64_t get_filter_bits(PageId page) {
  const std::uint64_t hash = hash_page(page);
  return 1ULL << (hash >> 58U) | 1ULL << (hash >> 52U & 63U);
}

const PageAccess* find_write(const Attempt& attempt, PageId page) {
  const PageAccess* const access = attempt.find_access(page);
  return access != nullptr && access->kind == RecordKind::kWrite ? access : nullptr;
}

bool affects_key(const PageAccess& write, std::string_view key) {
  return !has_same_entry(*write.base_image, *write.image, key);
}

PendingCommit make_pending_commit(const AttemptRef& attempt) {
  std::uint64_t page_filter = 0;
  for (const PageAccess& access : attempt->pages) {
    if (access.kind == RecordKind::kWrite) page_filter |= get_filter_bits(access.page);
  }
  return {attempt, page_filter};
}

// Appends pending or, if it has aborted, the attempts that repeat its splits. Only their links lead
// to the entries that its successors have put in the new pages (W16).
void append_unaborted(const PendingCommit& pending, std::vector<PendingCommit>& output) {
  if (!pending.attempt->is_aborted()) output.push_back(pending);
  for (const AttemptRef& split : pending.attempt->get_kept_splits()) {
    append_unaborted(make_pending_commit(split), output);
  }
}

bool has_undecided_part(const AttemptRef& attempt) {
  return attempt->is_undecided() ||
         std::ranges::any_of(attempt->get_kept_splits(), has_undecided_part);
}

}  // namespace

bool PendingCommits::is_awaitable(const WriteSet& write_set) {
  // Every search would wait for an attempt that writes an internal page.
  const auto is_internal_write = [](const PageAccess& access) {
    return access.kind == RecordKind::kWrite && !access.image->is_leaf();
  };
  const auto can_be_included = [](const Predecessor& predecessor) {
    return predecessor.attempt->is_awaitable || predecessor.attempt->is_committed();
  };
  return !write_set.is_hidden && write_set.pages.size() <= kMaxPageCount &&
         std::ranges::none_of(write_set.pages, is_internal_write) &&
         std::ranges::all_of(write_set.predecessors, can_be_included);
}

void PendingCommits::remove_decided() {
  while (!attempts_.empty() && !has_undecided_part(attempts_.front().attempt)) {
    attempts_.pop_front();
  }
}

void PendingCommits::add(const AttemptRef& attempt) {
  if (!attempt->is_awaitable || !attempt->is_undecided()) return;
  attempts_.push_back(make_pending_commit(attempt));
}

std::vector<PendingCommit> PendingCommits::list_attempts() const {
  std::vector<PendingCommit> attempts;
  attempts.reserve(std::min(attempts_.size(), kMaxAttemptCount));
  for (const PendingCommit& pending : attempts_) {
    if (attempts.size() == kMaxAttemptCount) break;
    if (has_undecided_part(pending.attempt)) attempts.push_back(pending);
  }
  return attempts;
}

const Attempt* IncludedCommits::find_last_author(const Snapshot& snapshot, PageId page,
                                                 const PageEntry& entry,
                                                 std::optional<std::string_view> key) const {
  if (entry.has_version && snapshot.includes(entry.newest.origin) &&
      entry.find_newest_write() == nullptr) {
    return nullptr;
  }
  const std::uint64_t page_bits = get_filter_bits(page);
  for (const auto& [attempt, page_filter] : std::views::reverse(attempts_)) {
    if ((page_filter & page_bits) != page_bits) continue;
    const PageAccess* const write = find_write(*attempt, page);
    if (write == nullptr) continue;
    if (write->is_private || write->changes_link()) return attempt.get();
    if (attempt->is_aborted()) continue;
    // The latch protects the base image of a write only while entry lists it.
    const auto undecided = entry.get_undecided_accesses();
    if (!key || attempt->is_committed() ||
        std::ranges::find(undecided, write, &UndecidedAccess::page) == undecided.end() ||
        affects_key(*write, *key)) {
      return attempt.get();
    }
  }
  return nullptr;
}

PageHandle IncludedCommits::get_written_page(const Attempt& author, PageId page) {
  const PageAccess& write = *find_write(author, page);
  return {.id = page, .version = write.base_version + 1, .image = write.image};
}

std::optional<PageHandle> IncludedCommits::read_page(ClientFiber& fiber, const Snapshot& snapshot,
                                                     PageId page,
                                                     std::optional<std::string_view> key) {
  if (has_writer_recovered()) exclude_uncommitted(snapshot);
  while (true) {
    const Attempt* const author = reader_->visit_page(
        page, [&](const PageEntry& entry) { return find_last_author(snapshot, page, entry, key); });
    if (author == nullptr) return std::nullopt;
    const Attempt& attempt = *author;
    if (attempt.is_committed()) return get_written_page(attempt, page);
    if (attempt.is_aborted()) {
      replace_aborted(snapshot);
      continue;
    }
    PROBE("txn.waited_for_pending_commit");
    fiber.wait_for_outcome(attempt, kWaitTicks);
    if (!attempt.is_committed() && !attempt.is_aborted()) {
      PROBE("txn.excluded_pending_commits");
      exclude_uncommitted(snapshot);
    }
  }
}

void IncludedCommits::remove_applied(const Snapshot& snapshot) {
  std::erase_if(attempts_, [&](const PendingCommit& pending) {
    const AttemptRef& attempt = pending.attempt;
    return attempt->is_committed() &&
           snapshot.includes({.slot = reader_->get_slot(), .index = attempt->get_log_index()});
  });
}

void IncludedCommits::replace_aborted(const Snapshot& snapshot) {
  for (const PendingCommit& pending : std::exchange(attempts_, {})) {
    append_unaborted(pending, attempts_);
  }
  remove_applied(snapshot);
}

void IncludedCommits::exclude_uncommitted(const Snapshot& snapshot) {
  replace_aborted(snapshot);
  std::erase_if(attempts_,
                [](const PendingCommit& pending) { return !pending.attempt->is_committed(); });
}

}  // namespace quorate
