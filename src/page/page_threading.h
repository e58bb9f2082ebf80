#pragma once

#include <atomic>
#include <cstdint>
#include <utility>

namespace quorate {

// Declares, for its lifetime, whether several threads of the process use pages. Without an
// instance, they may. Otherwise pages need no atomic read-modify-write instructions, each of which
// waits for all earlier cache misses (journal/decisions/commit-path.md).
//
// Requires that no other thread uses pages during construction and destruction.
class PageThreading {
 public:
  explicit PageThreading(bool is_concurrent)
      : was_concurrent_(std::exchange(is_process_concurrent, is_concurrent)) {}
  PageThreading(const PageThreading&) = delete;
  PageThreading& operator=(const PageThreading&) = delete;
  ~PageThreading() { is_process_concurrent = was_concurrent_; }

  [[nodiscard]] static bool is_concurrent() { return is_process_concurrent; }

 private:
  alignas(64) static inline constinit bool is_process_concurrent = true;

  bool was_concurrent_;
};

// A counter policy of boost::intrusive_ref_counter that follows PageThreading.
struct PageReferenceCounter {
  using type = std::atomic<std::uint32_t>;  // NOLINT(readability-identifier-naming): Boost's name.

  static std::uint32_t load(const type& count) { return count.load(std::memory_order_acquire); }

  static void increment(type& count) {
    if (PageThreading::is_concurrent()) {
      ++count;
    } else {
      count.store(load(count) + 1, std::memory_order_relaxed);
    }
  }

  // Returns the new count.
  static std::uint32_t decrement(type& count) {
    if (PageThreading::is_concurrent()) return --count;
    const std::uint32_t new_count = load(count) - 1;
    count.store(new_count, std::memory_order_relaxed);
    return new_count;
  }
};

}  // namespace quorate
