#include "platform/rocksdb_reclaimer.h"

#include <rocksdb/metadata.h>

#include <algorithm>
#include <utility>
#include <vector>

namespace quorate {
namespace {

constexpr std::size_t kMinGarbageBytes = std::size_t{4} << 20U;
// A file is compacted once one part in this many is garbage.
constexpr std::size_t kGarbageShare = 4;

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

void SpaceReclaimer::run_thread(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (has_garbage_.wait(lock, stop, [this] { return new_garbage_bytes_ >= kMinGarbageBytes; })) {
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
    rocksdb::CompactRangeOptions options;
    options.exclusive_manual_compaction = false;
    options.allow_write_stall = true;
    options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
    const rocksdb::Slice first_key(file.smallestkey);
    const rocksdb::Slice last_key(file.largestkey);
    // The next write reports a lasting error, and the next scan finds the garbage again.
    if (!database_.CompactRange(options, &first_key, &last_key).ok()) return;
  }
}

}  // namespace quorate
