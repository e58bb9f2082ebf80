#pragma once

#include <map>
#include <span>

#include "protocol/messages.h"
#include "runtime/event_loop.h"

namespace quorate {

// The entries that archivers have asked the storage nodes to keep. The nodes repeat the holds to
// each other, because a log can move to a node that an archiver has never reached.
class ArchiveHolds {
 public:
  // Stands for archives whose ids are unknown. No archiver replaces its hold.
  static constexpr std::uint64_t kUnknownArchiveId = 0;

  void renew_hold(std::uint64_t archive_id, const Snapshot& archived, MonotonicTime now);
  // Adds a hold from before a restart. Its age is unknown, so it is reported without
  // entries, and only a node that has no hold of the archive adopts it.
  void restore_hold(std::uint64_t archive_id, MonotonicTime now);
  void merge_reports(std::span<const ArchiveHoldReport> reports, MonotonicTime now);
  void remove_expired_holds(MonotonicTime now);

  [[nodiscard]] std::vector<ArchiveHoldReport> create_reports(MonotonicTime now) const;
  // In ascending order.
  [[nodiscard]] std::vector<std::uint64_t> get_archive_ids() const;
  // Returns the entries that no archiver will read any more, which are unbounded without a hold.
  [[nodiscard]] Snapshot get_archived_entries() const;
  // Element n has the entries that every archive has, except for the n that are furthest behind.
  [[nodiscard]] std::vector<Snapshot> get_truncation_steps() const;

 private:
  struct Hold {
    Snapshot archived;
    MonotonicTime renewal_time;
  };

  // By archive id.
  std::map<std::uint64_t, Hold> holds_;
  // The expiry times of the restored holds that are not in holds_.
  std::map<std::uint64_t, MonotonicTime> restored_holds_;
};

}  // namespace quorate
