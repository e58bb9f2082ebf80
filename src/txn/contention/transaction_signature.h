#pragma once

#include <optional>
#include <span>
#include <vector>

#include "txn/maintenance/maintenance_queue.h"
#include "txn/rows/key_read.h"

namespace quorate {

// Identifies an interactive transaction before it can lose. Its opening statement is the one from
// which page conflicts count: the first query, or under READ COMMITTED the first write or lock. A
// signature is a hash of that statement and of keys that were looked up in it or before it.
class TransactionSignature {
 public:
  void clear();

  void set_opening_statement(std::uint64_t fingerprint) { fingerprint_ = fingerprint; }
  [[nodiscard]] bool has_opening_statement() const { return fingerprint_.has_value(); }
  [[nodiscard]] std::uint64_t get_opening_statement() const { return fingerprint_.value_or(0); }

  // Returns false if key is known already, or if there are too many.
  bool try_add_key(TreeId tree, std::string_view key);
  [[nodiscard]] std::span<const TreeKey> get_keys() const { return keys_; }

  // Returns the key that one of reads has found on leaf, or nullptr.
  [[nodiscard]] const TreeKey* find_key_on_leaf(std::span<const KeyRead> reads, PageId leaf) const;

  // Returns the signature of the transactions that use key, whatever their other keys.
  [[nodiscard]] std::uint64_t hash_key(const TreeKey& key) const;
  // Returns the signature of the transactions that have the same keys so far.
  [[nodiscard]] std::uint64_t hash_all_keys() const;

 private:
  std::optional<std::uint64_t> fingerprint_;
  std::vector<TreeKey> keys_;
};

}  // namespace quorate
