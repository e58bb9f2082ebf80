#pragma once

#include <deque>

#include "page/page.h"
#include "page/page_map.h"
#include "protocol/snapshot.h"

namespace quorate {

struct CommittedPage {
  PageRef image;
  PageVersion version = 0;
  // The entry that wrote this version.
  EntryId origin;
};

// Superseded page versions, kept in the order in which they were replaced.
class OldVersions {
 public:
  // successor is the entry that replaced version.
  void add(PageId page, CommittedPage version, EntryId successor);

  // Returns the version of page that snapshot sees, or nullptr.
  [[nodiscard]] const CommittedPage* find_at(PageId page, const Snapshot& snapshot) const;

  // Drops what no snapshot from oldest_snapshot on sees, which is everything if that is null, and
  // then the oldest versions beyond max_count.
  void drop_unneeded(const Snapshot* oldest_snapshot, std::size_t max_count);

  [[nodiscard]] std::size_t get_count() const { return queue_.size(); }

 private:
  // Numbers the versions in the order of add, from 1.
  using Sequence = std::uint64_t;

  struct OldVersion {
    PageId page = PageId::kNone;
    CommittedPage version;
    EntryId successor;
    // The page's previous version, which may have been dropped.
    Sequence previous = 0;
  };

  std::deque<OldVersion> queue_;
  Sequence first_sequence_ = 1;
  PageMap<Sequence> last_sequences_;
};

}  // namespace quorate
