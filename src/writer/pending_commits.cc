#include "writer/pending_commits.h"

#include <algorithm>

namespace quorate {
namespace {

// Together they bound the work of a read, and the page versions that a transaction retains.
constexpr std::size_t kMaxAttemptCount = 256;
constexpr std::size_t kMaxPageCount = 32;

bool has_undecided_part(const AttemptRef& attempt) {
  return attempt->is_undecided() ||
         std::ranges::any_of(attempt->get_kept_splits(), has_undecided_part);
}

}  // namespace

PendingCommit::PendingCommit(AttemptRef pending_attempt) : attempt(std::move(pending_attempt)) {
  for (const PageAccess& access : attempt->pages) {
    if (access.kind == RecordKind::kWrite) page_filter |= get_filter_bits(access.page);
  }
}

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

void PendingCommits::add(const AttemptRef& attempt) {
  if (attempt->is_awaitable && attempt->has_writes()) append(PendingCommit(attempt));
}

void PendingCommits::append(PendingCommit pending) {
  if (!oldest_commits_) {
    oldest_commits_ = std::make_shared<std::vector<PendingCommit>>();
    oldest_commits_->reserve(kMaxAttemptCount);
  }
  (oldest_commits_->size() < kMaxAttemptCount ? *oldest_commits_ : later_commits_)
      .push_back(std::move(pending));
}

void PendingCommits::remove_decided() {
  const PendingCommitList oldest = get_list();
  oldest_commits_.reset();
  std::vector<PendingCommit> later = std::exchange(later_commits_, {});
  for (const PendingCommit& pending : oldest.commits) {
    if (has_undecided_part(pending.attempt)) append(pending);
  }
  for (PendingCommit& pending : later) {
    if (has_undecided_part(pending.attempt)) append(std::move(pending));
  }
}

}  // namespace quorate
