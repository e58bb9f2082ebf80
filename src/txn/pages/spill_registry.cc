#include "txn/pages/spill_registry.h"

#include "base/codec.h"
#include "base/probe.h"
#include "btree/merge.h"
#include "txn/client_fiber.h"
#include "txn/conflict_error.h"
#include "txn/internal_records.h"
#include "txn/internal_trees.h"
#include "txn/runner.h"

namespace quorate {
namespace {

// Keeps an entry below kMaxEntryBytes.
constexpr std::size_t kPagesPerEntry = 256;
// A load adds several entries per round trip, so the list would grow if a commit removed only one.
constexpr std::size_t kMaxRemovedEntryCount = 64;
// A slow replica must not stop large transactions. If this is not enough, it gets a gap.
// A registration of less than a full spill waits for its share of this.
constexpr std::uint64_t kMaxLagWaitTicks = 50;

Result<void> free_pages(PageTransaction& transaction, TreeId list, std::span<const PageId> pages) {
  return transaction.restructure(list, [&](PageSource& source) -> Result<void> {
    source.prefetch_pages(pages);
    for (const PageId page : pages) {
      PROBE("txn.freed_spilled_page");
      free_page(source, TRY(transaction.read_unreachable_page(page)));
    }
    return {};
  });
}

// Release 0.3.0 stored its key markers in the same trees. Their keys are shorter.
bool is_spill_key(std::string_view key) {
  return key.size() == make_spill_key(PageId::kNone, PageId::kNone).size();
}

Result<SpillEntry> decode_spill_entry(std::string_view key, std::string_view value) {
  SpillEntry entry = TRY(decode<SpillEntry>(value));
  if (entry.pages.empty() || key != make_spill_key(entry.commit_marker, entry.pages.front()) ||
      entry.writer_epoch.slot >= kSlotCount) {
    return make_error(ErrorCode::kDataCorrupted, "spill entry {} has an invalid value", key);
  }
  return entry;
}

}  // namespace

WriterEpoch SpillRegistry::get_writer_epoch() const {
  return {.slot = services_.writer.get_slot(), .epoch = services_.writer.get_epoch()};
}

void SpillRegistry::record_replica_lag() {
  lag_end_tick_ = services_.writer.get_context().get_tick_count() + 2 * kTicksPerHeartbeat;
}

void SpillRegistry::wait_for_lagging_replicas(std::size_t page_count) const {
  Writer& writer = services_.writer;
  const NodeContext& context = writer.get_context();
  if (context.get_tick_count() >= lag_end_tick_) return;
  PROBE("txn.waited_for_lagging_replica");
  const std::uint64_t timeout_tick =
      context.get_tick_count() +
      kMaxLagWaitTicks * std::min(page_count, get_spill_page_count()) / get_spill_page_count();
  ClientFiber(writer).wait_until(writer.get_progress_waiters(), [&] {
    return context.get_tick_count() >= std::min(lag_end_tick_, timeout_tick);
  });
}

Result<void> SpillRegistry::register_pages(TreeId commit_marker, const std::vector<PageId>& pages,
                                           std::uint64_t recovery_count) {
  const auto [marker, is_new] = open_commit_markers_.try_emplace(commit_marker);
  if (is_new) {
    marker->second =
        get_spilled_page_tree(get_writer_epoch().slot, next_list_index_++ % kSpillListsPerSlot);
  }
  const TreeId list = marker->second;
  wait_for_lagging_replicas(pages.size());
  return Runner(services_).run_prerequisite([&](PageTransaction& transaction) -> Result<void> {
    // F2: after a lost epoch, another process may have allocated the same ids for live pages.
    if (services_.writer.get_pipeline().get_recovery_count() != recovery_count) {
      return make_conflict_error("a recovery of this writer");
    }
    SpillEntry entry{.commit_marker = commit_marker, .writer_epoch = get_writer_epoch()};
    for (std::span rest = pages; !rest.empty(); rest = rest.subspan(entry.pages.size())) {
      entry.pages.assign(rest.begin(), std::ranges::next(rest.begin(), kPagesPerEntry, rest.end()));
      TRY(transaction.put(list, make_spill_key(commit_marker, rest.front()), encode(entry)));
    }
    return {};
  });
}

bool SpillRegistry::is_reclaimable(const SpillEntry& entry) const {
  if (entry.writer_epoch == get_writer_epoch())
    return !open_commit_markers_.contains(entry.commit_marker);
  const EntryHeader& applied = services_.writer.get_applier().get_applied(entry.writer_epoch.slot);
  return applied.position.epoch > entry.writer_epoch.epoch &&
         (entry.writer_epoch.slot == get_writer_epoch().slot ||
          applied.kind == EntryKind::kCloseMarker);
}

Result<std::optional<SpillRegistry::ListEntry>> SpillRegistry::find_reclaimable_entry(
    Transaction& transaction, TreeId tree) const {
  for (KeyRange range;;) {
    const auto cursor = transaction.scan(tree, range, ScanDirection::kForward, ReadMode::kSnapshot);
    if (!TRY(cursor->advance())) return std::nullopt;
    std::string key(cursor->get_key());
    if (!is_spill_key(key)) return ListEntry{.key = std::move(key)};
    SpillEntry entry = TRY(decode_spill_entry(key, cursor->get_value()));
    if (is_reclaimable(entry)) return ListEntry{std::move(key), std::move(entry)};
    range.begin = make_spill_key(get_next_page(entry.commit_marker), PageId::kNone);
  }
}

Result<bool> SpillRegistry::reclaim_pages(PageTransaction& transaction) {
  const std::size_t first_index = next_reclaimed_index_++;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    const EntryHeader& applied = services_.writer.get_applier().get_applied(slot);
    const bool has_lost_writer =
        applied.kind == EntryKind::kCloseMarker && applied.position.epoch > 0;
    if (slot != get_writer_epoch().slot && !has_lost_writer) continue;
    // The first list varies, so that a busy one does not starve the others.
    for (std::size_t index = first_index; index < first_index + kSpillListsPerSlot; ++index) {
      const TreeId list = get_spilled_page_tree(slot, index % kSpillListsPerSlot);
      if (TRY(reclaim_pages(transaction, list))) return true;
    }
  }
  return reclaim_pages(transaction, kSpilledPageTree);
}

// Entries can be small, and a commit for each would tie the rate to the latency of the network.
Result<bool> SpillRegistry::reclaim_pages(PageTransaction& transaction, TreeId tree) {
  std::size_t entry_count = 0;
  for (std::size_t freed_count = 0;
       freed_count < kPagesPerEntry && entry_count < kMaxRemovedEntryCount; ++entry_count) {
    const std::optional<ListEntry> listed = TRY(find_reclaimable_entry(transaction, tree));
    if (!listed) break;
    TRY(transaction.erase(tree, listed->key));
    const std::optional<SpillEntry>& entry = listed->spill;
    if (!entry) {
      PROBE("txn.erased_old_key_marker");
      continue;
    }
    // Validated, because the commit may be undecided or after the snapshot.
    if (TRY(transaction.get(entry->commit_marker, "", ReadMode::kValidated))) continue;
    freed_count += entry->pages.size();
    TRY(free_pages(transaction, tree, entry->pages));
  }
  return entry_count > 0;
}

}  // namespace quorate
