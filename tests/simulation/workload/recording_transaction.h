#pragma once

#include <fmt/core.h>

#include "tests/simulation/workload/history.h"

namespace quorate::simulation {

// One execution of a transaction. It accesses registers and rows, records the accesses in the
// history, and compares every result with the execution's own earlier reads and writes.
class RecordingTransaction {
 public:
  struct Savepoint {
    SavepointId id{};
    std::size_t read_count = 0;
    std::size_t range_read_count = 0;
    std::size_t write_count = 0;
  };

  // Adds an execution of the transaction with transaction_id to history.
  RecordingTransaction(Transaction& transaction, const Dataset& dataset, History& history,
                       TransactionId transaction_id, WriterEpoch writer_epoch);

  [[nodiscard]] const Dataset& get_dataset() const { return dataset_; }
  Transaction& get_transaction() { return transaction_; }

  Result<const Content*> read_register(RegisterId id, ReadMode mode = ReadMode::kSnapshot);
  // Reads the register first, if this execution has not.
  Result<void> write_register(RegisterId id, Content content);
  // Returns the new number.
  Result<std::int64_t> add_to_register(RegisterId id, std::int64_t addend,
                                       ReadMode mode = ReadMode::kSnapshot);

  Result<void> read_row(std::size_t row, ReadMode mode);
  Result<void> insert_row(std::size_t row, std::size_t value_bytes);
  Result<void> put_row(std::size_t row, std::size_t value_bytes);
  Result<void> erase_row(std::size_t row);
  // Replaces the tree of the rows by a new, empty one.
  Result<void> truncate_rows();

  // Scans [begin_row, end_row), calling visit for each row until it returns false. visit may write
  // the row that it is given.
  Result<void> scan_rows(std::size_t begin_row, std::size_t end_row, ScanDirection direction,
                         ReadMode mode, absl::FunctionRef<Result<bool>(std::size_t row)> visit);

  // Suspends the body, as a client round trip or a long statement does.
  void pause(Duration duration);
  [[nodiscard]] bool is_paused() const { return is_paused_; }

  Savepoint create_savepoint();
  void roll_back_to(const Savepoint& savepoint);

  // Records an anomaly unless is_consistent.
  template <typename... Arguments>
  void expect_consistent(bool is_consistent, fmt::format_string<Arguments...> format,
                         Arguments&&... arguments) {
    if (is_consistent || !execution_.anomaly.empty()) return;
    execution_.anomaly = fmt::format(format, std::forward<Arguments>(arguments)...);
  }

 private:
  // What the manifests say about one row.
  struct ExpectedRow {
    TreeId tree{};
    StoredValue value;
  };

  [[nodiscard]] const Read* find_read(RegisterId id) const;
  [[nodiscard]] std::optional<VersionId> find_current_version(RegisterId id) const;
  [[nodiscard]] StoredValue get_stored_value(RegisterId id, VersionId version) const;
  [[nodiscard]] ReadMode get_effective_mode(ReadMode mode) const;
  Result<const Content*> get_content(RegisterId id);
  Result<ExpectedRow> get_expected_row(std::size_t row);
  Result<void> update_manifest(std::size_t row, StoredValue value);
  StoredValue create_row_value(std::size_t value_bytes);
  void record_range_read(std::size_t begin_row, std::size_t end_row, ReadMode mode);

  Transaction& transaction_;
  const Dataset& dataset_;
  History& history_;
  ExecutionId execution_id_;
  Execution& execution_;
  bool is_paused_ = false;
};

}  // namespace quorate::simulation
