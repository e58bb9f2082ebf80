#include "sql/context/described_relations.h"

#include <algorithm>

#include "sql/context/prepared_statement.h"
#include "sql/context/session_context.h"
#include "sql/plan/plan.h"
#include "txn/conflict_error.h"

namespace quorate {

void record_described_relation(SessionContext& context, ObjectId relation_id) {
  TransactionState& state = context.transaction_state;
  if (state.status != TransactionStatus::kInBlock || context.is_one_shot() ||
      is_temporary_id(relation_id) ||
      std::ranges::count(state.described_relations, relation_id,
                         &DescribedRelations::value_type::first) > 0) {
    return;
  }
  const std::shared_ptr<const Catalog>& catalog =
      context.transaction != nullptr ? state.execution.snapshot_catalog : context.get_catalog();
  if (catalog->find_any_object(relation_id) != nullptr)
    state.described_relations.emplace_back(relation_id, catalog);
}

void record_described_relations(SessionContext& context, const PreparedStatement& statement) {
  if (!statement.get_parsed().has_plan()) return;
  for (const RelationAccess& access : statement.get_latest_plan()->accesses) {
    record_described_relation(context, access.id);
  }
}

Result<void> validate_described_relations(const SessionContext& context) {
  const TransactionState& state = context.transaction_state;
  const Catalog& catalog = *state.execution.snapshot_catalog;
  const auto is_same_column = [](const ColumnSchema& left, const ColumnSchema& right) {
    return left.name == right.name && left.type == right.type;
  };
  for (const auto& [id, old_catalog] : state.described_relations) {
    if (old_catalog.get() == &catalog) continue;
    const CatalogObject& old_object = *old_catalog->find_any_object(id);
    const std::string_view name = get_object_name(old_object);
    const auto relation = catalog.find_relation(old_catalog->get_namespace_of(id), name);
    const CatalogObject* object =
        relation ? catalog.find_any_object(get_relation_id(*relation)) : nullptr;
    const std::span<const ColumnSchema> old_columns = get_object_columns(old_object);
    if (object == nullptr ||
        std::ranges::mismatch(old_columns, get_object_columns(*object), is_same_column).in1 !=
            old_columns.end()) {
      return make_conflict_error(fmt::format(R"(a change of the columns of "{}")", name));
    }
  }
  return {};
}

}  // namespace quorate
