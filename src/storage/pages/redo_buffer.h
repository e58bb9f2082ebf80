#pragma once

#include <deque>
#include <limits>
#include <string>
#include <vector>

#include "page/page_map.h"
#include "storage/pages/page_history.h"

namespace quorate {

// The newest committed version of a page that a replica knows.
struct KnownVersion {
  PageVersion version = 0;
  EntryId origin;
};

// The page revisions committed during one checkpoint interval, in memory.
class RedoBuffer {
 public:
  // An encoded revision, which is not an image.
  struct Link {
    PageId page = PageId::kNone;
    PageVersion version = 0;
    const char* data = nullptr;
    std::uint32_t size = 0;
    // The index of the page's previous link.
    std::uint32_t previous = 0;
  };

  explicit RedoBuffer(std::size_t expected_page_count) : pages_(expected_page_count) {}

  void add(PageId page, const PageRevision& revision);

  // Empties the buffer. A new one would stall the event loop with the page faults of its table.
  void reset(std::size_t expected_page_count);

  void prefetch(PageId page) const { pages_.prefetch(page); }

  // Returns version 0 for a page without revisions here.
  [[nodiscard]] KnownVersion get_newest_version(PageId page) const;

  // Appends the revisions of page to history.
  void append_history(PageId page, std::string& history) const;

  // Sorts by page and version. Following each page's links instead would miss the processor's cache
  // at every step.
  void copy_sorted_links(std::vector<Link>& links) const;

  [[nodiscard]] std::size_t get_page_count() const { return pages_.size(); }
  [[nodiscard]] std::size_t get_bytes() const { return bytes_; }

 private:
  static constexpr std::uint32_t kNoLink = std::numeric_limits<std::uint32_t>::max();

  // The newest version, flattened so that two pages fit in a cache line.
  struct PageState {
    PageVersion version = 0;
    LogIndex origin_index = 0;
    Slot origin_slot = 0;
    std::uint32_t last_link = kNoLink;
  };

  PageMap<PageState> pages_;
  std::deque<Link> links_;
  // No chunk grows beyond its initial capacity, so the links stay valid.
  std::deque<std::string> chunks_;
  std::size_t bytes_ = 0;
};

}  // namespace quorate
