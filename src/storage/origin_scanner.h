#pragma once

#include "protocol/history_guard.h"
#include "storage/page_database.h"

namespace quorate {

// E2: after damage has taken the checkpoint, only the origins of the page versions show which
// entries the node had applied. This reads them once, and passes them to the history guard.
class OriginScanner {
 public:
  // Requires an open database.
  OriginScanner(PageDatabase& database, HistoryGuard& guard) : database_(database), guard_(guard) {
    if (database.has_lost_checkpoint()) next_page_ = PageId::kNone;
  }

  // Returns whether the checkpoint again shows every entry that the pages show.
  [[nodiscard]] bool is_covered_by_checkpoint() const {
    return !next_page_ &&
           get_indexes(database_.get_checkpoint().logs).includes(guard_.get_page_origins());
  }

  // Has no effect while the previous step is running. A step that fails is repeated.
  void start_step() {
    if (!next_page_ || std::exchange(is_running_, true)) return;
    database_.scan_origins(*next_page_, kStepBytes, [this](const Result<OriginScan>& scan) {
      is_running_ = false;
      if (!scan) return;
      guard_.record_page_origins(scan->origins);
      next_page_ = scan->next_page;
    });
  }

 private:
  // With one step per tick, this is about the rate at which the node copies pages.
  static constexpr std::size_t kStepBytes = std::size_t{1} << 20U;

  PageDatabase& database_;
  HistoryGuard& guard_;
  // Absent if nothing is left to read.
  std::optional<PageId> next_page_;
  bool is_running_ = false;
};

}  // namespace quorate
