#include "storage/pages/directory_cache.h"

namespace quorate {
namespace {

std::size_t get_offset(PageRange bucket, PageId page) {
  return static_cast<std::uint64_t>(page) - static_cast<std::uint64_t>(bucket.first);
}

}  // namespace

std::optional<PageVersion> DirectoryCache::find_highest_version(PageId page) const {
  const PageRange bucket = get_bucket(page);
  const MutexLock lock(mutex_);
  const std::vector<PageVersion>* const versions = buckets_.find(bucket.last);
  if (versions == nullptr) return std::nullopt;
  const std::size_t offset = get_offset(bucket, page);
  return offset < versions->size() ? (*versions)[offset] : 0;
}

std::uint64_t DirectoryCache::get_finished_write_count() const {
  const MutexLock lock(mutex_);
  return finished_write_count_;
}

void DirectoryCache::add_bucket(PageRange bucket, std::span<const VersionRun> runs,
                                std::uint64_t finished_write_count) {
  const MutexLock lock(mutex_);
  if (finished_write_count != started_write_count_) return;
  if (page_count_ >= max_page_count_) {
    buckets_.clear();
    page_count_ = 0;
  }
  raise_versions(bucket, runs);
}

void DirectoryCache::start_write() {
  const MutexLock lock(mutex_);
  ++started_write_count_;
}

void DirectoryCache::record_runs(PageRange bucket, std::span<const VersionRun> runs) {
  const MutexLock lock(mutex_);
  if (buckets_.find(bucket.last) != nullptr) raise_versions(bucket, runs);
}

void DirectoryCache::finish_write() {
  const MutexLock lock(mutex_);
  ++finished_write_count_;
}

void DirectoryCache::raise_versions(PageRange bucket, std::span<const VersionRun> runs) {
  std::vector<PageVersion>& versions = buckets_[bucket.last];
  page_count_ -= versions.size();
  for (const VersionRun& run : runs) {
    const std::size_t offset = get_offset(bucket, run.page);
    if (offset >= versions.size()) versions.resize(std::bit_ceil(offset + 1));
    versions[offset] = std::max(versions[offset], run.last);
  }
  page_count_ += versions.size();
}

}  // namespace quorate
