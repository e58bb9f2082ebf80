#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "sql/parser/plpgsql_ast.h"
#include "sql/plpgsql/cursor_locks.h"
#include "sql/plpgsql/variables.h"
#include "sql/spill/row_store.h"

namespace quorate::plpgsql {

// The rows of a query that has run to its end.
struct StoredRows {
  explicit StoredRows(const MemoryLimits& memory_limits) : limits(memory_limits) {}

  [[nodiscard]] std::size_t get_row_count() const { return rows ? rows->get_row_count() : 0; }

  MemoryLimits limits;
  MemoryAccount memory{limits};
  // Null if there is no row.
  std::unique_ptr<RowStore> rows;
  Columns columns;
  // For a cursor or loop, the catalog that defines the columns of the rows inside its values.
  std::shared_ptr<const Catalog> catalog;
  // Null unless these are the rows of a cursor or loop with a locking clause.
  std::unique_ptr<CursorLocks> locks;
};

// Chooses the rows of FOR over a query. PostgreSQL fetches them in batches, and so skips only the
// locked rows that the transaction has changed before their batch.
class LoopRowSelector {
 public:
  // For is_atomic, see NestedExecutor::is_atomic. stored must outlive the selector.
  LoopRowSelector(const StoredRows& stored, bool is_atomic)
      : stored_(stored), is_atomic_(is_atomic) {}

  // Returns the index of the next row in stored, or nullopt at the end.
  Result<std::optional<std::size_t>> select_next_row(SessionContext& context);

 private:
  Result<void> fetch_batch(SessionContext& context);

  const StoredRows& stored_;
  bool is_atomic_;
  std::deque<std::size_t> batch_;
  std::size_t fetched_count_ = 0;
  // The row after batch_ has RowState::kUnknown.
  bool has_unknown_row_ = false;
};

// The cursors of one run of a program.
class CursorSet {
 public:
  struct FetchResult {
    // The result of ROW_COUNT.
    std::uint64_t row_count = 0;
    Columns columns;
    // Empty unless the cursor is on a row. Valid until the next call on the set.
    std::span<const Value> row;
    // See StoredRows::catalog.
    std::shared_ptr<const Catalog> catalog;
  };

  explicit CursorSet(const Program& program) : program_(program) {}

  // Makes the cursor one that has never been opened.
  void declare_cursor(VariableIndex cursor) { cursors_.erase(cursor); }
  [[nodiscard]] Result<void> check_not_open(VariableIndex cursor) const;
  void open_cursor(VariableIndex cursor, std::unique_ptr<StoredRows> rows);
  Result<FetchResult> move_cursor(SessionContext& context, VariableIndex cursor,
                                  FetchCursor::Direction direction, std::int64_t count);
  Result<void> close_cursor(VariableIndex cursor);

  [[nodiscard]] std::uint64_t get_opening_count() const { return opening_count_; }
  // opening_count is an earlier result of get_opening_count.
  void close_cursors_since(std::uint64_t opening_count);

 private:
  struct State {
    // Null once closed.
    std::unique_ptr<StoredRows> rows;
    // Zero before the first row, and one more than the row count after the last.
    std::int64_t position = 0;
    std::uint64_t opening_number = 0;
  };

  Result<State*> get_open_state(VariableIndex cursor);

  const Program& program_;
  std::map<VariableIndex, State> cursors_;
  std::uint64_t opening_count_ = 0;
};

}  // namespace quorate::plpgsql
