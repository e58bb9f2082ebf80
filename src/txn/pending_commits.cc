#include "txn/pending_commits.h"

#include <algorithm>

#include "base/probe.h"

namespace quorate {
namespace {

// Together they bound the work of starting a transaction, and the page versions that it retains.
constexpr std::size_t kMaxAttemptCount = 256;
constexpr std::size_t kMaxPageCount = 32;

constexpr std::uint64_t kWaitTicks = 5;

bool is_undecided(const AttemptRef& attempt) {
  return attempt->state <= AttemptState::kAppended;
}

bool is_awaitable(const Attempt& attempt) {
  // Every search would wait for an attempt that writes an internal page.
  const auto is_internal_write = [](const PageAccess& access) {
    return access.kind == RecordKind::kWrite && !access.image->is_leaf();
  };
  const auto can_be_included = [](const AttemptRef& predecessor) {
    return predecessor->is_awaitable || predecessor->state == AttemptState::kCommitted;
  };
  return !attempt.is_hidden && attempt.pages.size() <= kMaxPageCount &&
         std::ranges::none_of(attempt.pages, is_internal_write) &&
         std::ranges::all_of(attempt.predecessors, can_be_included);
}

const PageAccess* find_write(const Attempt& attempt, PageId page) {
  const PageAccess* const access = attempt.find_access(page);
  return access != nullptr && access->kind == RecordKind::kWrite ? access : nullptr;
}

}  // namespace

void PendingCommits::add(const AttemptRef& attempt) {
  while (!attempts_.empty() && !is_undecided(attempts_.front())) {
    attempts_.pop_front();
  }
  attempt->is_awaitable = is_awaitable(*attempt);
  if (attempt->is_awaitable) attempts_.push_back(attempt);
}

std::vector<AttemptRef> PendingCommits::list_attempts() const {
  std::vector<AttemptRef> attempts;
  for (const AttemptRef& attempt : attempts_) {
    if (attempts.size() == kMaxAttemptCount) break;
    if (is_undecided(attempt)) attempts.push_back(attempt);
  }
  return attempts;
}

std::optional<PageHandle> IncludedCommits::read_page(const Writer& writer, ClientFiber& fiber,
                                                     const Snapshot& snapshot, PageId page) {
  // A recovery removes appended attempts from the undecided pages, although they may still commit.
  if (writer.get_recovery_count() != recovery_count_) exclude_uncommitted();
  const CommittedPage* const newest = writer.get_cache().find_version(page);
  if (newest != nullptr && snapshot.includes(newest->origin) &&
      writer.get_undecided().find_newest_write(page) == nullptr) {
    return std::nullopt;
  }
  while (true) {
    const auto last = std::find_if(attempts_.rbegin(), attempts_.rend(), [&](const auto& attempt) {
      return attempt->state != AttemptState::kAborted && find_write(*attempt, page) != nullptr;
    });
    if (last == attempts_.rend()) return std::nullopt;
    Attempt& attempt = **last;
    if (attempt.state == AttemptState::kCommitted) {
      const PageAccess& write = *find_write(attempt, page);
      return PageHandle{.id = page, .version = write.base_version + 1, .image = write.image};
    }
    PROBE("txn.waited_for_pending_commit");
    fiber.wait_for_outcome(attempt, kWaitTicks);
    if (attempt.state != AttemptState::kCommitted && attempt.state != AttemptState::kAborted) {
      PROBE("txn.excluded_pending_commits");
      exclude_uncommitted();
    }
  }
}

void IncludedCommits::remove_applied(const Writer& writer, const Snapshot& snapshot) {
  std::erase_if(attempts_, [&](const AttemptRef& attempt) {
    return attempt->state == AttemptState::kCommitted &&
           snapshot.includes({.slot = writer.get_slot(), .index = attempt->log_index});
  });
}

void IncludedCommits::exclude_uncommitted() {
  std::erase_if(attempts_, [](const AttemptRef& attempt) {
    return attempt->state != AttemptState::kCommitted;
  });
}

}  // namespace quorate
