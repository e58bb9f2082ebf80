#include "txn/rows/included_commits.h"

#include <algorithm>

#include "base/probe.h"
#include "btree/search.h"

namespace quorate {
namespace {

constexpr Duration kOutcomeTimeout = std::chrono::milliseconds(100);

const PageAccess* find_write(const Attempt& attempt, PageId page) {
  const PageAccess* const access = attempt.find_access(page);
  return access != nullptr && access->kind == RecordKind::kWrite ? access : nullptr;
}

bool affects_key(const PageAccess& write, std::string_view key) {
  return !has_same_entry(*write.base_image, *write.image, key);
}

// Appends pending or, if it has aborted, the attempts that repeat its splits. Only their links lead
// to the entries that its successors have put in the new pages (W16).
void append_unaborted(const PendingCommit& pending, std::vector<PendingCommit>& output) {
  if (!pending.attempt->is_aborted()) output.push_back(pending);
  for (const AttemptRef& split : pending.attempt->get_kept_splits()) {
    append_unaborted(PendingCommit(split), output);
  }
}

}  // namespace

const AttemptRef* IncludedCommits::find_last_author(const Snapshot& snapshot, PageId page,
                                                    const PageEntry& entry,
                                                    std::optional<std::string_view> key) const {
  if (entry.has_version && snapshot.includes(entry.newest.origin) &&
      entry.find_newest_write() == nullptr) {
    return nullptr;
  }
  const std::uint64_t page_bits = PendingCommit::get_filter_bits(page);
  for (const auto& [attempt, page_filter] : std::views::reverse(list_.commits)) {
    if ((page_filter & page_bits) != page_bits) continue;
    const PageAccess* const write = find_write(*attempt, page);
    if (write == nullptr) continue;
    // The snapshot may have a later version of the page.
    if (attempt->is_committed() &&
        snapshot.includes({.slot = reader_->get_slot(), .index = attempt->get_log_index()})) {
      return nullptr;
    }
    if (write->is_private || write->changes_link()) return &attempt;
    if (attempt->is_aborted()) continue;
    // The latch protects the base image of a write only while entry lists it.
    const auto undecided = entry.get_undecided_accesses();
    if (!key || attempt->is_committed() ||
        std::ranges::find(undecided, write, &UndecidedAccess::page) == undecided.end() ||
        affects_key(*write, *key)) {
      return &attempt;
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
  for (bool has_excluded_attempts = false;;) {
    const AttemptRef* const author = reader_->visit_page(
        page, [&](const PageEntry& entry) { return find_last_author(snapshot, page, entry, key); });
    // This follows the search, which a concurrent recovery may have misled.
    if (!has_excluded_attempts && has_writer_recovered()) {
      exclude_uncommitted();
      has_excluded_attempts = true;
      continue;
    }
    if (author == nullptr) return std::nullopt;
    const Attempt& attempt = **author;
    if (attempt.is_committed()) {
      // The session's next snapshot must include the commit, which the holder of the lock
      // publishes.
      const MonitorScope lock(reader_->is_published(attempt) ? Monitor::find_held()
                                                             : &reader_->get_monitor());
      return get_written_page(attempt, page);
    }
    if (attempt.is_aborted()) {
      replace_list(list_unaborted());
      continue;
    }
    PROBE("txn.waited_for_pending_commit");
    fiber.wait_for_outcome(*author, kOutcomeTimeout);
    if (!attempt.is_committed() && !attempt.is_aborted()) {
      PROBE("txn.excluded_pending_commits");
      exclude_uncommitted();
    }
  }
}

std::vector<PendingCommit> IncludedCommits::list_unaborted() const {
  const MonitorScope lock = reader_->acquire_lock();
  std::vector<PendingCommit> commits;
  for (const PendingCommit& pending : list_.commits) {
    append_unaborted(pending, commits);
  }
  return commits;
}

void IncludedCommits::replace_list(std::vector<PendingCommit> commits) {
  const auto owner = std::make_shared<const std::vector<PendingCommit>>(std::move(commits));
  list_ = {owner, *owner};
}

void IncludedCommits::exclude_uncommitted() {
  // No attempt may commit between the tests of its predecessor and of itself.
  const MonitorScope lock = reader_->acquire_lock();
  std::vector<PendingCommit> commits = list_unaborted();
  std::erase_if(commits,
                [](const PendingCommit& pending) { return !pending.attempt->is_committed(); });
  replace_list(std::move(commits));
}

}  // namespace quorate
