#include "sql/plpgsql/cursor_locks.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <utility>

namespace quorate::plpgsql {
namespace {

// Returns the number of tables that a query locks after its last join, filter and sort.
std::size_t count_locks_per_row(const Plan& plan) {
  const plan::Node* node = &plan.query.root;
  while (node->get_if<plan::Project>() != nullptr || node->get_if<plan::With>() != nullptr ||
         node->get_if<plan::Limit>() != nullptr) {
    node = &node->inputs.front();
  }
  const auto* lock = node->get_if<plan::Lock>();
  return lock == nullptr ? 0 : lock->tables.size();
}

Result<std::size_t> hash_stored_value(SessionContext& context, const LockedRow& row) {
  return absl::HashOf(TRY(context.transaction->get(row.tree, row.key, ReadMode::kSnapshot)));
}

}  // namespace

Result<std::unique_ptr<CursorLocks>> CursorLocks::create(SessionContext& context,
                                                         std::shared_ptr<const Plan> plan,
                                                         std::vector<LockedRow> rows,
                                                         std::size_t result_row_count,
                                                         MemoryAccount& memory) {
  auto locks = std::make_unique<CursorLocks>();
  locks->first_write_index_ = context.written_rows.get_write_count();
  const std::size_t locks_per_row = count_locks_per_row(*plan);
  if (rows.size() == result_row_count * locks_per_row) locks->locks_per_row_ = locks_per_row;
  for (const TableSchema* table : list_scanned_tables(*plan)) {
    if (std::ranges::count(rows, table->get_clustered_index().tree, &LockedRow::tree) > 0)
      locks->tables_.push_back({table, context.used_trees.get_write_count(*table)});
  }
  locks->plan_ = std::move(plan);
  if (locks->locks_per_row_ == 0) return locks;
  for (LockedRow& row : rows) {
    const auto table = std::ranges::find_if(locks->tables_, [&](const LockedTable& candidate) {
      return candidate.schema->get_clustered_index().tree == row.tree;
    });
    CHECK(table != locks->tables_.end(), "a query has locked a table that it does not scan");
    TRY(memory.add_bytes(sizeof(Row) + row.key.size()));
    context.written_rows.watch_row(table->schema->id, row.key);
    const std::size_t value_hash = TRY(hash_stored_value(context, row));
    locks->rows_.push_back({std::move(row), table->schema->id, value_hash});
  }
  return locks;
}

Result<void> CursorLocks::check_unchanged(SessionContext& context, std::size_t row_index) const {
  if (!TRY(may_have_changed(context, row_index))) return {};
  Failure failure = make_error(ErrorCode::kFeatureNotSupported,
                               "fetching a locked row that the transaction may have changed since "
                               "OPEN is not supported");
  failure.value()->hint =
      "Select the keys without a locking clause, and read each row with FOR UPDATE in the loop.";
  return failure;
}

Result<bool> CursorLocks::may_have_changed(SessionContext& context, std::size_t row_index) const {
  bool has_writes = false;
  for (const auto& [schema, write_count] : tables_) {
    const auto* current = context.catalog->find_object<TableSchema>(schema->id);
    if (current == nullptr ||
        current->get_clustered_index().tree != schema->get_clustered_index().tree) {
      return true;
    }
    has_writes = has_writes || context.used_trees.get_write_count(*schema) != write_count;
  }
  if (!has_writes || locks_per_row_ == 0) return has_writes;
  for (const Row& lock : std::span(rows_).subspan(row_index * locks_per_row_, locks_per_row_)) {
    if (context.written_rows.has_row(lock.table_id, lock.row.key, first_write_index_) ||
        TRY(hash_stored_value(context, lock.row)) != lock.value_hash) {
      return true;
    }
  }
  return false;
}

}  // namespace quorate::plpgsql
