#pragma once

#include <rocksdb/db.h>

#include <chrono>
#include <condition_variable>
#include <map>
#include <mutex>
#include <string>
#include <thread>

namespace quorate {

// Compacts the table files that are mostly garbage, on a thread of its own. RocksDB compacts by
// size, so it never applies a few small merge operands that would erase most of a large file.
class SpaceReclaimer {
 public:
  explicit SpaceReclaimer(rocksdb::DB& database);
  SpaceReclaimer(const SpaceReclaimer&) = delete;
  SpaceReclaimer& operator=(const SpaceReclaimer&) = delete;
  // Cancels the running compaction, and every later manual one of the database.
  ~SpaceReclaimer();

  // A compaction would free byte_count bytes around key. Thread-safe.
  void record_garbage(const std::string& key, std::size_t byte_count);

  // Compacts the whole store, unless the last such compaction is too recent. Thread-safe.
  void request_full_compaction();
  // Call when the space has sufficed again, so that the next request is not delayed. Thread-safe.
  void reset_full_compaction_delay();

 private:
  using GarbageByKey = std::map<std::string, std::size_t>;

  void run_thread(const std::stop_token& stop);
  void compact_files(GarbageByKey garbage);
  void compact_all_files(bool includes_last_level);

  rocksdb::DB& database_;
  std::mutex mutex_;
  std::condition_variable_any has_garbage_;
  // Guarded by mutex_.
  GarbageByKey new_garbage_;
  std::size_t new_garbage_bytes_ = 0;
  bool is_full_compaction_requested_ = false;
  // The pause after a full compaction, which doubles until it is reset, and its end.
  std::chrono::seconds full_compaction_delay_{};
  std::chrono::steady_clock::time_point next_full_compaction_time_;
  // By file number. Used by the thread only.
  std::map<std::uint64_t, std::size_t> file_garbage_bytes_;
  std::jthread thread_;
};

}  // namespace quorate
