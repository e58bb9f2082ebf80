#include "txn/spill_registry.h"

#include "base/codec.h"
#include "base/probe.h"
#include "btree/merge.h"
#include "txn/internal_records.h"
#include "txn/internal_trees.h"
#include "txn/runner.h"

namespace quorate {
namespace {

// Keeps an entry below kMaxEntryBytes.
constexpr std::size_t kPagesPerEntry = 256;

Result<void> free_pages(PageSource& source, std::span<const PageId> pages) {
  source.prefetch_pages(pages);
  for (const PageId page : pages) {
    PROBE("txn.freed_spilled_page");
    free_page(source, TRY(source.read_page(page)));
  }
  return {};
}

}  // namespace

WriterTenure SpillRegistry::get_tenure() const {
  return {.slot = services_.writer.get_slot(), .epoch = services_.writer.get_epoch()};
}

Result<void> SpillRegistry::register_pages(TreeId witness, const std::vector<PageId>& pages) {
  open_witnesses_.insert(witness);
  return Runner(services_).run_maintenance({}, [&](PageTransaction& transaction) -> Result<void> {
    SpillEntry entry{.witness = witness, .tenure = get_tenure()};
    for (std::span rest = pages; !rest.empty(); rest = rest.subspan(entry.pages.size())) {
      entry.pages.assign(rest.begin(), std::ranges::next(rest.begin(), kPagesPerEntry, rest.end()));
      TRY(transaction.put(kSpilledPageTree, make_spill_key(witness, rest.front()), encode(entry)));
    }
    return {};
  });
}

bool SpillRegistry::is_reclaimable(const SpillEntry& entry) const {
  if (entry.tenure == get_tenure()) return !open_witnesses_.contains(entry.witness);
  const EntryHeader& applied = services_.writer.get_applier().get_applied(entry.tenure.slot);
  return applied.position.epoch > entry.tenure.epoch &&
         (entry.tenure.slot == get_tenure().slot || applied.kind == EntryKind::kCloseMarker);
}

Result<std::optional<SpillEntry>> SpillRegistry::find_reclaimable_entry(
    Transaction& transaction) const {
  for (KeyRange range;;) {
    const auto cursor =
        transaction.scan(kSpilledPageTree, range, ScanDirection::kForward, ReadMode::kSnapshot);
    if (!TRY(cursor->advance())) return std::nullopt;
    SpillEntry entry = TRY(decode<SpillEntry>(cursor->get_value()));
    if (is_reclaimable(entry)) return entry;
    range.begin = make_spill_key(get_next_page(entry.witness), PageId::kNone);
  }
}

Result<bool> SpillRegistry::reclaim_pages(PageTransaction& transaction) {
  const std::optional<SpillEntry> entry = TRY(find_reclaimable_entry(transaction));
  if (!entry) return false;
  TRY(transaction.erase(kSpilledPageTree, make_spill_key(entry->witness, entry->pages.front())));
  // Validated, because the commit may be undecided or after the snapshot.
  if (TRY(transaction.get(entry->witness, "", ReadMode::kValidated))) return true;
  TRY(transaction.restructure(
      kSpilledPageTree, [&](PageSource& source) { return free_pages(source, entry->pages); }));
  return true;
}

}  // namespace quorate
