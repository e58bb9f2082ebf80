#include "sql/session/outdated_writes.h"

#include <algorithm>

#include "sql/plan_cache/plan_properties.h"

namespace quorate {
namespace {

bool may_call_routine(const Plan& plan) {
  return plan.calls_volatile_routine || plan.calls_stable_routine ||
         std::ranges::any_of(plan.changed_tables, [](const TableSchema* table) {
           return !table->triggers.empty() || table->partitioning;
         });
}

bool has_referential_action(const Catalog& catalog, const TableSchema& table) {
  return std::ranges::any_of(catalog.get_referencing_keys(table.id), [&](const auto& reference) {
    return changes_rows(reference.foreign_key->on_update) ||
           changes_rows(reference.foreign_key->on_delete);
  });
}

}  // namespace

Result<void> OutdatedWrites::confirm_result(SessionContext& context, const Plan* plan,
                                            bool is_row_count) {
  Transaction& transaction = *context.transaction;
  if (!is_row_count) {
    return transaction.has_outdated_writes() && !may_read_effects(plan)
               ? transaction.confirm_independent_result()
               : transaction.confirm_result(/*is_row_count=*/false);
  }
  TRY(transaction.confirm_result(/*is_row_count=*/true));
  if (transaction.has_outdated_writes()) record_effects(*context.catalog, plan);
  return {};
}

void OutdatedWrites::record_effects(const Catalog& catalog, const Plan* plan) {
  // A volatile function such as set_config or setval can store a value in the session.
  has_unknown_effects_ |=
      plan == nullptr || may_call_routine(*plan) || can_resolve_sequence_name(*plan);
  if (has_unknown_effects_) return;
  for (const TableSchema* table : plan->changed_tables) {
    table_ids_.insert(table->id);
    has_unknown_effects_ |=
        table->partitioned_table_id != 0 || has_referential_action(catalog, *table);
  }
}

bool OutdatedWrites::may_read_effects(const Plan* plan) const {
  const auto is_outdated = [&](const TableSchema* table) { return table_ids_.contains(table->id); };
  return has_unknown_effects_ || plan == nullptr || may_call_routine(*plan) ||
         std::ranges::any_of(list_scanned_tables(*plan), is_outdated) ||
         std::ranges::any_of(plan->changed_tables, is_outdated);
}

}  // namespace quorate
