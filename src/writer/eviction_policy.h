#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <deque>

#include "page/page_id.h"

namespace quorate {

// Chooses the pages that a cache evicts, such that a scan cannot displace the pages in regular use.
//
// This is S3-FIFO (Yang et al., SOSP 2023). A new page enters a small probation queue, and moves to
// the main queue only if it is used again there or is reloaded soon after its eviction. One scan or
// transaction accesses a page several times in quick succession, so unlike in the paper, the
// accesses that closely follow a page's admission do not count.
class EvictionPolicy {
 public:
  // The cache stores this beside each page, so that recording an access needs no further lookup.
  struct Usage {
    // The admission count after that of the page. It wraps around.
    std::uint32_t admission_number = 0;
    std::uint8_t access_count = 0;
    // Whether the page has been accessed at all.
    bool was_accessed = false;
    // How many superseded versions the cache has kept since the last access.
    std::uint8_t kept_version_count = 0;
  };

  explicit EvictionPolicy(std::size_t capacity_pages) : capacity_pages_(capacity_pages) {}

  [[nodiscard]] Usage admit_page(PageId page);

  // Thread-safe. Of concurrent accesses, some may not count.
  void record_access(Usage& usage) const {
    if (const std::atomic_ref was_accessed(usage.was_accessed); !was_accessed) was_accessed = true;
    if (const std::atomic_ref kept_count(usage.kept_version_count); kept_count > 0) {
      kept_count.store(0, std::memory_order_relaxed);
    }
    const std::atomic_ref access_count(usage.access_count);
    if (const std::uint8_t count = access_count;
        count < kMaxAccessCount &&
        admission_count_ - usage.admission_number >= capacity_pages_ / kMaturityDivisor) {
      access_count.store(count + 1, std::memory_order_relaxed);
    }
  }

  // Removes a page and returns it. Requires get_page_count() > 0.
  PageId evict_page(absl::FunctionRef<Usage&(PageId)> get_usage);

  // Takes linear time.
  void remove_page(PageId page);
  void clear();

  [[nodiscard]] std::size_t get_page_count() const { return probation_.size() + main_.size(); }

 private:
  static constexpr std::uint8_t kMaxAccessCount = 3;
  // Divides the capacity into the length of the probation queue's part that ignores accesses.
  static constexpr std::size_t kMaturityDivisor = 32;

  void add_ghost(PageId page);

  std::size_t capacity_pages_;
  std::atomic<std::uint32_t> admission_count_ = 0;
  std::deque<PageId> probation_;
  std::deque<PageId> main_;
  // The pages last evicted from probation. The queue keeps those that were readmitted since.
  absl::flat_hash_set<PageId> ghosts_;
  std::deque<PageId> ghost_queue_;
};

}  // namespace quorate
