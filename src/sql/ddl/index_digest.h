#pragma once

#include <absl/hash/hash.h>

#include <algorithm>
#include <cstdint>
#include <string_view>
#include <vector>

namespace quorate {

// Compares the expected and the stored entries of a tree in constant memory, whatever their order.
// Each bucket of keys sums the hashes of the former, minus those of the latter.
class IndexDigest {
 public:
  void add_expected_entry(std::string_view key, std::string_view value) {
    add_entry(key, value, 1);
  }
  void add_stored_entry(std::string_view key, std::string_view value) {
    add_entry(key, value, UINT64_MAX);
  }

  void add_digest(const IndexDigest& other) {
    std::ranges::transform(sums_, other.sums_, sums_.begin(), std::plus());
  }

  [[nodiscard]] bool has_difference() const {
    return std::ranges::any_of(sums_, [](std::uint64_t sum) { return sum != 0; });
  }
  // Returns whether the entries in the bucket of key differ.
  [[nodiscard]] bool has_difference(std::string_view key) const {
    return sums_[std::hash<std::string_view>()(key) % kBucketCount] != 0;
  }

 private:
  static constexpr std::size_t kBucketCount = 16'384;

  void add_entry(std::string_view key, std::string_view value, std::uint64_t factor) {
    const std::hash<std::string_view> hash;
    const std::size_t key_hash = hash(key);
    sums_[key_hash % kBucketCount] += factor * absl::HashOf(key_hash, hash(value));
  }

  std::vector<std::uint64_t> sums_ = std::vector<std::uint64_t>(kBucketCount);
};

}  // namespace quorate
