#pragma once

// An index is built from one sort of its entries, so that each of its pages is written once.

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>

#include "sql/catalog/statement_context.h"
#include "sql/spill/row_store.h"

namespace quorate {

// Fills an empty secondary index. Reads the table in mode.
Result<void> fill_index(StatementContext& context, const TableSchema& table,
                        const IndexSchema& index, ReadMode mode);

// Builds an index while other transactions write its table, in three stages:
//
//   1. load_entries fills the index from a snapshot. No other transaction uses the index yet.
//   2. The caller commits is_maintained, and so waits until every writer maintains the index.
//   3. repair_entries corrects the entries of the rows that changed between the two.
class OnlineIndexBuild {
 public:
  // The body of one transaction, which gets the definitions at its snapshot.
  using Step = absl::FunctionRef<Result<void>(const TableSchema&, const IndexSchema&)>;

  explicit OnlineIndexBuild(StatementContext& context)
      : context_(context), limits_(context.get_memory_limits(MemoryUse::kSchemaChange)) {}

  // A Step, which may be executed again.
  Result<void> load_entries(const TableSchema& table, const IndexSchema& index);

  // Calls commit_step for each of a series of short transactions.
  Result<void> repair_entries(absl::FunctionRef<Result<void>(Step)> commit_step);

 private:
  struct Position {
    std::string first_row_key;
    std::size_t loaded_entry_index = 0;
  };

  // Compares some rows from position on with their loaded entries, and changes the entries of at
  // most max_repair_count rows. Returns the next position, or nullopt after the last row.
  Result<std::optional<Position>> repair_range(const TableSchema& table, const IndexSchema& index,
                                               Position position, std::size_t max_repair_count);

  StatementContext& context_;
  MemoryLimits limits_;
  MemoryAccount memory_{limits_};
  // A rewrite of the table gives the index another tree, which is complete.
  TreeId loaded_tree_ = TreeId::kNone;
  // The row key and the key of each loaded entry, in the order of the row keys.
  RowStore loaded_entries_{memory_, 2};
};

}  // namespace quorate
