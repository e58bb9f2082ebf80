#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>

#include "txn/pages/read_view.h"
#include "txn/pages/spill_registry.h"
#include "txn/pages/write_buffer.h"

namespace quorate {

// Allocates the new pages of one execution, and commits them ahead of it once there are many.
// Nothing refers to them until the transaction commits, so that is invisible, and a bulk load needs
// neither much memory nor a huge log entry.
class PageSpiller {
 public:
  PageSpiller(Writer& writer, ClientFiber& fiber, ReadView& view, WriteBuffer& buffer,
              SpillRegistry& registry);
  PageSpiller(const PageSpiller&) = delete;
  PageSpiller& operator=(const PageSpiller&) = delete;
  ~PageSpiller();

  PageId allocate_page();

  // Returns whether page was allocated by this execution.
  [[nodiscard]] bool is_private(PageId page) const { return allocations_.contains(page); }

  // See PageSource::report_filled_leaf.
  void record_filled_leaf(PageId leaf) {
    if (is_private(leaf)) filled_leaves_.insert(leaf);
  }

  void disable_spilling() { may_spill_ = false; }

  // Call after each write. source is the transaction, through which a commit marker is written.
  Result<void> spill_if_due(PageSource& source);

  // Call before each operation. Spills the pages of released savepoints, which spill_if_due cannot
  // while a later savepoint exists.
  Result<void> spill_before_savepoints(PageSource& source);

  // Spills the pages that savepoints have retained, if there are many.
  Result<void> spill_retained_pages(PageSource& source);

  // Suspends until every spill has a result. Fails unless all have committed.
  Result<void> wait_for_spill();

  // Requires a private page that is not in the write buffer.
  Result<PageHandle> read_spilled_page(PageId id);

  [[nodiscard]] bool has_spilled() const { return has_spilled_; }

  // Returns whether a spill failed. The transaction then cannot commit, even after a rollback to a
  // savepoint.
  [[nodiscard]] bool has_lost_pages() const { return has_lost_pages_; }

 private:
  struct Allocation {
    std::uint64_t generation = 0;
    // The SpillRegistry lists the page.
    bool is_registered = false;
    bool is_commit_marker = false;
  };

  Result<void> spill_all_pages(PageSource& source);
  Result<void> spill_pages(PageSource& source, absl::FunctionRef<bool(PageId)> is_selected);
  Result<void> register_pages(PageSource& source, const std::vector<PageAccess>& pages);
  Result<void> submit_pages(std::span<PageAccess> pages);
  Result<void> wait_for_oldest_spill();

  Writer& writer_;
  ClientFiber& fiber_;
  ReadView& view_;
  WriteBuffer& buffer_;
  SpillRegistry& registry_;
  std::uint64_t recovery_count_;

  absl::flat_hash_map<PageId, Allocation> allocations_;
  // Unused ids that are listed with the commit marker of reservation_generation_, so that spilling
  // their pages need not wait for another commit. The last one is used first.
  std::vector<PageId> reserved_pages_;
  std::uint64_t reservation_generation_ = 0;
  // By savepoint generation, because a rollback undoes whole generations. See SpillRegistry.
  std::map<std::uint64_t, TreeId> commit_markers_;
  std::size_t next_spill_page_count_;
  // At the last spill of spill_before_savepoints.
  std::size_t last_allocation_count_ = 0;
  // Recorded since the last spill.
  absl::flat_hash_set<PageId> filled_leaves_;
  // The spills that are being committed while the execution continues, oldest first.
  std::vector<AttemptRef> pending_spills_;
  bool may_spill_ = true;
  bool has_spilled_ = false;
  bool has_lost_pages_ = false;
};

}  // namespace quorate
