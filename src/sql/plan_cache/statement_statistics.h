#pragma once

// What pg_stat_statements shows.

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <limits>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <utility>

#include "base/mutex.h"
#include "sql/catalog/schema.h"

namespace quorate {

// Times are in microseconds.
struct StatementCounters {
  std::uint64_t call_count = 0;
  std::uint64_t row_count = 0;
  std::int64_t total_time = 0;
  std::int64_t min_time = std::numeric_limits<std::int64_t>::max();
  std::int64_t max_time = 0;
  double total_squared_time = 0;

  void add_counters(const StatementCounters& other);
};

// A role, and a text whose literals are replaced by parameters.
using StatementKey = std::pair<ObjectId, std::string>;
using StatementTotals = std::map<StatementKey, StatementCounters>;

// A statement keeps a reference to its entry, so that an execution needs no search.
struct StatementEntry {
  StatementCounters counters;
  bool is_removed = false;
  ObjectId role_id = 0;
};

// The counters of one thread. Thread-safe, but only a reader of the view contends for the lock.
class StatementRecorder {
 public:
  static constexpr std::size_t kMaxEntryCount = 5000;
  static constexpr std::size_t kMaxTextBytes = 4096;

  // Counts one execution of sql. entry is null, or the result of an earlier call for sql.
  void record_execution(std::shared_ptr<StatementEntry>& entry, ObjectId role_id,
                        std::string_view sql, std::int64_t duration, std::uint64_t row_count);

  void add_to_totals(StatementTotals& totals) const;
  void reset_counters();

 private:
  std::shared_ptr<StatementEntry> find_or_add_entry(const StatementKey& key)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void remove_entries(std::uint64_t max_call_count) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  mutable Mutex mutex_;
  absl::flat_hash_map<StatementKey, std::shared_ptr<StatementEntry>> entries_
      ABSL_GUARDED_BY(mutex_);
};

// The recorders of all threads of a writer. Thread-safe.
class StatementStatistics {
 public:
  StatementRecorder& add_recorder();

  [[nodiscard]] StatementTotals get_totals() const;
  void reset_counters();

 private:
  mutable Mutex mutex_;
  std::deque<StatementRecorder> recorders_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace quorate
