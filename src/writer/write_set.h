#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <memory>
#include <string>
#include <vector>

#include "page/page.h"
#include "protocol/log_entry.h"
#include "writer/used_keys.h"

namespace quorate {

// What an attempt does to one page.
struct PageAccess {
  PageId page = PageId::kNone;
  TreeId tree = PageId::kNone;
  PageVersion base_version = 0;
  PageId base_right_sibling = PageId::kNone;
  RecordKind kind = RecordKind::kWrite;
  // Allocated by the transaction, so no other one can touch it.
  bool is_private = false;
  // See page/keyed_redo.h.
  bool has_keyed_redo = false;
  // For a write: the page before, the change, and the page after.
  PageRef base_image;
  std::string redo;
  PageRef image;

  // Returns whether this write splits or merges the page.
  [[nodiscard]] bool changes_link() const {
    return image->get_right_sibling() != base_right_sibling;
  }

  [[nodiscard]] Record to_record() const { return {page, base_version, kind, redo}; }
};

struct PageRead {
  PageId page = PageId::kNone;
  PageVersion version = 0;
  // Set only in a KeyRead.
  PageId right_sibling = PageId::kNone;
};

class Attempt;
using AttemptRef = std::shared_ptr<const Attempt>;

// An undecided page version that an execution has read, and its author.
struct Predecessor {
  AttemptRef attempt;
  // One of the pages of attempt. Null stands for all of them.
  const PageAccess* write = nullptr;
  // Set if the execution depends only on its UsedKeys of this tree, and not on the whole page.
  TreeId tree = PageId::kNone;
  // The result of Attempt::get_revision at the time of the read.
  std::uint32_t revision = 0;

  [[nodiscard]] bool is_voting() const;
  // Returns whether the version that was read may have included a change that has been aborted.
  [[nodiscard]] bool is_stale() const;
};

using Predecessors = absl::InlinedVector<Predecessor, 2>;

// The state of the writer in which an execution began. It cannot commit across a recovery, or
// across a change to the definition of a tree that it uses (C1).
struct ExecutionStart {
  std::uint64_t recovery_count = 0;
  std::uint64_t schema_version = 0;

  bool operator==(const ExecutionStart&) const = default;
};

// What one execution of a transaction asks to commit.
struct WriteSet {
  ExecutionStart start;
  Priority priority = 0;
  // At most one per page, in page order.
  absl::InlinedVector<PageAccess, 4> pages;
  std::vector<TreeId> altered_trees;
  // No transaction may read its pages before it commits.
  bool is_hidden = false;
  // No rival may speculate on its pages, because the rival's own change record would have to wait.
  bool has_change_record = false;
  // It writes only pages that nothing refers to yet. See streamed_entry.h.
  bool is_spill = false;
  // Other writers are probably waiting for it, so its messages are not held back for batching.
  bool is_urgent = false;
  // Snapshots may include it before it commits (S8).
  bool is_awaitable = false;
  // Its transaction has committed new pages ahead of it.
  bool has_spilled = false;
  // It changes no row, or its transaction has the turn of every row that it has used (Q4).
  bool has_row_turns = false;
  // It belongs to no transaction. See ChainRepair.
  bool is_no_op = false;
  // W3. Cleared when its own attempt stops voting.
  Predecessors predecessors;
  // Without them, it aborts with any predecessor (W16).
  std::shared_ptr<const UsedKeys> used_keys;
  // If it may have built on a speculation: the leaves that it read and did not write.
  std::vector<PageRead> speculative_reads;

  [[nodiscard]] bool is_empty() const { return pages.empty() && altered_trees.empty(); }

  [[nodiscard]] bool has_writes() const {
    return std::ranges::find(pages, RecordKind::kWrite, &PageAccess::kind) != pages.end() ||
           !altered_trees.empty();
  }

  // Returns nullptr unless it writes or validates page.
  [[nodiscard]] const PageAccess* find_access(PageId page) const {
    const auto* const access = std::ranges::lower_bound(pages, page, {}, &PageAccess::page);
    return access != pages.end() && access->page == page ? access : nullptr;
  }

  // Converts the redo of each write whose base version may yet be rebuilt (W16).
  void address_chained_redo_by_key();

  [[nodiscard]] std::size_t get_redo_bytes() const {
    std::size_t bytes = 0;
    for (const PageAccess& access : pages) {
      bytes += sizeof(Record) + access.redo.size();
    }
    return bytes;
  }
};

}  // namespace quorate
