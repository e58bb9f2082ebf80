#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace quorate::promises {

// The database is a map from keys to lists, and a transaction appends its own ID to a list. One
// read therefore reveals every transaction that wrote the key, and their order.
using Key = std::int64_t;
using TransactionId = std::int32_t;
using List = std::vector<TransactionId>;

// Microseconds on the recording process's monotonic clock.
using Time = std::int64_t;
inline constexpr Time kSecond = 1'000'000;

enum class OperationKind : std::uint8_t { kRead, kReadForUpdate, kAppend };

struct Operation {
  OperationKind kind = OperationKind::kRead;
  Key key = 0;
  // Whether the server returned list, which is the key's value after the operation.
  bool is_answered = false;
  List list;
  // Interactive only: when list arrived, or 0.
  Time answer_time = 0;
};

// What the client was told.
enum class Outcome : std::uint8_t { kCommitted, kAborted, kUnknown };

// One transaction as its client saw it. It is never retried, and appends to a key at most once.
struct TransactionRecord {
  // The record's index in History::transactions.
  TransactionId id = 0;
  int client_index = 0;
  int writer_index = 0;
  bool is_interactive = false;
  bool is_serializable = false;
  bool is_strong = false;
  bool is_replayed = false;
  // The last statement is a write that matches no row.
  bool has_empty_write = false;
  // A strong read of every key, after all faults and all other transactions have ended.
  bool is_final_read = false;
  std::vector<Operation> operations;
  Time start_time = 0;
  // Interactive only: when COMMIT was sent, or 0.
  Time commit_send_time = 0;
  Time end_time = 0;
  Outcome outcome = Outcome::kUnknown;
  // Empty after a commit or a voluntary rollback. 08006 stands for a lost or silent connection.
  std::string sqlstate;
  std::string error_message;
  // The result of pg_current_xact_id(), if fetched, and the last answer of pg_xact_status.
  std::string server_id;
  std::string server_status;
};

enum class EventKind : std::uint8_t {
  // Only for the reader of the history.
  kFault,
  // A writer was killed at start_time, and a quorum and other writers were available.
  kWriterCrash,
  // No write quorum existed from start_time to end_time.
  kQuorumLoss,
  // From start_time to end_time, writes and both read modes must work despite a fault.
  kFullService,
};

struct Event {
  EventKind kind = EventKind::kFault;
  std::string description;
  Time start_time = 0;
  Time end_time = 0;
};

struct History {
  std::vector<TransactionRecord> transactions;
  std::vector<Event> events;
};

Time get_current_time();

bool has_appends(const TransactionRecord& transaction);

// Returns transaction as one line of JSON.
std::string describe_transaction(const TransactionRecord& transaction);

Result<History> read_history(const std::filesystem::path& path);
Result<void> write_history(const std::filesystem::path& path, const History& history);

}  // namespace quorate::promises
