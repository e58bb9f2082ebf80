#pragma once

#include <optional>

#include "base/mutex.h"
#include "page/page_map.h"
#include "storage/pages/version_directory.h"

namespace quorate {

// The highest version that the directory lists of each page, for the buckets that reads have used.
// Nearly every checkpoint adds to a bucket, so reading it from the store costs more than reading
// the page. Thread-safe.
class DirectoryCache {
 public:
  explicit DirectoryCache(std::size_t max_page_count = std::size_t{16} << 20U)
      : max_page_count_(max_page_count) {}

  // The result is too high during a write and after a failed one, and is never too low.
  [[nodiscard]] std::optional<PageVersion> find_highest_version(PageId page) const;

  [[nodiscard]] std::uint64_t get_finished_write_count() const;
  // Caches the runs of a bucket that were read after finished_write_count writes had finished,
  // unless a further write may have added to them.
  void add_bucket(PageRange bucket, std::span<const VersionRun> runs,
                  std::uint64_t finished_write_count);

  // Each write of the directory calls these, in this order, and record_runs before it takes effect.
  void start_write();
  void record_runs(PageRange bucket, std::span<const VersionRun> runs);
  void finish_write();

 private:
  void raise_versions(PageRange bucket, std::span<const VersionRun> runs)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const std::size_t max_page_count_;
  mutable Mutex mutex_;
  // By the last page of the bucket, then by the page's offset in it. Further pages have version 0.
  PageMap<std::vector<PageVersion>> buckets_ ABSL_GUARDED_BY(mutex_);
  std::size_t page_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::uint64_t started_write_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::uint64_t finished_write_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace quorate
