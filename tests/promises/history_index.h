#pragma once

#include <absl/container/flat_hash_map.h>

#include <limits>
#include <span>
#include <vector>

#include "tests/promises/history.h"

namespace quorate::promises {

// What one answered operation revealed about its transaction's snapshot.
struct Observation {
  const TransactionRecord* transaction = nullptr;
  const Operation* operation = nullptr;
  // The returned list without the transaction's own append.
  std::span<const TransactionId> snapshot;
};

// FOR UPDATE locks nothing if the key has no row yet.
inline bool locks_row(const Observation& observation) {
  return observation.operation->kind == OperationKind::kReadForUpdate &&
         !observation.snapshot.empty();
}

// Facts that several checks derive from a history, which must outlive this object.
class HistoryIndex {
 public:
  explicit HistoryIndex(const History& history);

  [[nodiscard]] const History& get_history() const { return history_; }

  // Grouped by transaction, in the order of the operations.
  [[nodiscard]] const std::vector<Observation>& get_observations() const { return observations_; }

  // Returns the longest committed value of key that anyone saw.
  [[nodiscard]] std::span<const TransactionId> get_version_order(Key key) const;

  // Returns every transaction that tried to append to key.
  [[nodiscard]] std::span<const TransactionRecord* const> get_appenders(Key key) const;

  // Returns nullptr if there is no such transaction.
  [[nodiscard]] const TransactionRecord* find_transaction(TransactionId id) const;

  // Whether another transaction had seen one of the appends of transaction by time.
  [[nodiscard]] bool is_visible(const TransactionRecord& transaction,
                                Time time = std::numeric_limits<Time>::max()) const {
    const auto entry = first_seen_times_.find(transaction.id);
    return entry != first_seen_times_.end() && entry->second <= time;
  }

  [[nodiscard]] bool has_committed(const TransactionRecord& transaction) const {
    return transaction.outcome == Outcome::kCommitted || is_visible(transaction);
  }

 private:
  void add_operation(const TransactionRecord& transaction, const Operation& operation);

  const History& history_;
  std::vector<Observation> observations_;
  absl::flat_hash_map<Key, std::span<const TransactionId>> version_orders_;
  absl::flat_hash_map<Key, std::vector<const TransactionRecord*>> appenders_;
  absl::flat_hash_map<TransactionId, Time> first_seen_times_;
};

}  // namespace quorate::promises
