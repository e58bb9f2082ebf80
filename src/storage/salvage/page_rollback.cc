#include "storage/salvage/page_rollback.h"

#include <spdlog/spdlog.h>

#include "protocol/log_history.h"

namespace quorate {
namespace {

constexpr std::size_t kStepBytes = std::size_t{16} << 20U;
constexpr Duration kRetryDelay = std::chrono::seconds(1);

Checkpoint lower_checkpoint(Checkpoint checkpoint, const ForcedRestart& restart) {
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (!restart.discards_entry(slot, checkpoint.logs.at(slot).position)) continue;
    checkpoint.logs.at(slot) = {.position = restart.last_positions.at(slot),
                                .low_water_mark = kEndedEpochSequence};
  }
  const Snapshot kept = get_indexes(restart.last_positions);
  checkpoint.closed_snapshot.intersect(kept);
  for (SegmentGap& gap : checkpoint.gaps) {
    gap.held.intersect(kept);
    gap.missing.intersect(kept);
    gap.closed_snapshot.intersect(kept);
  }
  std::erase_if(checkpoint.gaps, [](const SegmentGap& gap) { return gap.missing == Snapshot(); });
  return checkpoint;
}

}  // namespace

PageRollback::PageRollback(EventLoop& loop, PageDatabase& database, ForcedRestart restart,
                           Completion<void> completion)
    : loop_(loop),
      database_(database),
      restart_(std::move(restart)),
      completion_(std::move(completion)) {
  spdlog::warn("erasing the page versions that the forced restart has discarded");
  start_step();
}

void PageRollback::start_step() {
  if (!next_page_) {
    write_checkpoint();
    return;
  }
  const auto finish_step = [this](const Result<std::optional<PageId>>& next_page) {
    if (next_page) {
      next_page_ = *next_page;
      start_step();
    } else if (next_page.error()->code == ErrorCode::kSnapshotTooOld) {
      completion_(Failure(next_page.error()));
    } else {
      retry_step(next_page.error());
    }
  };
  database_.roll_back_pages(*next_page_, kStepBytes, get_indexes(restart_.last_positions),
                            finish_step);
}

void PageRollback::write_checkpoint() {
  database_.lower_page_bound(restart_);
  database_.write_checkpoint(std::make_shared<RedoBuffer>(0),
                             lower_checkpoint(database_.get_checkpoint(), restart_),
                             [this](const Result<void>& result) {
                               result ? completion_({}) : retry_step(result.error());
                             });
}

void PageRollback::retry_step(const Error& error) {
  spdlog::warn("cannot erase the discarded page versions: {}", error->message);
  loop_.schedule(kRetryDelay, [this] { start_step(); });
}

}  // namespace quorate
