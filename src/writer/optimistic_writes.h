#pragma once

#include <atomic>
#include <vector>

#include "protocol/log_entry.h"

namespace quorate {

// Returns false if redo only inserts entries, so that its attempt moves none from that page.
[[nodiscard]] bool may_move_entries(std::string_view redo);

// Remembers when each page last got an *optimistic write*: one by a transaction that did not have
// the turns of its rows (Q4). Times are values of ReadState::applied_count. Requires the writer's
// lock.
class OptimisticWrites {
 public:
  // Until this is called, no entry is recorded, so that a writer without waiting sessions pays
  // nothing. Only later snapshots may be asked about.
  void enable_recording();

  void record_entry(const LogEntry& entry, std::uint64_t applied_count) {
    if (!buckets_.empty()) record_attempts(entry.attempts, applied_count);
  }
  void record_skipped_entries(std::uint64_t applied_count) {
    last_write_count_ = last_skip_count_ = applied_count;
  }

  // Each returns false only if there was no such write after applied_count. The first needs no
  // lock.
  [[nodiscard]] bool has_write_since(std::uint64_t applied_count) const {
    return last_write_count_ > applied_count;
  }
  [[nodiscard]] bool has_write_since(PageId page, std::uint64_t applied_count) const {
    return get_write_count(page) > applied_count;
  }

 private:
  struct Bucket {
    PageId page = PageId::kNone;
    std::uint64_t write_count = 0;
    // The bound for the other pages of the bucket.
    std::uint64_t other_write_count = 0;
  };

  void record_attempts(std::string_view attempts, std::uint64_t applied_count);
  void record_write(PageId page, std::uint64_t applied_count);
  [[nodiscard]] std::uint64_t get_write_count(PageId page) const;

  std::vector<Bucket> buckets_;
  std::atomic<std::uint64_t> last_write_count_ = 0;
  std::uint64_t last_skip_count_ = 0;
};

}  // namespace quorate
