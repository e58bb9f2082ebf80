#include "writer/undecided_pages.h"

#include <algorithm>

namespace quorate {
namespace {

using Access = UndecidedPages::Access;

template <typename Predicate>
const Access* find_last_write(std::span<const Access> accesses, Predicate is_eligible) {
  const auto access =
      std::find_if(accesses.rbegin(), accesses.rend(), [&](const Access& candidate) {
        return candidate.page->kind == RecordKind::kWrite && is_eligible(*candidate.attempt);
      });
  return access == accesses.rend() ? nullptr : &*access;
}

}  // namespace

std::span<const Access> UndecidedPages::find_accesses(PageId page) const {
  const auto* const accesses = pages_.find(page);
  if (accesses == nullptr) return {};
  return {accesses->data(), accesses->size()};
}

const Access* UndecidedPages::find_newest_write(PageId page) const {
  return find_last_write(find_accesses(page), [](const Attempt&) { return true; });
}

const Access* UndecidedPages::find_readable_write(PageId page) const {
  return find_last_write(find_accesses(page),
                         [](const Attempt& attempt) { return !attempt.is_hidden; });
}

std::optional<Access> UndecidedPages::copy_readable_write(PageId page) const {
  const auto shard = pages_.latch_shard(page);
  const Access* const write = find_readable_write(page);
  return write == nullptr ? std::nullopt : std::optional(*write);
}

void UndecidedPages::add(const AttemptRef& attempt) {
  ++change_count_;
  for (const PageAccess& access : attempt->pages) {
    const auto shard = pages_.latch_shard(access.page);
    (*shard)[access.page].push_back({attempt, &access, change_count_});
  }
}

void UndecidedPages::remove(const Attempt& attempt) {
  if (std::ranges::count(attempt.pages, RecordKind::kWrite, &PageAccess::kind) > 0) {
    ++removal_count_;
  }
  remove_applied(attempt);
}

void UndecidedPages::remove_applied(const Attempt& attempt) {
  ++change_count_;
  for (const PageAccess& access : attempt.pages) {
    const auto shard = pages_.latch_shard(access.page);
    auto* const accesses = shard->find(access.page);
    if (accesses == nullptr) continue;
    const auto* const own = std::ranges::find(*accesses, &access, &Access::page);
    if (own != accesses->end()) accesses->erase(own);
    if (accesses->empty()) shard->erase(access.page);
  }
}

void UndecidedPages::clear() {
  ++change_count_;
  ++removal_count_;
  pages_.clear();
}

}  // namespace quorate
