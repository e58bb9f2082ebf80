#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <limits>

namespace quorate {

// The memory that the statements of one writer may hold together. Data that can spill gets half of
// it. Thread-safe.
class MemoryPool {
 public:
  // Requires that no statement is running.
  void set_limit(std::size_t limit_bytes) { limit_bytes_ = limit_bytes; }
  [[nodiscard]] std::size_t get_limit() const { return limit_bytes_; }

  // Returns the new total.
  std::size_t reserve_bytes(std::size_t byte_count) { return reserved_bytes_ += byte_count; }
  void release_bytes(std::size_t byte_count) { reserved_bytes_ -= byte_count; }
  [[nodiscard]] std::size_t get_reserved_bytes() const { return reserved_bytes_; }

  // Returns what one statement may hold before it spills. That is a fraction of what remains, so
  // any number of statements converge to equal shares and leave room for another.
  [[nodiscard]] std::size_t get_spill_threshold() const {
    const std::size_t spillable_bytes = limit_bytes_ / 2;
    const std::size_t free_bytes =
        spillable_bytes - std::min(spillable_bytes, get_reserved_bytes());
    return std::max(free_bytes / 2, kMinSpillThresholdBytes);
  }

  // Returns the total above which a statement that cannot spill fails. The remainder is for the
  // other statements, so that they do not fail with it.
  [[nodiscard]] std::size_t get_unspillable_limit() const { return limit_bytes_ / 4 * 3; }

 private:
  static constexpr std::size_t kMinSpillThresholdBytes = std::size_t{512} << 10U;

  std::size_t limit_bytes_ = std::numeric_limits<std::size_t>::max();
  std::atomic<std::size_t> reserved_bytes_ = 0;
};

}  // namespace quorate
