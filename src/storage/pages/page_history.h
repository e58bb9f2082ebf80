#pragma once

// A page is stored as its history: encoded revisions, concatenated in any order and possibly
// repeated. The concatenation of two histories is therefore a history, so redo is stored without
// reading the page, and copies from several peers combine.

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/codec.h"
#include "base/result.h"
#include "page/page.h"
#include "storage/pages/retained_snapshots.h"

namespace quorate {

struct PageRevision {
  PageVersion version = 0;
  EntryId origin;
  // redo is the whole page, and does not need the previous version.
  bool is_image = false;
  std::string_view redo;
};

struct MaterializedPage {
  PageVersion version = 0;
  EntryId origin;
  // See encode_page_image.
  std::string image;
  // The redo of a version does not apply, and image has only the changes before that redo.
  bool is_partial = false;
};

// Calls visit with each revision, in stored order. Returns false at one that does not decode.
template <typename Visitor>
bool for_each_revision(std::string_view history, Visitor visit) {
  for (Decoder decoder(history); !decoder.is_at_end();) {
    PageRevision revision;
    if (!decoder.read(revision) || revision.origin.slot >= kSlotCount) return false;
    visit(revision);
  }
  return true;
}

// Returns the page as of a closed snapshot. Requires a history that covers every entry of snapshot.
// Fails with kSnapshotTooOld if that version has been collected (S7), or with kDataCorrupted.
Result<MaterializedPage> materialize_page(std::string_view history, const Snapshot& snapshot);

// Like materialize_page, but sets is_partial instead of failing if redo does not apply.
Result<MaterializedPage> materialize_partial_page(std::string_view history,
                                                  const Snapshot& snapshot);

// Fails with kDataCorrupted if page.is_partial.
Result<MaterializedPage> require_complete_page(MaterializedPage page);

// Combines histories. If their base is among them, it replaces the revisions up to the horizon by
// one image, and likewise each long series of revisions between two retained snapshots. Leaves
// damaged input as it is, for a reader to detect, until a later history holds the page from its
// first version on.
std::string compact_histories(std::span<const std::string_view> histories,
                              const RetainedSnapshots& retained);

// Returns whether a new revision should be merged with the page's stored history at
// once. Compaction reaches a page's image less often as the data grows, so without this the history
// of a busy page would grow with the size of the database.
bool needs_new_image(PageVersion version);

// Returns the revisions of history that the closed snapshot includes. Fails with kSnapshotTooOld if
// its version has been collected.
Result<std::string> select_revisions(std::string_view history, const Snapshot& snapshot);

// Returns whether history has a revision outside the closed snapshot, or is damaged.
bool has_changed_since(std::string_view history, const Snapshot& snapshot);

}  // namespace quorate
