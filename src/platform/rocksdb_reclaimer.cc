#include "platform/rocksdb_reclaimer.h"

#include <rocksdb/metadata.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>
#include <vector>

namespace quorate {
namespace {

constexpr std::size_t kMinGarbageBytes = std::size_t{4} << 20U;
// A file is compacted once one part in this many is garbage.
constexpr std::size_t kGarbageShare = 4;
// A node that has just started needs about this long to learn which page versions it may collect.
constexpr std::chrono::seconds kMinFullCompactionDelay{8};
constexpr std::chrono::seconds kMaxFullCompactionDelay = std::chrono::minutes(30);

rocksdb::CompactRangeOptions create_compaction_options(bool includes_last_level) {
  rocksdb::CompactRangeOptions options;
  options.exclusive_manual_compaction = false;
  options.allow_write_stall = true;
  options.bottommost_level_compaction = includes_last_level
                                            ? rocksdb::BottommostLevelCompaction::kForceOptimized
                                            : rocksdb::BottommostLevelCompaction::kSkip;
  return options;
}

}  // namespace

SpaceReclaimer::SpaceReclaimer(rocksdb::DB& database)
    : database_(database), thread_([this](const std::stop_token& stop) { run_thread(stop); }) {}

SpaceReclaimer::~SpaceReclaimer() {
  database_.DisableManualCompaction();
}

void SpaceReclaimer::record_garbage(const std::string& key, std::size_t byte_count) {
  const std::scoped_lock lock(mutex_);
  new_garbage_[key] += byte_count;
  new_garbage_bytes_ += byte_count;
  has_garbage_.notify_one();
}

void SpaceReclaimer::request_full_compaction() {
  const std::scoped_lock lock(mutex_);
  if (std::chrono::steady_clock::now() < next_full_compaction_time_) return;
  is_full_compaction_requested_ = true;
  has_garbage_.notify_one();
}

void SpaceReclaimer::reset_full_compaction_delay() {
  const std::scoped_lock lock(mutex_);
  full_compaction_delay_ = {};
  next_full_compaction_time_ = {};
}

void SpaceReclaimer::compact_all_files(bool includes_last_level) {
  const rocksdb::Status status =
      database_.CompactRange(create_compaction_options(includes_last_level), nullptr, nullptr);
  if (!status.ok()) spdlog::warn("cannot compact the page store: {}", status.ToString());
}

void SpaceReclaimer::run_thread(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  const auto has_work = [this] {
    return is_full_compaction_requested_ || new_garbage_bytes_ >= kMinGarbageBytes;
  };
  while (has_garbage_.wait(lock, stop, has_work)) {
    if (is_full_compaction_requested_) {
      // The last level has garbage only if an earlier compaction could not collect it yet.
      const bool is_repetition = full_compaction_delay_.count() > 0;
      full_compaction_delay_ =
          std::clamp(2 * full_compaction_delay_, kMinFullCompactionDelay, kMaxFullCompactionDelay);
      lock.unlock();
      compact_all_files(/*includes_last_level=*/is_repetition);
      lock.lock();
      is_full_compaction_requested_ = false;
      next_full_compaction_time_ = std::chrono::steady_clock::now() + full_compaction_delay_;
      continue;
    }
    GarbageByKey garbage = std::exchange(new_garbage_, {});
    new_garbage_bytes_ = 0;
    lock.unlock();
    compact_files(std::move(garbage));
    lock.lock();
  }
}

void SpaceReclaimer::compact_files(GarbageByKey garbage) {
  std::vector<rocksdb::LiveFileMetaData> files;
  database_.GetLiveFilesMetaData(&files);
  std::map<std::uint64_t, std::size_t> previous_bytes = std::exchange(file_garbage_bytes_, {});
  // The garbage is taken to be in the last level that covers its key. A small file of an earlier
  // one can span the whole store.
  std::ranges::sort(files, std::ranges::greater(), &rocksdb::LiveFileMetaData::level);
  for (const rocksdb::LiveFileMetaData& file : files) {
    std::size_t byte_count = previous_bytes[file.file_number];
    for (auto entry = garbage.lower_bound(file.smallestkey);
         entry != garbage.end() && entry->first <= file.largestkey; entry = garbage.erase(entry)) {
      byte_count += entry->second;
    }
    if (byte_count * kGarbageShare < file.size) {
      file_garbage_bytes_[file.file_number] = byte_count;
      continue;
    }
    const rocksdb::CompactRangeOptions options =
        create_compaction_options(/*includes_last_level=*/true);
    const rocksdb::Slice first_key(file.smallestkey);
    const rocksdb::Slice last_key(file.largestkey);
    // The next write reports a lasting error, and the next scan finds the garbage again.
    if (!database_.CompactRange(options, &first_key, &last_key).ok()) return;
  }
}

}  // namespace quorate
