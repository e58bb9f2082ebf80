#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "sql/context/locked_row_version.h"
#include "sql/context/session_context.h"
#include "sql/plan_cache/plan_properties.h"
#include "sql/spill/row_store.h"

namespace quorate::plpgsql {

// The rows that a query has locked, in that order.
struct CollectedLocks {
  std::vector<LockedRow> rows;
  // For each of rows that a result row has followed, the index of the first such result row.
  std::vector<std::size_t> result_indexes;
};

// The rows that the query of a cursor or loop has locked. PostgreSQL locks a row when it fetches
// it, and skips it if the transaction has changed it by then. Here, all rows are computed first.
class CursorLocks {
 public:
  enum class RowState : std::uint8_t {
    kUnchanged,
    // The result without the changed table row is the result without this row.
    kSkipped,
    // A change can affect other result rows too.
    kUnknown,
  };

  // The query of plan has just acquired collected, and returned result_row_count rows.
  static Result<std::unique_ptr<CursorLocks>> create(SessionContext& context,
                                                     std::shared_ptr<const Plan> plan,
                                                     CollectedLocks collected,
                                                     std::size_t result_row_count,
                                                     MemoryAccount& memory);

  // Fails if the transaction may have changed the source of that result row since OPEN.
  Result<void> check_unchanged(SessionContext& context, std::size_t row_index) const;

  // Considers the table rows that the query has locked after the previous result row.
  Result<RowState> get_row_state(SessionContext& context, std::size_t row_index) const;

 private:
  struct LockedTable {
    const TableSchema* schema = nullptr;
    std::uint64_t write_count = 0;
  };
  struct Row {
    LockedRowVersion version;
    std::size_t result_index = 0;
  };

  [[nodiscard]] bool has_table_writes(const SessionContext& context) const;

  // Keeps the schemas of tables_ alive.
  std::shared_ptr<const Plan> plan_;
  std::vector<LockedTable> tables_;
  // In the order of result_index.
  std::vector<Row> rows_;
  // See count_final_locks.
  std::size_t final_lock_count_ = 0;
  // The query has locked only the sources of its result rows, after its last join, filter and sort.
  bool has_only_result_locks_ = false;
};

// Returns the error for a result row whose source has changed, and which cannot be skipped.
[[nodiscard]] Failure make_changed_row_error();

}  // namespace quorate::plpgsql
