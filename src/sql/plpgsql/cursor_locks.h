#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "sql/context/session_context.h"
#include "sql/plan_cache/plan_properties.h"
#include "sql/spill/row_store.h"

namespace quorate::plpgsql {

// The rows that the query of a cursor has locked. PostgreSQL locks a row at its FETCH, and skips it
// if the transaction has changed it by then. OPEN computes all rows here, so that FETCH fails.
class CursorLocks {
 public:
  // The query of plan has just locked rows, in this order, and returned result_row_count rows.
  static Result<std::unique_ptr<CursorLocks>> create(SessionContext& context,
                                                     std::shared_ptr<const Plan> plan,
                                                     std::vector<LockedRow> rows,
                                                     std::size_t result_row_count,
                                                     MemoryAccount& memory);

  // Fails if the transaction may have changed the source of that result row since OPEN.
  Result<void> check_unchanged(SessionContext& context, std::size_t row_index) const;

 private:
  struct LockedTable {
    const TableSchema* schema = nullptr;
    std::uint64_t write_count = 0;
  };
  struct Row {
    LockedRow row;
    ObjectId table_id = 0;
    std::size_t value_hash = 0;
  };

  Result<bool> may_have_changed(SessionContext& context, std::size_t row_index) const;

  // Keeps the schemas of tables_ alive.
  std::shared_ptr<const Plan> plan_;
  std::vector<LockedTable> tables_;
  // Has locks_per_row_ entries for each result row. That is 0 if the correspondence is unknown.
  std::vector<Row> rows_;
  std::size_t locks_per_row_ = 0;
  // WrittenRows::get_write_count at OPEN.
  std::size_t first_write_index_ = 0;
};

}  // namespace quorate::plpgsql
