#pragma once

#include "protocol/placement.h"
#include "storage/page_database.h"

namespace quorate {

// Reads the whole page database over and over, a little at a time, so that it finds damage while
// the other replicas are still intact.
class PageScrubber {
 public:
  PageScrubber(PageDatabase& database, std::size_t step_bytes)
      : database_(database), step_bytes_(step_bytes) {}

  // Has no effect while the previous step is running.
  void start_step() {
    if (std::exchange(is_reading_, true)) return;

    database_.scan_pages(
        next_page_, kLastPage, step_bytes_, [this](const Result<std::vector<CopiedPage>>& pages) {
          is_reading_ = false;
          next_page_ = pages && !pages->empty() ? get_next_page(pages->back().page) : PageId::kNone;
        });
  }

 private:
  PageDatabase& database_;
  std::size_t step_bytes_;
  PageId next_page_ = PageId::kNone;
  bool is_reading_ = false;
};

}  // namespace quorate
