#include "cli/repository/history_tracker.h"

#include <thread>

#include "cli/repository/optional_read.h"
#include "cli/repository/segment_workers.h"

namespace quorate {
namespace {

constexpr auto kPollInterval = std::chrono::milliseconds(10);
constexpr auto kConfirmationTimeout = std::chrono::minutes(5);

}  // namespace

Result<std::optional<LogHeaders>> HistoryTracker::load_headers(const Repository& repository,
                                                               std::uint64_t backup_id) {
  const std::optional<BackupStart> record = TRY(read_optional_files(repository, [&] {
    return repository.read_record<BackupStart>(repository.get_history_path());
  }));
  if (!record || record->backup_id != backup_id) return std::nullopt;
  return record->archive.last_headers;
}

LogHeaders HistoryTracker::get_headers() const {
  const std::scoped_lock lock(mutex_);
  return headers_;
}

void HistoryTracker::set_headers(const LogHeaders& headers) {
  const std::scoped_lock lock(mutex_);
  headers_ = headers;
}

Result<void> HistoryTracker::store_headers() {
  const std::scoped_lock lock(mutex_);
  if (stored_indexes_ == get_indexes(headers_)) return {};
  TRY(write_record(lock_, repository_.get_history_path(),
                   BackupStart{.backup_id = backup_id_, .archive = {.last_headers = headers_}}));
  stored_indexes_ = get_indexes(headers_);
  return {};
}

Result<bool> HistoryTracker::confirm_origins(const Snapshot& origins,
                                             const LogHeaders& initial_headers,
                                             const std::stop_token& stop) {
  for (const auto deadline = std::chrono::steady_clock::now() + kConfirmationTimeout;
       std::chrono::steady_clock::now() < deadline; std::this_thread::sleep_for(kPollInterval)) {
    const LogHeaders headers = get_headers();
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      // After a rollback, a new epoch repeats the indexes of the discarded entries.
      const LogPosition initial = initial_headers.at(slot).position;
      if (origins[slot] > initial.index && headers.at(slot).position.epoch != initial.epoch) {
        return false;
      }
    }
    if (get_indexes(headers).includes(origins)) {
      TRY(store_headers());
      return true;
    }
    TRY(check_for_stop(stop));
  }
  return make_error(ErrorCode::kUnavailable,
                    "no quorum has confirmed the commits of the copied pages for {} minutes",
                    kConfirmationTimeout.count());
}

}  // namespace quorate
