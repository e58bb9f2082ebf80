#include "tests/promises/history_index.h"

#include <algorithm>
#include <utility>

namespace quorate::promises {

HistoryIndex::HistoryIndex(const History& history) : history_(history) {
  for (const TransactionRecord& transaction : history.transactions) {
    for (const Operation& operation : transaction.operations) {
      add_operation(transaction, operation);
    }
  }
}

void HistoryIndex::add_operation(const TransactionRecord& transaction, const Operation& operation) {
  if (operation.kind == OperationKind::kAppend) appenders_[operation.key].push_back(&transaction);
  if (!operation.is_answered) return;
  const std::span<const TransactionId> list = operation.list;
  const bool has_own_append = !list.empty() && list.back() == transaction.id;
  const auto snapshot = list.first(list.size() - (has_own_append ? 1 : 0));
  observations_.push_back({&transaction, &operation, snapshot});
  for (const TransactionId item : snapshot) {
    Time& time = first_seen_times_.emplace(item, transaction.end_time).first->second;
    time = std::min(time, transaction.end_time);
  }
  const auto committed_list = transaction.outcome == Outcome::kCommitted ? list : snapshot;
  auto& version_order = version_orders_[operation.key];
  if (committed_list.size() > version_order.size()) version_order = committed_list;
}

std::span<const TransactionId> HistoryIndex::get_version_order(Key key) const {
  const auto entry = version_orders_.find(key);
  if (entry == version_orders_.end()) return {};
  return entry->second;
}

std::span<const TransactionRecord* const> HistoryIndex::get_appenders(Key key) const {
  const auto entry = appenders_.find(key);
  if (entry == appenders_.end()) return {};
  return entry->second;
}

const TransactionRecord* HistoryIndex::find_transaction(TransactionId id) const {
  const bool exists = id >= 0 && std::cmp_less(id, history_.transactions.size());
  return exists ? &history_.transactions[id] : nullptr;
}

}  // namespace quorate::promises
