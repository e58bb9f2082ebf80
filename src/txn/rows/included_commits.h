#pragma once

#include <optional>
#include <vector>

#include "btree/page_source.h"
#include "txn/client_fiber.h"

namespace quorate {

// The pending commits that one view includes (S8).
class IncludedCommits {
 public:
  IncludedCommits() = default;
  IncludedCommits(const PageReader& reader, PendingCommitList list, const ReadState& state)
      : list_(std::move(list)), reader_(&reader), recovery_count_(state.start.recovery_count) {}

  // Returns the last version of page that the included attempts commit, or nothing if the version
  // at snapshot is the one to read. May suspend fiber briefly, and takes the writer's lock if an
  // attempt does not commit. For key, see ReadView::PointRead.
  std::optional<PageHandle> read_page(ClientFiber& fiber, const Snapshot& snapshot, PageId page,
                                      std::optional<std::string_view> key);

  // Returns the attempt that read_page would read from, wait for or replace, or nullptr. Requires
  // the latch of entry, which is that of page, but not the writer's lock.
  [[nodiscard]] const AttemptRef* find_last_author(const Snapshot& snapshot, PageId page,
                                                   const PageEntry& entry,
                                                   std::optional<std::string_view> key) const;
  // Requires that author has committed.
  static PageHandle get_written_page(const Attempt& author, PageId page);

  [[nodiscard]] bool is_empty() const { return list_.commits.empty(); }

  // A recovery removes appended attempts from the undecided pages, although they may still commit.
  [[nodiscard]] bool has_writer_recovered() const {
    return !is_empty() && reader_->get_recovery_count() != recovery_count_;
  }

 private:
  // No read has seen an uncommitted attempt, so they can leave the view at any time, but only
  // together, because some may follow others.
  void exclude_uncommitted();
  // The result has, for each aborted attempt, those that repeat its splits.
  [[nodiscard]] std::vector<PendingCommit> list_unaborted() const;
  void replace_list(std::vector<PendingCommit> commits);

  PendingCommitList list_;
  const PageReader* reader_ = nullptr;
  std::uint64_t recovery_count_ = 0;
};

}  // namespace quorate
