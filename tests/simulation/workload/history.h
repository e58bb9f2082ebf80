#pragma once

// What the clients did and saw, for check_history.

#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tests/simulation/runtime/task_queue.h"
#include "tests/simulation/workload/dataset.h"
#include "txn/transaction_manager.h"

namespace quorate::simulation {

// Indexes into the corresponding members of History.
using VersionId = std::size_t;
using ExecutionId = std::size_t;
using TransactionId = std::size_t;

// The version of every register that was never written.
inline constexpr VersionId kInitialVersion = 0;

inline constexpr std::size_t kMinValueBytes = 16;

// A stored value in compact form. The id is unique to one write.
struct StoredValue {
  std::uint32_t id = 0;
  // Zero for an absent value, otherwise at least kMinValueBytes.
  std::uint32_t byte_count = 0;

  bool operator==(const StoredValue&) const = default;

  // Values of equal size differ in a few bytes at both ends, which exercises partial redo.
  [[nodiscard]] std::optional<std::string> format_bytes() const;
  static std::optional<StoredValue> parse_bytes(std::optional<std::string_view> bytes);
};

// What a version of a register means to the workloads.
struct Content {
  std::int64_t number = 0;
  // For a manifest: the tree that holds the rows, unless it is still the initial one, and the
  // values of the manifest's rows, indexed by row. Empty if it has no rows.
  std::optional<TreeId> row_tree;
  std::vector<StoredValue> rows;

  [[nodiscard]] StoredValue get_row(std::size_t row) const {
    return row < rows.size() ? rows[row] : StoredValue{};
  }
};

struct Version {
  RegisterId register_id = 0;
  ExecutionId writer = 0;
  // The version in the writer's snapshot.
  VersionId predecessor = kInitialVersion;
  Content content;
};

// A read of a register from the snapshot. Reads of the execution's own writes are not recorded.
struct Read {
  RegisterId register_id = 0;
  VersionId version = kInitialVersion;
  ReadMode mode = ReadMode::kSnapshot;
};

// A validated read of the rows in [begin_row, end_row) that belong to one manifest.
struct RangeRead {
  Read manifest;
  std::size_t begin_row = 0;
  std::size_t end_row = 0;
};

// One call of a transaction's body.
struct Execution {
  TransactionId transaction = 0;
  WriterEpoch writer_epoch;
  std::uint64_t schema_version = 0;
  std::vector<Read> reads;
  std::vector<RangeRead> range_reads;
  // In write order, without those undone by a rollback to a savepoint.
  std::vector<VersionId> writes;
  // Describes the first result that contradicts another of this execution. It is a violation only
  // if the execution commits or the client receives its results.
  std::string anomaly;
};

enum class Outcome : std::uint8_t {
  // Still running, cut off by a crash, or failed with kOutcomeUnknown.
  kUnknown,
  kCommitted,
  // Rolled back at the request of the client or its body. Its reads are valid results.
  kRolledBack,
  // Failed with an error that promises that nothing was written.
  kFailed,
};

struct TransactionRecord {
  std::string_view name;
  std::size_t client = 0;
  TransactionOptions options;
  bool is_one_shot = false;
  // A epoch for which has_ended returned true before the start.
  std::optional<WriterEpoch> ended_epoch;
  Time start_time{};
  Time end_time = Time::max();
  Outcome outcome = Outcome::kUnknown;
  std::optional<ErrorCode> error_code;
  std::string error_message;
  std::optional<ExecutionId> last_execution;

  [[nodiscard]] bool has_ended() const { return end_time != Time::max(); }
};

// Elements are in order of creation, and references to them stay valid.
struct History {
  std::deque<Version> versions{1};
  std::deque<Execution> executions;
  std::deque<TransactionRecord> transactions;
  std::uint32_t row_write_count = 0;

  // Returns one line that identifies execution and lists its reads and writes.
  [[nodiscard]] std::string describe_execution(ExecutionId id) const;
};

}  // namespace quorate::simulation
