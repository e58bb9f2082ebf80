#include "sql/context/replaced_counters.h"

#include "sql/catalog/system_trees.h"
#include "sql/context/auxiliary_commit.h"
#include "sql/context/session_context.h"
#include "sql/ddl/table_lock.h"
#include "sql/ddl/table_removals.h"
#include "txn/conflict_error.h"

namespace quorate {
namespace {

enum class MarkerOwner : std::uint8_t { kNone, kSelf, kOther };

Result<MarkerOwner> read_marker_owner(const SessionContext& context, Transaction& transaction,
                                      const SequenceParameters& parameters) {
  const std::optional<std::string_view> marker = TRY(transaction.get(
      kSequenceTree, get_sequence_marker_key(parameters.counter_key), ReadMode::kSnapshot));
  if (!marker) return MarkerOwner::kNone;
  return marker == context.transaction_state.execution.sequence_marker ? MarkerOwner::kSelf
                                                                       : MarkerOwner::kOther;
}

// Returns the definition that the users of old_sequence get after the commit: by name, or by id.
std::optional<SequenceParameters> find_successor(const Catalog& old_catalog,
                                                 const SequenceSchema& old_sequence,
                                                 const Catalog& catalog) {
  const std::optional<Relation> relation =
      catalog.find_relation(old_catalog.get_namespace_of(old_sequence.id), old_sequence.name);
  const auto* sequence = relation ? std::get_if<const SequenceSchema*>(&*relation) : nullptr;
  return find_sequence_parameters(catalog, sequence == nullptr ? old_sequence.id : (*sequence)->id);
}

// Visits the old definition of each marked sequence whose successor is going to reach its values.
Result<void> visit_rewound_counters(
    SessionContext& context,
    absl::FunctionRef<Result<void>(const SequenceSchema&, MarkerOwner)> visit) {
  const ExecutionState& execution = context.transaction_state.execution;
  std::unique_ptr<Transaction> newest;
  for (const ObjectId sequence_id : execution.marked_sequence_ids) {
    const Catalog& old_catalog = *execution.snapshot_catalog;
    const SequenceSchema& sequence = *old_catalog.find_object<SequenceSchema>(sequence_id);
    const auto old_parameters = find_sequence_parameters(old_catalog, sequence_id);
    const auto parameters = find_successor(old_catalog, sequence, *context.catalog);
    if (!old_parameters || !parameters || parameters->counter_key == sequence.counter_key) continue;
    if (!newest) newest = TRY(context.independent_runner->begin({.is_strong = true}));
    const std::int64_t old_value = TRY(read_counter(*newest, *old_parameters)).last_value;
    const Result<std::int64_t> next_value =
        get_next_value(*parameters, TRY(read_counter(*newest, *parameters)), sequence.name);
    if (next_value && !parameters->is_before(old_value, *next_value)) {
      const MarkerOwner owner = TRY(read_marker_owner(context, *newest, *old_parameters));
      TRY(visit(sequence, owner));
    }
  }
  return {};
}

}  // namespace

Result<void> mark_changed_sequences(SessionContext& context) {
  ExecutionState& execution = context.transaction_state.execution;
  std::vector<const SequenceSchema*> sequences =
      execution.snapshot_catalog->get_shared_part().list_objects<SequenceSchema>();
  std::erase_if(sequences, [&](const SequenceSchema* sequence) {
    return context.catalog->find_object<SequenceSchema>(sequence->id) == sequence ||
           execution.marked_sequence_ids.contains(sequence->id);
  });
  if (sequences.empty()) return {};
  if (execution.sequence_marker.empty()) {
    const UniqueId id = context.generate_unique_id();
    execution.sequence_marker.assign(id.begin(), id.end());
  }
  TRY(convert_unknown_outcome(
      context.independent_runner->run_one_shot({}, [&](Transaction& transaction) -> Result<void> {
        for (const SequenceSchema* sequence : sequences) {
          TRY(transaction.put(kSequenceTree, get_sequence_marker_key(sequence->counter_key),
                              execution.sequence_marker));
        }
        return {};
      })));
  for (const SequenceSchema* sequence : sequences) {
    execution.marked_sequence_ids.insert(sequence->id);
  }
  return {};
}

Result<void> record_rewound_counters(SessionContext& context) {
  return visit_rewound_counters(context,
                                [&](const SequenceSchema& sequence, MarkerOwner) -> Result<void> {
                                  context.used_trees.record_counter_read(sequence.counter_key);
                                  return {};
                                });
}

Result<bool> has_unblocked_rival(SessionContext& context, Transaction& newest,
                                 const SequenceSchema& sequence,
                                 const SequenceParameters& parameters, bool is_own_counter) {
  const ExecutionState& execution = context.transaction_state.execution;
  const Catalog& old_catalog = *execution.snapshot_catalog;
  bool blocks_rivals = old_catalog.find_object<SequenceSchema>(sequence.id) != &sequence;
  std::vector<TreeId> read_trees;
  for (const TableSchema* table : old_catalog.list_objects<TableSchema>()) {
    const bool is_changed = context.catalog->find_object<TableSchema>(table->id) != table;
    const bool is_read = context.used_trees.has_read(*table);
    if (!is_changed && !is_read) continue;
    const std::vector<const SequenceSchema*> sequences =
        TRY(list_default_sequences(old_catalog, *table));
    if (std::ranges::count(sequences, sequence.id, &SequenceSchema::id) == 0) continue;
    blocks_rivals = blocks_rivals || is_changed;
    if (is_read) read_trees.push_back(table->get_clustered_index().tree);
  }
  if (!blocks_rivals) return false;
  if (execution.marked_sequence_ids.contains(sequence.id) &&
      TRY(read_marker_owner(context, newest, parameters)) != MarkerOwner::kSelf) {
    return true;
  }
  const SequenceCounter old_counter =
      TRY(read_counter(*context.transaction, parameters, ReadMode::kUntracked));
  if (!is_own_counter && TRY(read_counter(newest, parameters)) != old_counter) return true;
  // A value from a cached range shows only in its row.
  if (const std::unique_ptr<Transaction> snapshot = context.transaction->copy_snapshot()) {
    for (const TreeId tree : read_trees) {
      if (TRY(has_changed_rows(*snapshot, newest, tree))) return true;
    }
  }
  return false;
}

Result<void> check_replaced_counters(SessionContext& context) {
  return visit_rewound_counters(
      context, [](const SequenceSchema& sequence, MarkerOwner owner) -> Result<void> {
        if (owner == MarkerOwner::kSelf) return {};
        return make_conflict_error(fmt::format(
            R"(values that another session has taken from sequence "{}" during its replacement)",
            sequence.name));
      });
}

Result<bool> has_foreign_marker(const SessionContext& context, Transaction& transaction,
                                const SequenceParameters& parameters) {
  return TRY(read_marker_owner(context, transaction, parameters)) == MarkerOwner::kOther;
}

Result<void> erase_foreign_marker(const SessionContext& context, Transaction& transaction,
                                  const SequenceParameters& parameters) {
  if (TRY(has_foreign_marker(context, transaction, parameters))) {
    TRY(transaction.erase(kSequenceTree, get_sequence_marker_key(parameters.counter_key)));
  }
  return {};
}

}  // namespace quorate
