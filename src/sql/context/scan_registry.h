#pragma once

#include <map>
#include <vector>

#include "base/mutex.h"
#include "sql/catalog/scan_task.h"

namespace quorate {

struct SessionScan : ScanProgress {
  std::int32_t process_id = 0;
};

// The progress of the sessions of a writer that scan a table in ranges. Thread-safe.
class ScanRegistry {
 public:
  // An empty scan.phase removes the entry of session.
  void set_progress(const StatementContext* session, const SessionScan& scan) {
    const MutexLock lock(mutex_);
    if (scan.phase.empty()) {
      scans_.erase(session);
    } else {
      scans_[session] = scan;
    }
  }

  [[nodiscard]] std::vector<SessionScan> list_scans() const {
    const MutexLock lock(mutex_);
    std::vector<SessionScan> scans;
    scans.reserve(scans_.size());
    for (const auto& [session, scan] : scans_) {
      scans.push_back(scan);
    }
    return scans;
  }

 private:
  mutable Mutex mutex_;
  std::map<const StatementContext*, SessionScan> scans_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace quorate
