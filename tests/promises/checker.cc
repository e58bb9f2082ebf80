#include "tests/promises/checker.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "tests/promises/dependency_graph.h"
#include "tests/promises/history_index.h"

namespace quorate::promises {
namespace {

constexpr Time kMaxStaleness = kSecond;
constexpr Time kMaxFailoverTime = 5 * kSecond;

bool contains_id(std::span<const TransactionId> list, TransactionId id) {
  return absl::c_linear_search(list, id);
}

bool appends_to(const TransactionRecord& transaction, Key key) {
  return absl::c_any_of(transaction.operations, [&](const Operation& operation) {
    return operation.kind == OperationKind::kAppend && operation.key == key;
  });
}

// A replay may repeat such an append on a newer list.
bool appends_blindly_to(const TransactionRecord& transaction, Key key) {
  const auto has_observed_key = [&](const Operation& operation) {
    return operation.key == key && operation.is_answered;
  };
  return transaction.is_replayed && transaction.operations.back().key == key &&
         absl::c_none_of(transaction.operations, has_observed_key);
}

// Returns whether observation must include every commit acknowledged before its transaction began.
bool requires_current_data(const Observation& observation) {
  const TransactionRecord& transaction = *observation.transaction;
  const auto may_write = [](const Operation& operation) {
    return operation.kind != OperationKind::kRead;
  };
  // The client may act on an empty FOR UPDATE without ever committing.
  if (observation.operation->kind == OperationKind::kReadForUpdate &&
      observation.operation->list.empty()) {
    return true;
  }
  return transaction.outcome == Outcome::kCommitted &&
         (transaction.has_empty_write || absl::c_any_of(transaction.operations, may_write));
}

class Checker {
 public:
  explicit Checker(const History& history) : history_(history), index_(history) {}

  Violations run_checks() && {
    for (const Observation& observation : index_.get_observations()) {
      check_items(observation);
      check_version_order(observation);
      check_recency(observation);
      check_concurrent_writers(observation);
    }
    for (const TransactionRecord& transaction : history_.transactions) {
      check_snapshot(transaction);
      check_server_status(transaction);
      check_sqlstate(transaction);
    }
    for (const Event& event : history_.events) {
      check_availability(event);
    }
    check_final_read_coverage();
    check_dependency_cycles(index_, violations_);
    return std::move(violations_);
  }

 private:
  template <typename... Arguments>
  void report(Promise promise, std::vector<TransactionId> evidence,
              fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    violations_.push_back(
        {promise, fmt::format(format, std::forward<Arguments>(arguments)...), std::move(evidence)});
  }

  // Every item is the one append of a transaction that was not reported as aborted.
  void check_items(const Observation& observation) {
    const TransactionId reader_id = observation.transaction->id;
    const Key key = observation.operation->key;
    const Time answer_time = observation.transaction->is_interactive
                                 ? observation.operation->answer_time
                                 : observation.transaction->end_time;
    List sorted_items = observation.operation->list;
    absl::c_sort(sorted_items);
    if (const auto item = absl::c_adjacent_find(sorted_items); item != sorted_items.end()) {
      report(Promise::kNoDoubledCommit, {reader_id, *item}, "key {} holds {} twice", key, *item);
    }
    for (const TransactionId item : observation.snapshot) {
      const TransactionRecord* appender = index_.find_transaction(item);
      if (appender == nullptr || !appends_to(*appender, key)) {
        report(Promise::kNoAbortedRead, {reader_id}, "key {} holds {}, which nobody appended", key,
               item);
      } else if (appender->outcome == Outcome::kAborted) {
        report(Promise::kNoAbortedRead, {reader_id, item}, "key {} holds aborted {}", key, item);
      } else if (appender->commit_send_time > answer_time) {
        report(Promise::kNoAbortedRead, {reader_id, item},
               "key {} held {} before its COMMIT was sent", key, item);
      }
    }
  }

  // All committed values of a key are prefixes of one list.
  void check_version_order(const Observation& observation) {
    const TransactionRecord& transaction = *observation.transaction;
    const Operation& operation = *observation.operation;
    const auto order = index_.get_version_order(operation.key);
    const auto list = index_.has_committed(transaction) ? operation.list : observation.snapshot;
    const auto [item, rival] = std::mismatch(list.begin(), list.end(), order.begin(), order.end());
    if (item != list.end() && rival != order.end()) {
      report(Promise::kNoLostUpdate, {transaction.id, *item, *rival},
             "index {} of key {} holds {} in one committed value and {} in another",
             item - list.begin(), operation.key, *item, *rival);
    }
  }

  // A read includes the acknowledged appends that are old enough for its mode.
  void check_recency(const Observation& observation) {
    const TransactionRecord& reader = *observation.transaction;
    const Key key = observation.operation->key;
    for (const TransactionRecord* appender : index_.get_appenders(key)) {
      const Time age = reader.start_time - appender->end_time;
      // A commit that was never acknowledged must still last once anyone has read it.
      const bool is_known =
          appender->outcome == Outcome::kCommitted ||
          (reader.is_final_read && index_.is_visible(*appender, reader.start_time));
      if (!is_known || age < 0) continue;
      std::optional<Promise> promise;
      if (reader.is_final_read) {
        promise = Promise::kDurability;
      } else if (reader.client_index == appender->client_index) {
        promise = Promise::kReadYourWrites;
      } else if (reader.is_strong) {
        promise = Promise::kStrongRead;
      } else if (age > kMaxStaleness) {
        promise = Promise::kStalenessBound;
      } else if (requires_current_data(observation)) {
        promise = Promise::kCurrentWrite;
      }
      if (promise && !contains_id(observation.snapshot, appender->id)) {
        report(*promise, {reader.id, appender->id},
               "key {} lacks {}, which ended {} us before transaction {} began", key, appender->id,
               age, reader.id);
      }
    }
  }

  // Compares a committed writer or locker of a key with the key's other committed writers.
  void check_concurrent_writers(const Observation& observation) {
    const TransactionRecord& transaction = *observation.transaction;
    const auto [kind, key] = std::pair(observation.operation->kind, observation.operation->key);
    if (!transaction.is_interactive || !index_.has_committed(transaction)) return;
    for (const TransactionRecord* rival : index_.get_appenders(key)) {
      if (rival == &transaction || !index_.has_committed(*rival)) continue;
      // Each took its snapshot before the other asked to commit, so neither includes the other.
      if (kind == OperationKind::kAppend && rival->is_interactive && rival->id < transaction.id &&
          (!appends_blindly_to(*rival, key) || contains_id(observation.snapshot, rival->id)) &&
          transaction.operations.front().answer_time < rival->commit_send_time &&
          rival->operations.front().answer_time < transaction.commit_send_time) {
        report(Promise::kOneWinner, {transaction.id, rival->id},
               "overlapping transactions both committed a write of key {}", key);
      }
      if (locks_row(observation) && rival->outcome == Outcome::kCommitted &&
          rival->end_time < transaction.commit_send_time &&
          !contains_id(observation.snapshot, rival->id)) {
        report(Promise::kForUpdate, {transaction.id, rival->id},
               "key {} changed between FOR UPDATE and a successful COMMIT", key);
      }
    }
  }

  // All reads of a transaction come from one snapshot plus its own appends, and that snapshot has
  // all or none of each other transaction's appends.
  void check_snapshot(const TransactionRecord& transaction) {
    std::map<Key, List> snapshot;
    std::set<Key> appended_keys;
    for (const Operation& operation : transaction.operations) {
      if (!operation.is_answered) continue;
      if (operation.kind == OperationKind::kAppend) appended_keys.insert(operation.key);
      List list = operation.list;
      const bool has_own_append = std::erase(list, transaction.id) > 0;
      if (snapshot.emplace(operation.key, list).first->second != list ||
          has_own_append != appended_keys.contains(operation.key)) {
        report(Promise::kRepeatableRead, {transaction.id},
               "a value of key {} is not the snapshot plus the transaction's own append",
               operation.key);
      }
    }
    for (const auto& [key, list] : snapshot) {
      for (const TransactionId item : list) {
        check_atomicity(transaction, snapshot, item);
      }
    }
  }

  void check_atomicity(const TransactionRecord& reader, const std::map<Key, List>& snapshot,
                       TransactionId visible_id) {
    const TransactionRecord* appender = index_.find_transaction(visible_id);
    if (appender == nullptr) return;
    for (const Operation& operation : appender->operations) {
      const auto entry = snapshot.find(operation.key);
      if (operation.kind == OperationKind::kAppend && entry != snapshot.end() &&
          !contains_id(entry->second, visible_id)) {
        report(Promise::kAtomicVisibility, {reader.id, visible_id},
               "transaction {} saw {}, but not its append to key {}", reader.id, visible_id,
               operation.key);
      }
    }
  }

  void check_server_status(const TransactionRecord& transaction) {
    if (transaction.server_id.empty() || !has_appends(transaction)) return;
    const std::string_view expected = index_.has_committed(transaction) ? "committed" : "aborted";
    if (transaction.server_status != expected) {
      report(Promise::kTransactionStatus, {transaction.id},
             R"(pg_xact_status returned "{}", expected "{}")", transaction.server_status, expected);
    }
  }

  void check_sqlstate(const TransactionRecord& transaction) {
    // Only PostgreSQL, against which this checker is calibrated, has deadlocks (40P01).
    static const std::set<std::string> kSqlstates = {"",      "08006", "08007", "40001",
                                                     "40P01", "57P03", "72000"};
    if (!kSqlstates.contains(transaction.sqlstate)) {
      report(Promise::kDocumentedErrors, {transaction.id}, "SQLSTATE {}: {}", transaction.sqlstate,
             transaction.error_message);
    }
  }

  // Returns a matching transaction that was sent and acknowledged within the interval, or nullptr.
  [[nodiscard]] const TransactionRecord* find_commit(
      Time start_time, Time end_time, bool (*matches)(const TransactionRecord&)) const {
    const auto commit = absl::c_find_if(history_.transactions, [&](const auto& transaction) {
      return transaction.outcome == Outcome::kCommitted && matches(transaction) &&
             std::max(transaction.start_time, transaction.commit_send_time) >= start_time &&
             transaction.end_time <= end_time;
    });
    return commit == history_.transactions.end() ? nullptr : &*commit;
  }

  void check_availability(const Event& event) {
    const auto& [kind, description, start_time, end_time] = event;
    if (kind == EventKind::kWriterCrash &&
        find_commit(start_time, start_time + kMaxFailoverTime, has_appends) == nullptr) {
      report(Promise::kFailover, {}, "no write within 5 s of \"{}\" at {}", description,
             start_time);
    }
    const TransactionRecord* write = find_commit(start_time, end_time, has_appends);
    if (kind == EventKind::kQuorumLoss && write != nullptr) {
      report(Promise::kNoCommitWithoutQuorum, {write->id}, "a write was acknowledged during \"{}\"",
             description);
    }
    // By then, no snapshot can rest on what the writers knew before the fault.
    const Time settled_time = start_time + kMaxStaleness;
    if (kind == EventKind::kFullService &&
        (find_commit(settled_time, end_time, has_appends) == nullptr ||
         find_commit(settled_time, end_time, [](auto& read) { return read.is_strong; }) ==
             nullptr ||
         find_commit(settled_time, end_time, [](auto& read) { return !read.is_strong; }) ==
             nullptr)) {
      report(Promise::kAvailability, {}, "writes or a read mode stopped during \"{}\" at {}",
             description, start_time);
    }
  }

  // Without a final read of a key, the loss of its last appends would go unnoticed.
  void check_final_read_coverage() {
    std::set<Key> read_keys;
    for (const Observation& observation : index_.get_observations()) {
      if (observation.transaction->is_final_read) read_keys.insert(observation.operation->key);
    }
    for (const auto& [transaction, operation, snapshot] : index_.get_observations()) {
      if (operation->kind == OperationKind::kAppend && read_keys.insert(operation->key).second) {
        report(Promise::kDurability, {transaction->id}, "key {} has no final read", operation->key);
      }
    }
  }

  const History& history_;
  HistoryIndex index_;
  Violations violations_;
};

std::string_view get_promise_name(Promise promise) {
  switch (promise) {
      // clang-format off
    case Promise::kDurability: return "durability";
    case Promise::kAtomicVisibility: return "atomic visibility";
    case Promise::kOneWinner: return "one winner";
    case Promise::kNoLostUpdate: return "no lost update";
    case Promise::kNoDoubledCommit: return "no doubled commit";
    case Promise::kNoAbortedRead: return "no aborted read";
    case Promise::kRepeatableRead: return "repeatable read";
    case Promise::kCausalConsistency: return "causal consistency";
    case Promise::kReadYourWrites: return "read your writes";
    case Promise::kStrongRead: return "strong read";
    case Promise::kStalenessBound: return "staleness bound";
    case Promise::kCurrentWrite: return "current write";
    case Promise::kTransactionStatus: return "transaction status";
    case Promise::kForUpdate: return "FOR UPDATE";
    case Promise::kSerializability: return "serializability";
    case Promise::kFailover: return "failover";
    case Promise::kAvailability: return "availability";
    case Promise::kNoCommitWithoutQuorum: return "no commit without quorum";
    case Promise::kDocumentedErrors: return "documented errors";
      // clang-format on
  }
}

}  // namespace

Violations check_history(const History& history) {
  return Checker(history).run_checks();
}

std::string describe_violations(const History& history, const Violations& violations) {
  constexpr int kMaxExampleCount = 2;
  constexpr std::size_t kMaxRecordLength = 2000;
  std::string text;
  std::map<Promise, int> counts;
  for (const Violation& violation : violations) {
    if (++counts[violation.promise] > kMaxExampleCount) continue;
    text += fmt::format("{}: {}\n", get_promise_name(violation.promise), violation.message);
    for (const TransactionId id : std::set(violation.evidence.begin(), violation.evidence.end())) {
      if (id < 0 || std::cmp_greater_equal(id, history.transactions.size())) continue;
      text += fmt::format("  {:.{}}\n", describe_transaction(history.transactions[id]),
                          kMaxRecordLength);
    }
  }
  for (const auto& [promise, count] : counts) {
    text += fmt::format("{} violations of \"{}\"\n", count, get_promise_name(promise));
  }
  return text;
}

std::string summarize_history(const History& history) {
  const HistoryIndex index(history);
  std::map<std::string, int> counts;
  for (const TransactionRecord& transaction : history.transactions) {
    if (transaction.outcome == Outcome::kCommitted) {
      ++counts[has_appends(transaction) ? "committed writes" : "committed reads"];
      if (transaction.is_serializable) ++counts["committed serializable"];
    } else if (transaction.outcome == Outcome::kUnknown) {
      ++counts[index.is_visible(transaction) ? "unknown and visible" : "unknown and invisible"];
    }
    if (!transaction.sqlstate.empty()) ++counts["SQLSTATE " + transaction.sqlstate];
    if (!transaction.server_status.empty()) ++counts["status lookups"];
  }
  std::string text = fmt::format("{} transactions", history.transactions.size());
  for (const auto& [name, count] : counts) {
    text += fmt::format(", {} {}", count, name);
  }
  return text;
}

}  // namespace quorate::promises
