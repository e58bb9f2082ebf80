#pragma once

#include <atomic>
#include <stop_token>

#include "cli/repository/backup_chain.h"
#include "cli/repository/history_tracker.h"
#include "cli/repository/source_scheduler.h"

namespace quorate {

// What the threads of one backup share.
struct BackupJob {
  const Repository& repository;
  RepositoryLock& lock;
  BackupNumber number = 0;
  BackupStart start;
  Credentials credentials;
  SourceScheduler scheduler;
  HistoryTracker history;
  // Doubles when a scan exceeds it, because all scans can share one slow link.
  std::atomic<Duration> scan_timeout{std::chrono::seconds(10)};
  std::atomic<std::uint64_t> scanned_bytes = 0;
  std::atomic<std::uint64_t> reused_file_count = 0;
};

// Writes the page files of one segment, and reads them back. It keeps the intact files of an
// interrupted run.
Result<std::vector<VerifiedPageFile>> back_up_segment(BackupJob& job, SegmentId segment,
                                                      const std::stop_token& stop);

}  // namespace quorate
