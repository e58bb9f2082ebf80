#pragma once

#include <algorithm>
#include <vector>

#include "protocol/placement.h"

namespace quorate {

// Chooses the ids of a writer's new pages. It prefers the local segments, which are on the same six
// nodes as the writer's log, so that a batch of votes and entries is one frame to each of six
// nodes. While those segments have more than their share of all writers' new pages, it stripes over
// every segment instead. See journal/decisions/network-frames.md.
class PageAllocator {
 public:
  // placement may be replaced in place, followed by handle_membership_change.
  PageAllocator(const Placement& placement, Slot slot) : placement_(placement), slot_(slot) {
    handle_membership_change();
  }

  PageId allocate_page();

  [[nodiscard]] std::uint64_t get_next_page_number() const { return next_page_number_; }
  void raise_next_page_number(std::uint64_t page_number) {
    next_page_number_ = std::max(next_page_number_, page_number);
  }

  // Call when any writer's commit creates the first version of page.
  void record_new_page(PageId page);

  void handle_membership_change();

 private:
  [[nodiscard]] bool is_within_local_share() const;

  const Placement& placement_;
  Slot slot_;
  std::uint64_t next_page_number_ = 0;
  // In ascending order.
  std::vector<SegmentId> local_segments_;
  // How far the new pages of the local segments are ahead of their share.
  double excess_page_count_ = 0;
};

}  // namespace quorate
