#pragma once

// A transaction that may see committed data only would lose to every attempt on its pages that was
// submitted, but not yet committed, when it began. Its view therefore includes those attempts, and
// a read of one of their pages waits for the outcome (S8).

#include <deque>
#include <optional>
#include <vector>

#include "btree/page_source.h"
#include "txn/client_fiber.h"

namespace quorate {

struct PendingCommit {
  AttemptRef attempt;
  // A Bloom filter of the pages that it writes, so that a search rarely touches the attempt.
  std::uint64_t page_filter = 0;
};

// This writer's undecided attempts that views may include. Closed under predecessors.
class PendingCommits {
 public:
  static bool is_awaitable(const WriteSet& write_set);

  // Requires that attempt has just been submitted.
  void add(const AttemptRef& attempt);
  void remove_decided();

  // Returns the oldest attempts, in submission order.
  [[nodiscard]] std::vector<PendingCommit> list_attempts() const;

 private:
  std::deque<PendingCommit> attempts_;
};

// The pending commits that one view includes.
class IncludedCommits {
 public:
  IncludedCommits() = default;
  IncludedCommits(const PageReader& reader, const PendingCommits& pending)
      : attempts_(pending.list_attempts()),
        reader_(&reader),
        recovery_count_(reader_->get_recovery_count()) {}

  // Returns the last version of page that the included attempts commit, or nothing if the version
  // at snapshot is the one to read. May suspend fiber briefly. For key, see ReadView::PointRead.
  std::optional<PageHandle> read_page(ClientFiber& fiber, const Snapshot& snapshot, PageId page,
                                      std::optional<std::string_view> key);

  // Returns the attempt that read_page would read from, wait for or replace, or nullptr. Requires
  // the latch of entry, which is that of page, but not the writer's lock.
  [[nodiscard]] const Attempt* find_last_author(const Snapshot& snapshot, PageId page,
                                                const PageEntry& entry,
                                                std::optional<std::string_view> key) const;
  // Requires that author has committed.
  static PageHandle get_written_page(const Attempt& author, PageId page);

  // Call when the view moves to snapshot, which may have later versions of their pages.
  void remove_applied(const Snapshot& snapshot);

  [[nodiscard]] bool is_empty() const { return attempts_.empty(); }

  // A recovery removes appended attempts from the undecided pages, although they may still commit.
  // Unlike read_page, this does not need the writer's lock.
  [[nodiscard]] bool has_writer_recovered() const {
    return !is_empty() && reader_->get_recovery_count() != recovery_count_;
  }

 private:
  // No read has seen an uncommitted attempt, so they can leave the view at any time, but only
  // together, because some may follow others.
  void exclude_uncommitted(const Snapshot& snapshot);
  // Replaces each aborted attempt by those that repeat its splits.
  void replace_aborted(const Snapshot& snapshot);

  std::vector<PendingCommit> attempts_;
  const PageReader* reader_ = nullptr;
  std::uint64_t recovery_count_ = 0;
};

}  // namespace quorate
