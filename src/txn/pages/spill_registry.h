#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "txn/internal_records.h"
#include "txn/transaction_manager.h"

namespace quorate {

class PageTransaction;
struct TransactionServices;

// The volume's list of the pages that large transactions have committed ahead of themselves, so
// that those of a transaction that never commits can be freed. Each slot has several trees, which
// its transactions use in turn, so that concurrent loads do not conflict.
//
// Each listed page has a *commit marker*: a tree that the transaction writes and does not spill.
// The commit marker is therefore non-empty if and only if the transaction, and the part of it that
// allocated the page, has committed.
class SpillRegistry {
 public:
  // A transaction spills its new pages whenever it has buffered spill_page_count more.
  SpillRegistry(TransactionServices& services, std::size_t spill_page_count)
      : services_(services), spill_page_count_(spill_page_count) {}

  [[nodiscard]] std::size_t get_spill_page_count() const { return spill_page_count_; }

  // Lists pages, in a transaction of its own. Precedes their first spill. Fails unless the writer
  // still has the recovery_count at which they were allocated. While a replica lags, it first waits
  // for up to 1 s.
  Result<void> register_pages(TreeId commit_marker, const std::vector<PageId>& pages,
                              std::uint64_t recovery_count);

  void record_replica_lag();

  // Declares that the transaction of commit marker has been submitted or will never be.
  void release_commit_marker(TreeId commit_marker) { open_commit_markers_.erase(commit_marker); }

  // Removes some pages of an ended transaction from the list, and frees them unless it committed.
  // Covers this writer's slot and those without a writer. Returns false if there are none.
  Result<bool> reclaim_pages(PageTransaction& transaction);

 private:
  struct ListEntry {
    std::string key;
    // Absent for a key marker of release 0.3.0, which is only erased.
    std::optional<SpillEntry> spill;
  };

  void wait_for_lagging_replicas(std::size_t page_count) const;
  [[nodiscard]] WriterEpoch get_writer_epoch() const;
  [[nodiscard]] bool is_reclaimable(const SpillEntry& entry) const;
  Result<std::optional<ListEntry>> find_reclaimable_entry(Transaction& transaction,
                                                          TreeId tree) const;
  Result<bool> reclaim_pages(PageTransaction& transaction, TreeId tree);

  TransactionServices& services_;
  std::size_t spill_page_count_;
  // The list of each.
  absl::flat_hash_map<TreeId, TreeId> open_commit_markers_;
  std::size_t next_list_index_ = 0;
  std::size_t next_reclaimed_index_ = 0;
  std::uint64_t lag_end_tick_ = 0;
};

}  // namespace quorate
