#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <string>
#include <vector>

#include "sql/catalog/statement_context.h"
#include "sql/spill/row_store.h"

namespace quorate {

// A ForeignKeyEvent whose key must have a parent row or no child row at commit. It holds ids,
// because the catalog can change until then.
struct DeferredCheck {
  ForeignKeyEvent::Kind kind;
  ObjectId table_id = 0;
  ObjectId foreign_key_id = 0;
  std::vector<Value> key;
  TreeId child_tree = TreeId::kNone;
  std::string child_row_key;
};

// The deferred checks of a transaction. Beyond work_mem, they are in a temporary file.
class DeferredChecks {
 public:
  Result<void> add_check(const StatementContext& context, DeferredCheck check);
  Result<void> visit_checks(const StatementContext& context,
                            absl::FunctionRef<Result<void>(const DeferredCheck&)> visit) const;

  // Counts the checks that were rolled back too.
  [[nodiscard]] std::size_t get_added_count() const {
    return storage_ ? storage_->rows.get_row_count() : 0;
  }
  void roll_back_to(std::size_t added_count);

 private:
  struct Storage {
    explicit Storage(const MemoryLimits& memory_limits);

    MemoryLimits limits;
    MemoryAccount memory{limits};
    RowStore rows;
    // The half-open index ranges of the rows that were not rolled back.
    std::vector<std::pair<std::size_t, std::size_t>> live_ranges;
  };

  // Null until the first check.
  std::unique_ptr<Storage> storage_;
};

}  // namespace quorate
