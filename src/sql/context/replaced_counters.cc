#include "sql/context/replaced_counters.h"

#include "sql/catalog/system_trees.h"
#include "sql/context/auxiliary_commit.h"
#include "sql/context/session_context.h"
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

}  // namespace

Result<void> mark_changed_sequences(SessionContext& context) {
  ExecutionState& execution = context.transaction_state.execution;
  std::vector<const SequenceSchema*> sequences =
      execution.snapshot_catalog->list_objects<SequenceSchema>();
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

Result<void> check_replaced_counters(SessionContext& context) {
  const ExecutionState& execution = context.transaction_state.execution;
  std::unique_ptr<Transaction> newest;
  for (const ObjectId sequence_id : execution.marked_sequence_ids) {
    const Catalog& old_catalog = *execution.snapshot_catalog;
    const SequenceSchema& sequence = *old_catalog.find_object<SequenceSchema>(sequence_id);
    const auto old_parameters = find_sequence_parameters(old_catalog, sequence_id);
    const auto parameters = find_successor(old_catalog, sequence, *context.catalog);
    if (!old_parameters || !parameters || parameters->counter_key == sequence.counter_key) continue;
    if (!newest) newest = TRY(context.independent_runner->begin({.is_strong = true}));
    if (TRY(read_marker_owner(context, *newest, *old_parameters)) == MarkerOwner::kSelf) continue;
    const std::int64_t old_value = TRY(read_counter(*newest, *old_parameters)).last_value;
    const Result<std::int64_t> next_value =
        get_next_value(*parameters, TRY(read_counter(*newest, *parameters)), sequence.name);
    if (next_value && !parameters->is_before(old_value, *next_value)) {
      return make_conflict_error(fmt::format(
          R"(values that another session has taken from sequence "{}" during its replacement)",
          sequence.name));
    }
  }
  return {};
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
