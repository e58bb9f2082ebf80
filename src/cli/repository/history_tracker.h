#pragma once

#include <mutex>
#include <stop_token>

#include "cli/repository/repository.h"

namespace quorate {

// B6: page files can be ahead of the archive, and their origins have no epoch ids. This keeps the
// headers of entries that include those origins, so that a rollback of the cluster is detected
// during the backup, and before it is resumed. Thread-safe.
class HistoryTracker {
 public:
  // lock is the result of lock_backups. headers must include the origins of the existing files.
  HistoryTracker(const Repository& repository, RepositoryLock& lock, std::uint64_t backup_id,
                 const LogHeaders& headers)
      : repository_(repository), lock_(lock), backup_id_(backup_id), headers_(headers) {}

  // Returns nothing if the file is missing, damaged or of another backup.
  static Result<std::optional<LogHeaders>> load_headers(const Repository& repository,
                                                        std::uint64_t backup_id);

  [[nodiscard]] LogHeaders get_headers() const;
  // The nodes that have reported headers must have confirmed get_headers().
  void set_headers(const LogHeaders& headers);
  Result<void> store_headers();

  // Waits until the headers include origins, the entries that wrote some pages, and stores them.
  // initial_headers are from before the pages were read. Returns false if the pages may be of
  // another history, and must be read again.
  Result<bool> confirm_origins(const Snapshot& origins, const LogHeaders& initial_headers,
                               const std::stop_token& stop);

 private:
  const Repository& repository_;
  RepositoryLock& lock_;
  const std::uint64_t backup_id_;

  mutable std::mutex mutex_;
  LogHeaders headers_;
  std::optional<Snapshot> stored_indexes_;
};

}  // namespace quorate
