#pragma once

#include "protocol/history_guard.h"
#include "storage/pages/page_database.h"

namespace quorate {

// E1, E2: after damage has taken the checkpoint, only the origins of the page versions show which
// entries the node had applied. This reads them once, and passes them to the history guard.
class OriginScanner {
 public:
  // Starts the scan. Requires an open database.
  OriginScanner(EventLoop& loop, PageDatabase& database, HistoryGuard& guard, Task on_finished)
      : loop_(loop), database_(database), guard_(guard), on_finished_(std::move(on_finished)) {
    start_step(PageId::kNone);
  }

  [[nodiscard]] bool is_finished() const { return is_finished_; }

 private:
  static constexpr std::size_t kStepBytes = std::size_t{4} << 20U;

  void start_step(PageId first_page) {
    database_.scan_origins(first_page, kStepBytes, [=, this](const Result<OriginScan>& scan) {
      if (!scan) {
        loop_.schedule(kTickInterval, [=, this] { start_step(first_page); });
        return;
      }
      guard_.record_page_origins(scan->origins);
      is_finished_ = !scan->next_page;
      scan->next_page ? start_step(*scan->next_page) : on_finished_();
    });
  }

  EventLoop& loop_;
  PageDatabase& database_;
  HistoryGuard& guard_;
  Task on_finished_;
  bool is_finished_ = false;
};

}  // namespace quorate
