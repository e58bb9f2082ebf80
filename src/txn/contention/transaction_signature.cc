#include "txn/contention/transaction_signature.h"

#include <absl/hash/hash.h>

#include <algorithm>

namespace quorate {
namespace {

constexpr std::size_t kMaxKeyCount = 8;

const TreeKey* find_key(std::span<const TreeKey> keys, TreeId tree, std::string_view key) {
  const auto entry = std::ranges::find_if(
      keys, [&](const TreeKey& other) { return other.tree == tree && other.key == key; });
  return entry == keys.end() ? nullptr : &*entry;
}

}  // namespace

void TransactionSignature::clear() {
  fingerprint_.reset();
  keys_.clear();
}

bool TransactionSignature::try_add_key(TreeId tree, std::string_view key) {
  if (keys_.size() == kMaxKeyCount || find_key(keys_, tree, key) != nullptr) return false;
  keys_.push_back({tree, std::string(key)});
  return true;
}

const TreeKey* TransactionSignature::find_key_on_leaf(std::span<const KeyRead> reads,
                                                      PageId leaf) const {
  for (const KeyRead& read : reads) {
    if (std::ranges::count(read.leaves, leaf, &PageRead::page) == 0) continue;
    if (const TreeKey* const key = find_key(keys_, read.tree, read.range.begin)) return key;
  }
  return nullptr;
}

std::uint64_t TransactionSignature::hash_key(const TreeKey& key) const {
  return absl::HashOf(fingerprint_.value_or(0), key.tree, key.key);
}

std::uint64_t TransactionSignature::hash_all_keys() const {
  std::uint64_t hash = fingerprint_.value_or(0);
  for (const TreeKey& key : keys_) {
    hash = absl::HashOf(hash, hash_key(key));
  }
  return hash;
}

}  // namespace quorate
