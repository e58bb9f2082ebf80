#include "tests/promises/history.h"

#include <algorithm>
#include <chrono>
#include <fstream>
#include <nlohmann/json.hpp>

namespace quorate::promises {

// NOLINTBEGIN: the macros expand to code in the library's style.
NLOHMANN_JSON_SERIALIZE_ENUM(OperationKind, {{OperationKind::kRead, "read"},
                                             {OperationKind::kReadForUpdate, "read_for_update"},
                                             {OperationKind::kAppend, "append"}})
NLOHMANN_JSON_SERIALIZE_ENUM(Outcome, {{Outcome::kUnknown, "unknown"},
                                       {Outcome::kCommitted, "committed"},
                                       {Outcome::kAborted, "aborted"}})
NLOHMANN_JSON_SERIALIZE_ENUM(EventKind, {{EventKind::kFault, "fault"},
                                         {EventKind::kWriterCrash, "writer_crash"},
                                         {EventKind::kQuorumLoss, "quorum_loss"},
                                         {EventKind::kFullService, "full_service"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Operation, kind, key, is_answered, list, answer_time)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TransactionRecord, id, client_index, writer_index,
                                   is_interactive, is_serializable, is_strong, is_replayed,
                                   has_empty_write, is_final_read, operations, start_time,
                                   commit_send_time, end_time, outcome, sqlstate, error_message,
                                   server_id, server_status)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Event, kind, description, start_time, end_time)
// NOLINTEND

namespace {

constexpr int kFormatVersion = 3;

}  // namespace

Time get_current_time() {
  return std::chrono::steady_clock::now().time_since_epoch() / std::chrono::microseconds(1);
}

bool has_appends(const TransactionRecord& transaction) {
  return std::ranges::any_of(transaction.operations, [](const Operation& operation) {
    return operation.kind == OperationKind::kAppend;
  });
}

std::string describe_transaction(const TransactionRecord& transaction) {
  return nlohmann::json(transaction).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

// The first line holds the format version and the events; each further line, one transaction.
Result<History> read_history(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::string line;
  if (!std::getline(file, line)) {
    return make_error(ErrorCode::kIoError, "cannot read history {}", path.string());
  }
  History history;
  try {
    const auto header = nlohmann::json::parse(line);
    if (header.at("format_version") != kFormatVersion) {
      return make_error(ErrorCode::kDataCorrupted, "{}: expected format_version {}", path.string(),
                        kFormatVersion);
    }
    header.at("events").get_to(history.events);
    for (TransactionId id = 0; std::getline(file, line); ++id) {
      if (history.transactions.emplace_back(nlohmann::json::parse(line)).id != id) {
        return make_error(ErrorCode::kDataCorrupted, "{}: expected id {}", path.string(), id);
      }
    }
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::kDataCorrupted, "{}: {}", path.string(), error.what());
  }
  return history;
}

Result<void> write_history(const std::filesystem::path& path, const History& history) {
  std::ofstream file(path);
  file << nlohmann::json{{"format_version", kFormatVersion}, {"events", history.events}} << '\n';
  for (const TransactionRecord& transaction : history.transactions) {
    file << describe_transaction(transaction) << '\n';
  }
  if (!file.flush()) return make_error(ErrorCode::kIoError, "cannot write {}", path.string());
  return {};
}

}  // namespace quorate::promises
