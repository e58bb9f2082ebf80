#include "writer/undecided_pages.h"

#include <algorithm>

namespace quorate {

std::span<const UndecidedAccess> UndecidedPages::find_accesses(PageId page) const {
  const PageEntry* const entry = pages_.find(page);
  if (entry == nullptr) return {};
  return entry->get_undecided_accesses();
}

const UndecidedAccess* UndecidedPages::find_newest_write(PageId page) const {
  const PageEntry* const entry = pages_.find(page);
  return entry == nullptr ? nullptr : entry->find_newest_write();
}

const UndecidedAccess* UndecidedPages::find_readable_write(PageId page) const {
  const PageEntry* const entry = pages_.find(page);
  return entry == nullptr ? nullptr : entry->find_readable_write();
}

void UndecidedPages::add(const AttemptRef& attempt) {
  ++change_count_;
  for (const PageAccess& access : attempt->pages) {
    const auto shard = pages_.latch_shard(access.page);
    PageEntry& entry = (*shard)[access.page];
    if (access.kind == RecordKind::kWrite) pages_.invalidate_copies(access.page, entry);
    std::unique_ptr<UndecidedAccesses>& accesses = entry.undecided_accesses;
    if (!accesses) accesses = std::make_unique<UndecidedAccesses>();
    accesses->push_back({.attempt = attempt,
                         .page = &access,
                         .change_count = change_count_,
                         .is_write = access.kind == RecordKind::kWrite,
                         .is_hidden = attempt->is_hidden});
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
    PageEntry* const entry = shard->find(access.page);
    if (entry == nullptr || !entry->undecided_accesses) continue;
    UndecidedAccesses& accesses = *entry->undecided_accesses;
    const auto* const own = std::ranges::find(accesses, &access, &Access::page);
    if (own != accesses.end()) accesses.erase(own);
    if (!accesses.empty()) continue;
    entry->undecided_accesses.reset();
    if (!entry->has_version) shard->erase(access.page);
  }
}

void UndecidedPages::replace_write(const PageAccess& old_write, const AttemptRef& attempt,
                                   const PageAccess& new_write) {
  ++removal_count_;
  const auto shard = pages_.latch_shard(old_write.page);
  UndecidedAccesses& accesses = *shard->find(old_write.page)->undecided_accesses;
  auto* const access = std::ranges::find(accesses, &old_write, &Access::page);
  CHECK(access != accesses.end());
  access->attempt = attempt;
  access->page = &new_write;
}

void UndecidedPages::replace_images(PageAccess& write, PageRef base_image, PageRef image) {
  ++removal_count_;
  const auto shard = pages_.latch_shard(write.page);
  write.base_image = std::move(base_image);
  write.image = std::move(image);
}

void UndecidedPages::clear() {
  ++change_count_;
  ++removal_count_;
  pages_.erase_if([](PageId /*page*/, PageEntry& entry) {
    entry.undecided_accesses.reset();
    return !entry.has_version;
  });
}

}  // namespace quorate
