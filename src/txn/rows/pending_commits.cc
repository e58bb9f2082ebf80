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
  return write.is_private ||
         write.base_image->get_right_sibling() != write.image->get_right_sibling() ||
         find_value(*write.base_image, key) != find_value(*write.image, key);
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
  while (!attempts_.empty() && !attempts_.front().attempt->is_undecided()) {
    attempts_.pop_front();
  }
}

void PendingCommits::add(const AttemptRef& attempt) {
  if (!attempt->is_awaitable || !attempt->is_undecided()) return;
  std::uint64_t page_filter = 0;
  for (const PageAccess& access : attempt->pages) {
    if (access.kind == RecordKind::kWrite) page_filter |= get_filter_bits(access.page);
  }
  attempts_.push_back({attempt, page_filter});
}

std::vector<PendingCommit> PendingCommits::list_attempts() const {
  std::vector<PendingCommit> attempts;
  attempts.reserve(std::min(attempts_.size(), kMaxAttemptCount));
  for (const PendingCommit& pending : attempts_) {
    if (attempts.size() == kMaxAttemptCount) break;
    if (pending.attempt->is_undecided()) attempts.push_back(pending);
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
    const PageAccess* const write = attempt->is_aborted() ? nullptr : find_write(*attempt, page);
    if (write == nullptr) continue;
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
  if (has_writer_recovered()) exclude_uncommitted();
  while (true) {
    const Attempt* const author = reader_->visit_page(
        page, [&](const PageEntry& entry) { return find_last_author(snapshot, page, entry, key); });
    if (author == nullptr) return std::nullopt;
    const Attempt& attempt = *author;
    if (attempt.is_committed()) return get_written_page(attempt, page);
    PROBE("txn.waited_for_pending_commit");
    fiber.wait_for_outcome(attempt, kWaitTicks);
    if (!attempt.is_committed() && !attempt.is_aborted()) {
      PROBE("txn.excluded_pending_commits");
      exclude_uncommitted();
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

void IncludedCommits::exclude_uncommitted() {
  std::erase_if(attempts_,
                [](const PendingCommit& pending) { return !pending.attempt->is_committed(); });
}

}  // namespace quorate
