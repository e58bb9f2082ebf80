#pragma once

#include "protocol/history_messages.h"
#include "storage/pages/page_database.h"

namespace quorate {

// R5: erases from a page store the revisions of the entries that a forced restart discards. It
// lowers the checkpoint last, so the next process repeats a rollback that was interrupted.
class PageRollback {
 public:
  // Requires an open database that nothing else writes. Retries after disk errors. Fails with
  // kSnapshotTooOld if a page version that restart keeps has been collected.
  PageRollback(EventLoop& loop, PageDatabase& database, ForcedRestart restart,
               Completion<void> completion);

 private:
  void start_step();
  void write_checkpoint();
  void retry_step(const Error& error);

  EventLoop& loop_;
  PageDatabase& database_;
  ForcedRestart restart_;
  Completion<void> completion_;
  // Absent after the last page.
  std::optional<PageId> next_page_ = PageId::kNone;
};

}  // namespace quorate
