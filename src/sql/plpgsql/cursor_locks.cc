#include "sql/plpgsql/cursor_locks.h"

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

}  // namespace

Result<std::unique_ptr<CursorLocks>> CursorLocks::create(SessionContext& context,
                                                         std::shared_ptr<const Plan> plan,
                                                         CollectedLocks collected,
                                                         std::size_t result_row_count,
                                                         MemoryAccount& memory) {
  auto locks = std::make_unique<CursorLocks>();
  std::vector<LockedRow>& rows = collected.rows;
  locks->final_lock_count_ = count_final_locks(*plan);
  locks->has_only_result_locks_ = rows.size() == result_row_count * count_locks_per_row(*plan);
  for (const TableSchema* table : list_scanned_tables(*plan)) {
    if (std::ranges::count(rows, table->get_clustered_index().tree, &LockedRow::tree) > 0)
      locks->tables_.push_back({table, context.used_trees.get_write_count(*table)});
  }
  locks->plan_ = std::move(plan);
  for (std::size_t index = 0; index < collected.result_indexes.size(); ++index) {
    LockedRow& row = rows[index];
    const auto table = std::ranges::find_if(locks->tables_, [&](const LockedTable& candidate) {
      return candidate.schema->get_clustered_index().tree == row.tree;
    });
    // An argument of EXECUTE can have locked it.
    if (table == locks->tables_.end()) continue;
    TRY(memory.add_bytes(sizeof(Row) + row.key.size()));
    locks->rows_.push_back({{table->schema->id, std::move(row)}, collected.result_indexes[index]});
    TRY(locks->rows_.back().version.record_version(context));
  }
  return locks;
}

Result<void> CursorLocks::check_unchanged(SessionContext& context, std::size_t row_index) const {
  if (TRY(get_row_state(context, row_index)) != RowState::kUnchanged ||
      (!has_only_result_locks_ && has_table_writes(context))) {
    return make_changed_row_error();
  }
  return {};
}

Result<CursorLocks::RowState> CursorLocks::get_row_state(SessionContext& context,
                                                         std::size_t row_index) const {
  for (const LockedTable& table : tables_) {
    const auto* current = context.catalog->find_object<TableSchema>(table.schema->id);
    if (current == nullptr ||
        current->get_clustered_index().tree != table.schema->get_clustered_index().tree) {
      return RowState::kUnknown;
    }
  }
  RowState state = RowState::kUnchanged;
  if (!has_table_writes(context)) return state;
  const std::span<const Row> locks(
      std::ranges::equal_range(rows_, row_index, {}, &Row::result_index));
  for (std::size_t index = 0; index < locks.size(); ++index) {
    if (!TRY(locks[index].version.has_changed(context))) continue;
    if (index + final_lock_count_ < locks.size()) return RowState::kUnknown;
    state = RowState::kSkipped;
  }
  return state;
}

bool CursorLocks::has_table_writes(const SessionContext& context) const {
  return std::ranges::any_of(tables_, [&](const LockedTable& table) {
    return context.used_trees.get_write_count(*table.schema) != table.write_count;
  });
}

Failure make_changed_row_error() {
  Failure failure = make_error(ErrorCode::kFeatureNotSupported,
                               "fetching a locked row that the transaction may have changed since "
                               "the start of the query is not supported");
  failure.value()->hint =
      "Select the keys without a locking clause, and read each row with FOR UPDATE in the loop.";
  return failure;
}

}  // namespace quorate::plpgsql
