#pragma once

#include <absl/functional/any_invocable.h>

#include "base/probe.h"
#include "protocol/placement.h"
#include "storage/pages/page_database.h"

namespace quorate {

// Erases the pages of the segments that this node no longer stores (M6). It cycles through all
// segments continuously, so a crash during an erase leaks no pages.
class SegmentReclaimer {
 public:
  SegmentReclaimer(PageDatabase& database, absl::AnyInvocable<bool(SegmentId)> is_obsolete)
      : database_(database), is_obsolete_(std::move(is_obsolete)) {}

  // Has no effect while the previous step is running.
  void start_step() {
    if (std::exchange(is_running_, true)) return;
    database_.find_stored_page(next_page_, [this](const Result<std::optional<PageId>>& page) {
      is_running_ = false;
      next_page_ = PageId::kNone;
      if (page && *page) erase_if_obsolete(**page);
    });
  }

 private:
  void erase_if_obsolete(PageId first_page) {
    const SegmentId segment = get_segment(first_page);
    next_page_ = get_first_page(segment + 1);
    if (!is_obsolete_(segment)) return;
    PROBE("pages.erased_segment");
    is_running_ = true;
    database_.erase_segment(first_page, [this](const Result<void>&) { is_running_ = false; });
  }

  PageDatabase& database_;
  absl::AnyInvocable<bool(SegmentId)> is_obsolete_;
  PageId next_page_ = PageId::kNone;
  bool is_running_ = false;
};

}  // namespace quorate
