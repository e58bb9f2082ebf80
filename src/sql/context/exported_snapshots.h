#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>

#include "base/mutex.h"
#include "txn/transaction.h"

namespace quorate {

// The snapshots that SET TRANSACTION SNAPSHOT can name on one writer. Thread-safe.
class ExportedSnapshots {
 public:
  // The name is valid for as long as another owner keeps snapshot.
  void add_snapshot(const std::string& name, const std::shared_ptr<const OpenSnapshot>& snapshot) {
    const MutexLock lock(mutex_);
    absl::erase_if(snapshots_, [](const auto& entry) { return entry.second.expired(); });
    snapshots_[name] = snapshot;
  }

  [[nodiscard]] Result<std::shared_ptr<const OpenSnapshot>> resolve_snapshot(
      const std::string& name) const {
    const MutexLock lock(mutex_);
    if (const auto entry = snapshots_.find(name); entry != snapshots_.end()) {
      if (std::shared_ptr<const OpenSnapshot> snapshot = entry->second.lock()) return snapshot;
    }
    return make_error(ErrorCode::kUndefinedObject,
                      R"(snapshot "{}" has ended, or was not exported on this writer)", name);
  }

 private:
  mutable Mutex mutex_;
  absl::flat_hash_map<std::string, std::weak_ptr<const OpenSnapshot>> snapshots_
      ABSL_GUARDED_BY(mutex_);
};

}  // namespace quorate
