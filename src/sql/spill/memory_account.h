#pragma once

#include <cstddef>
#include <span>

#include "base/result.h"
#include "runtime/temporary_storage.h"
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

  // Fails with kOutOfMemory above MemoryLimits::max_bytes, but counts the bytes all the same.
  Result<void> add_bytes(std::size_t byte_count) {
    for (MemoryAccount* account = this; account != nullptr; account = account->parent_) {
      account->used_bytes_ += byte_count;
    }
    if (root_.used_bytes_ <= limits_.max_bytes) [[likely]] {
      return {};
    }
    return make_limit_error();
  }

  void release_bytes(std::size_t byte_count) {
    for (MemoryAccount* account = this; account != nullptr; account = account->parent_) {
      account->used_bytes_ -= byte_count;
    }
  }

  // Requires that no child holds bytes.
  void release_all() { release_bytes(used_bytes_); }

  [[nodiscard]] std::size_t get_used_bytes() const { return used_bytes_; }

  // Returns what any account may hold without spilling, however much the others hold.
  [[nodiscard]] std::size_t get_guaranteed_bytes() const {
    return limits_.spill_threshold_bytes / 8;
  }

  // Returns whether the owner of this account must stop growing in memory.
  [[nodiscard]] bool is_full() const {
    return root_.used_bytes_ > limits_.spill_threshold_bytes &&
           used_bytes_ > get_guaranteed_bytes() && limits_.temporary_storage != nullptr;
  }

  [[nodiscard]] const MemoryLimits& get_limits() const { return limits_; }

 private:
  MemoryAccount(MemoryAccount* parent, const MemoryAccount& root)
      : limits_(root.limits_), root_(root), parent_(parent) {}

  [[nodiscard]] Failure make_limit_error() const;

  const MemoryLimits& limits_;
  const MemoryAccount& root_;
  MemoryAccount* parent_ = nullptr;
  std::size_t used_bytes_ = 0;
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
