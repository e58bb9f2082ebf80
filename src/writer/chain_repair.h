#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "writer/undecided_pages.h"

namespace quorate {

// Takes aborted attempts out of the chains of undecided page versions, and keeps the successors
// that did not use their changes (W16). Such a successor keeps its records and its votes. So each
// aborted version below one of its writes is replaced by a no-op attempt, which commits the same
// version number and changes no entry. If the aborted version was a split, the no-op attempt
// repeats the split, so that the successors on the new page are kept too.
//
// One object serves one pass over the voting attempts, in log order. The aborted ones must stay in
// UndecidedPages until the pass ends. Requires the writer's lock.
class ChainRepair {
 public:
  // overwritten_pages have had another writer's commit since the last pass (W7).
  ChainRepair(UndecidedPages& undecided, absl::flat_hash_set<PageId> overwritten_pages)
      : undecided_(undecided), overwritten_pages_(std::move(overwritten_pages)) {}

  // Call just before attempt is aborted.
  void record_abort(const MutableAttemptRef& attempt, const AbortReason& reason);

  // Rebuilds the pages of attempt, which has a stale predecessor, without the aborted changes.
  // Returns the no-op attempts that must be submitted and logged ahead of it, which are already in
  // UndecidedPages. Returns nothing, and has no effect, if attempt must be aborted.
  std::optional<std::vector<MutableAttemptRef>> try_keep_successor(Attempt& attempt);

 private:
  // What stands for the result of a write that was aborted or rebuilt.
  struct Replacement {
    PageRef old_image;
    // Null if it is unknown, or if the aborted attempt allocated the page.
    PageRef new_image;
    PageVersion new_version = 0;
  };

  struct AbortedWrite {
    MutableAttemptRef attempt;
    const PageAccess* write = nullptr;
    // Of the no-op attempt that would replace it: the page, and then the new page of a split.
    absl::InlinedVector<PageAccess, 1> no_op_writes;
  };

  // A page with an aborted write, after the attempts that the pass has visited.
  struct Chain {
    // As in Replacement.
    PageRef image;
    // The aborted writes since the last one that was kept.
    std::vector<AbortedWrite> gap;
    // The write that split this page off another, while that is in the gap of the other page.
    const PageAccess* aborted_split = nullptr;
    // No later record on the page can be kept.
    bool is_lost = false;
  };

  // Makes the last write in the gap of chain keep its split, if it has one that can be repeated.
  void try_keep_split(Chain& chain);
  [[nodiscard]] bool can_fill_gap(const Chain& chain) const;
  // Replaces the writes of the gap whose base version is below end_version.
  void fill_gap(Chain& chain, PageVersion end_version, std::vector<MutableAttemptRef>& no_ops);
  [[nodiscard]] bool has_same_reads(const Attempt& attempt) const;
  // Returns the result of write on the image of chain, or null if it would have another effect.
  static PageRef rebuild_image(const PageAccess& write, const Chain& chain);
  MutableAttemptRef replace_by_no_op(AbortedWrite& aborted);
  // Returns the last write of a version up to max_version that is undecided.
  [[nodiscard]] std::optional<Predecessor> find_predecessor(const PageAccess& page,
                                                            PageVersion max_version) const;
  void update_predecessors(Attempt& attempt) const;

  UndecidedPages& undecided_;
  absl::flat_hash_set<PageId> overwritten_pages_;
  absl::flat_hash_map<const PageAccess*, Replacement> replacements_;
  absl::flat_hash_map<PageId, Chain> chains_;
};

}  // namespace quorate
