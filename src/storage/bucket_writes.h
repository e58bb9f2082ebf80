#pragma once

#include <map>

#include "runtime/key_value_store.h"
#include "storage/version_directory.h"

namespace quorate {

// Numbers the writes of each directory bucket. A bucket lists its own numbers, and each batch
// stores their total, so the loss of any part of the directory shows as a deficit (D1).
class BucketWrites {
 public:
  // Reads the whole directory.
  static Result<BucketWrites> read_directory(KeyValueStore::Reader& reader);

  // Includes the writes of the current batch.
  [[nodiscard]] std::uint64_t get_total() const { return total_ + pending_buckets_.size(); }
  void add_lost_writes(std::uint64_t write_count) { total_ += write_count; }

  // Returns the number of the current batch's write of the bucket that starts at first_page.
  std::uint64_t add_write(PageId first_page);
  // The numbers of a failed batch are used again, so that it leaves no deficit.
  void finish_batch(bool has_succeeded);

 private:
  std::map<PageId, std::uint64_t> last_numbers_;
  std::uint64_t total_ = 0;
  std::vector<PageId> pending_buckets_;
};

}  // namespace quorate
