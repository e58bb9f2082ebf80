#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "page/page.h"
#include "protocol/log_entry.h"
#include "writer/wait_list.h"

namespace quorate {

// What an attempt does to one page.
struct PageAccess {
  PageId page = PageId::kNone;
  TreeId tree = PageId::kNone;
  PageVersion base_version = 0;
  RecordKind kind = RecordKind::kWrite;
  // Allocated by the transaction, so no other one can touch it.
  bool is_private = false;
  // For a write: the page before, the change, and the page after.
  PageRef base_image;
  std::string redo;
  PageRef image;

  [[nodiscard]] Record to_record() const { return {page, base_version, kind, redo}; }
};

struct PageRead {
  PageId page = PageId::kNone;
  PageVersion version = 0;
};

enum class AttemptState : std::uint8_t {
  kVoting,
  // In a log entry that is not known to be chosen.
  kAppended,
  // An attempt without writes is committed as soon as it has been validated.
  kCommitted,
  kAborted,
  // The log was truncated past the attempt's entry while this writer was cut off.
  kUnknown,
};

enum class AbortCause : std::uint8_t {
  kPageConflict,
  kPredecessorAborted,
  kSchemaChanged,
  // The writer lost its epoch, or fell behind the logs or the replicas' vote floor.
  kWriterRecovered,
  kMembershipChanged,
  kNoQuorum,
  kInterrupted,
};

struct AbortReason {
  AbortCause cause = AbortCause::kPageConflict;
  // Set for kPageConflict.
  PageId page = PageId::kNone;
  std::optional<Slot> rival;
};

struct Attempt;
using AttemptRef = std::shared_ptr<Attempt>;

// One try at committing a transaction.
struct Attempt {
  // --- Set by the submitter ---
  Priority priority = 0;
  // At most one per page, in page order.
  absl::InlinedVector<PageAccess, 4> pages;
  std::vector<TreeId> altered_trees;
  // No transaction may read its pages before it commits.
  bool is_hidden = false;
  // Other writers are probably waiting for it, so its messages are not held back for batching.
  bool is_urgent = false;
  // The undecided attempts whose pages it read (W3). Cleared when it leaves kVoting.
  absl::InlinedVector<AttemptRef, 2> predecessors;

  // If it may have built on a speculation: the leaves that it read and did not write.
  std::vector<PageRead> speculative_reads;

  // --- Set by the commit pipeline ---
  AttemptSequence sequence = 0;
  AttemptState state = AttemptState::kVoting;
  // See PendingCommits.
  bool is_awaitable = false;
  // Appended long ago. It may still commit.
  bool is_overdue = false;
  // Set ahead of the state, to mark the attempt for the next sweep.
  std::optional<AbortReason> abort_reason;
  LogIndex log_index = 0;
  // Notified when is_settled becomes true.
  WaitList on_settled;

  [[nodiscard]] bool is_settled() const { return state > AttemptState::kAppended || is_overdue; }

  // Returns nullptr unless the attempt writes or validates page.
  [[nodiscard]] const PageAccess* find_access(PageId page) const {
    const auto* const access = std::ranges::lower_bound(pages, page, {}, &PageAccess::page);
    return access != pages.end() && access->page == page ? access : nullptr;
  }

  [[nodiscard]] std::size_t get_redo_bytes() const {
    std::size_t bytes = 0;
    for (const PageAccess& access : pages) {
      bytes += sizeof(Record) + access.redo.size();
    }
    return bytes;
  }

  void settle(AttemptState final_state) {
    state = final_state;
    predecessors.clear();
    on_settled.notify_all();
  }
};

}  // namespace quorate
