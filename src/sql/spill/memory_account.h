#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <numeric>
#include <span>

#include "base/result.h"
#include "runtime/temporary_storage.h"
#include "sql/spill/memory_pool.h"
#include "types/value.h"

namespace quorate {

// What a statement may hold beyond its spill threshold, in the structures that cannot spill.
inline constexpr std::size_t kMaxUnspillableBytes = std::size_t{512} << 20U;

struct MemoryLimits {
  // Above this, the structures that can do so move data to temporary_storage.
  std::size_t spill_threshold_bytes = 0;
  // Above this, the statement fails.
  std::size_t max_bytes = kMaxUnspillableBytes;
  // If null, nothing spills.
  TemporaryStorage* temporary_storage = nullptr;
  // For the temporary files that the statement has at one time.
  std::uint64_t max_file_bytes = std::numeric_limits<std::uint64_t>::max();
  // If set, the statement spills and fails earlier when the pool is short of memory.
  MemoryPool* pool = nullptr;
};

// Counts the memory of a statement, or of one of its operators or data structures. The bytes of an
// account also count for its ancestors, which must outlive it.
class MemoryAccount {
 public:
  // Creates the account of a statement. limits must outlive it.
  explicit MemoryAccount(const MemoryLimits& limits) : limits_(limits), root_(*this) {}
  MemoryAccount(const MemoryAccount&) = delete;
  MemoryAccount& operator=(const MemoryAccount&) = delete;
  ~MemoryAccount() { release_all(); }

  [[nodiscard]] MemoryAccount create_child() { return {this, root_}; }

  // Fails with kOutOfMemory above MemoryLimits::max_bytes or the limit of the pool, but counts the
  // bytes all the same.
  Result<void> add_bytes(std::size_t byte_count) {
    for (MemoryAccount* account = this; account != nullptr; account = account->parent_) {
      account->used_bytes_ += byte_count;
    }
    if (root_.used_bytes_ <=
        std::min(limits_.max_bytes, root_.reserved_bytes_ + kMaxUnreservedBytes)) [[likely]] {
      return {};
    }
    return root_.extend_reservation();
  }

  void release_bytes(std::size_t byte_count) {
    for (MemoryAccount* account = this; account != nullptr; account = account->parent_) {
      account->used_bytes_ -= byte_count;
    }
    if (root_.used_bytes_ < root_.reserved_bytes_) [[unlikely]] {
      root_.shrink_reservation();
    }
  }

  // Requires that no child holds bytes.
  void release_all() { release_bytes(used_bytes_); }

  [[nodiscard]] std::size_t get_used_bytes() const { return used_bytes_; }

  // Fails above MemoryLimits::max_file_bytes, but counts the bytes all the same.
  Result<void> add_file_bytes(std::uint64_t byte_count);
  void release_file_bytes(std::uint64_t byte_count) { root_.file_bytes_ -= byte_count; }

  // Returns what the whole statement may hold at present without spilling.
  [[nodiscard]] std::size_t get_spill_threshold() const {
    return std::min(limits_.spill_threshold_bytes, root_.pool_threshold_bytes_);
  }

  // Returns what any account may hold without spilling, however much the others hold. It is less
  // once the statement is halfway from its spill threshold to its limit.
  [[nodiscard]] std::size_t get_guaranteed_bytes() const {
    const bool is_near_limit =
        root_.used_bytes_ > std::midpoint(get_spill_threshold(), limits_.max_bytes);
    return get_spill_threshold() / (is_near_limit ? 256 : 8);
  }

  // Returns whether the owner of this account must stop growing in memory.
  [[nodiscard]] bool is_full() const {
    return root_.used_bytes_ > get_spill_threshold() && used_bytes_ > get_guaranteed_bytes() &&
           limits_.temporary_storage != nullptr;
  }

  [[nodiscard]] const MemoryLimits& get_limits() const { return limits_; }

 private:
  // A statement that holds less never touches the pool, which all threads share.
  static constexpr std::size_t kMaxUnreservedBytes = std::size_t{64} << 10U;
  static constexpr std::size_t kNoThreshold = std::numeric_limits<std::size_t>::max();

  MemoryAccount(MemoryAccount* parent, MemoryAccount& root)
      : limits_(root.limits_), root_(root), parent_(parent) {}

  Result<void> extend_reservation();
  void shrink_reservation();

  const MemoryLimits& limits_;
  MemoryAccount& root_;
  MemoryAccount* parent_ = nullptr;
  std::size_t used_bytes_ = 0;

  // The remaining members are used only in the root. Invariant: reserved_bytes_ <= used_bytes_.
  std::size_t reserved_bytes_ = 0;
  // reserved_bytes_ when it was last within the spill threshold.
  std::size_t granted_bytes_ = 0;
  std::size_t pool_threshold_bytes_ = kNoThreshold;
  std::uint64_t file_bytes_ = 0;
};

[[nodiscard]] inline std::size_t get_memory_size(std::span<const Value> values) {
  std::size_t byte_count = values.size_bytes();
  for (const Value& value : values) {
    byte_count += value.get_heap_size();
  }
  return byte_count;
}

// Empties elements. A pooled execution keeps small allocations, but not large ones.
template <typename Container>
void clear_and_trim(Container& elements) {
  constexpr std::size_t kMaxKeptCapacity = 256;
  if (elements.capacity() > kMaxKeptCapacity) {
    Container().swap(elements);
  } else {
    elements.clear();
  }
}

}  // namespace quorate
