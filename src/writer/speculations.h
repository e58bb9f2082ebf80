#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include "writer/page_cache.h"
#include "writer/undecided_pages.h"

namespace quorate {

// Page versions that a rival has won the votes for but not yet committed. Building on them lets
// this writer's vote round overlap the rival's commit round, which shortens every turn on a hot
// page.
//
// Each is a stand-in attempt at the start of the page's chain. It commits if the log produces the
// same page at the same version (W9), so nothing is assumed about who writes it.
class Speculations {
 public:
  Speculations(const NodeContext& context, PageCache& cache, UndecidedPages& undecided)
      : context_(context), cache_(cache), undecided_(undecided) {}

  [[nodiscard]] bool is_empty() const { return pages_.empty(); }
  [[nodiscard]] std::optional<PageVersion> find_version(PageId page) const;
  [[nodiscard]] std::optional<Slot> find_author(PageId page) const;

  // Speculates on the version that notice announces, if its redo follows the cached version of a
  // leaf that no own attempt is using, and does not split it.
  void start(const TurnNotice& notice);

  // Call after the cache has applied another writer's record. Returns whether the record is within
  // a speculation, and so no conflict.
  bool match_committed_record(const Record& record);

  // Returns whether a speculation has been confirmed or refuted since the last call.
  bool take_has_ended();

  // Returns whether attempt depends on one of those speculations, and a page that it read has a
  // later committed version (W9). A speculation shows only one page of the rival's attempt, so this
  // means that attempt may have seen part of it. Call for every voting attempt, oldest first.
  bool has_stale_read(const Attempt& attempt);

  void handle(const ForeignAbortNotice& notice);
  void abort_all();
  void tick();

 private:
  struct Speculation {
    MutableAttemptRef attempt;
    Slot author = 0;
    std::optional<AttemptId> author_attempt;
    PageVersion base_version = 0;
    PageVersion version = 0;
    std::uint64_t timeout_tick = 0;
  };
  using Pages = absl::btree_map<PageId, Speculation>;

  Pages::iterator end_speculation(Pages::iterator speculation, bool is_confirmed);

  const NodeContext& context_;
  PageCache& cache_;
  UndecidedPages& undecided_;
  Pages pages_;
  // Per author, the last attempt on which a speculation has timed out.
  std::array<std::optional<AttemptId>, kSlotCount> overdue_attempts_;
  // Since the last take_has_ended.
  std::vector<AttemptRef> ended_;
  // The speculations of the last take_has_ended, and the attempts found to depend on them.
  absl::flat_hash_set<const Attempt*> dependents_;
};

}  // namespace quorate
