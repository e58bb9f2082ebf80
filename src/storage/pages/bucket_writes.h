#pragma once

#include <map>
#include <memory>

#include "base/mutex.h"
#include "runtime/key_value_store.h"
#include "storage/pages/version_directory.h"

namespace quorate {

// Numbers the writes of each directory bucket. A bucket lists its own numbers, and each batch
// stores their total, so the loss of any part of the directory shows as a deficit (D1).
// Thread-safe.
class BucketWrites {
 public:
  // Reads the whole directory.
  static Result<std::shared_ptr<BucketWrites>> read_directory(KeyValueStore::Reader& reader);

  // Includes the writes of the current batch.
  [[nodiscard]] std::uint64_t get_total() const;
  [[nodiscard]] std::uint64_t get_finished_total() const;
  void add_lost_writes(std::uint64_t write_count);
  // Starts all later numbers at a large distance, derived from random_value, above the known ones.
  // An unreadable file may be salvaged later, and a write that shared a number with one of that
  // file's would then count as lost.
  void skip_numbers(std::uint64_t random_value);

  // Returns the number of the current batch's write of the bucket that starts at first_page.
  std::uint64_t add_write(PageId first_page);
  // The numbers of a failed batch are used again, so that it leaves no deficit.
  void finish_batch(bool has_succeeded);

 private:
  friend class DirectoryCheckingReader;

  struct Numbers {
    std::uint64_t last = 0;
    // Below `last` if the store has opened without some writes.
    std::uint64_t count = 0;
  };
  using NumbersByBucket = std::map<PageId, Numbers>;

  // Returns the finished writes of the buckets that start within first_pages.
  [[nodiscard]] NumbersByBucket list_buckets(PageRange first_pages) const;

  mutable Mutex mutex_;
  NumbersByBucket numbers_ ABSL_GUARDED_BY(mutex_);
  std::uint64_t first_number_ ABSL_GUARDED_BY(mutex_) = 1;
  std::uint64_t total_ ABSL_GUARDED_BY(mutex_) = 0;
  std::vector<PageId> pending_buckets_ ABSL_GUARDED_BY(mutex_);
};

// Fails with kDataCorrupted if a bucket that it reads lacks a finished write, which the store has
// then lost since it opened (D1).
class DirectoryCheckingReader final : public KeyValueStore::Reader {
 public:
  DirectoryCheckingReader(KeyValueStore::Reader& source, const BucketWrites& writes)
      : source_(source), writes_(writes) {}

  Result<std::string> read(const std::string& key) override;
  // If begin is the key of a bucket, end must start with one.
  Result<std::vector<KeyValue>> scan(const std::string& begin, const std::string& end,
                                     std::size_t byte_limit) override;

 private:
  // entries are in ascending order. A bucket without an entry is empty.
  static Result<void> check_buckets(const BucketWrites::NumbersByBucket& expected,
                                    std::span<const KeyValue> entries);

  KeyValueStore::Reader& source_;
  const BucketWrites& writes_;
};

}  // namespace quorate
