#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <optional>
#include <set>

#include "base/mutex.h"
#include "runtime/event_loop.h"
#include "sql/catalog/schema.h"

namespace quorate {

// A schema change that has lost, and needs tables without concurrent writes.
struct LostMigration {
  std::set<ObjectId> table_ids;
  // For the freeze of its retry. See TableFreezer.
  Duration timeout{};
  std::optional<Duration> max_timeout;
  MonotonicTime expiry_time;
  // See TableFreezes.
  bool is_repetition = false;
};

// Keeps the lost migrations of one writer, by a hash of their first statement, for a retry that is
// late or has another connection. Thread-safe.
class LostMigrations {
 public:
  void add_migration(std::uint64_t statement_hash, LostMigration migration);

  // Removes and returns the migration, unless it has expired.
  std::optional<LostMigration> take_migration(std::uint64_t statement_hash, const EventLoop& loop);

 private:
  Mutex mutex_;
  std::map<std::uint64_t, LostMigration> migrations_ ABSL_GUARDED_BY(mutex_);
  // Saves most transactions the mutex.
  std::atomic<bool> is_empty_ = true;
};

}  // namespace quorate
