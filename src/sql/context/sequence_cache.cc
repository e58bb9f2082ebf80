#include "sql/context/sequence_cache.h"

#include <absl/numeric/int128.h>

#include <algorithm>

#include "base/check.h"
#include "base/probe.h"
#include "sql/catalog/system_trees.h"
#include "sql/context/auxiliary_commit.h"
#include "sql/context/session_context.h"
#include "sql/context/temporary_objects.h"
#include "txn/conflict_error.h"
#include "txn/waiting/row_waiter.h"
#include "writer/schema_tracker.h"

namespace quorate {
namespace {

constexpr std::int64_t kMaxRangeSize = SpareSequenceRanges::kRangeSize;
constexpr std::int64_t kSpareValueCount = SpareSequenceRanges::kRangeCount * kMaxRangeSize;
// A closed connection wastes its range, so a sequence must have room for this many ranges of the
// size that get_shared_range_size returns.
constexpr std::int64_t kMinSharedRangeCount = std::int64_t{1} << 23U;
// A range that is used up within this time is followed by one of twice the size.
constexpr Duration kRangeLifetime = std::chrono::seconds(5);
// The transaction that has failed on an outdated value, and the next one, which may be its retry.
constexpr int kUncachedTransactionCount = 2;

// Returns the number of values that the sequence can afford to lose with each connection.
absl::int128 count_dispensable_values(const SequenceParameters& parameters) {
  const absl::int128 increment = parameters.increment;
  const absl::int128 value_count = (absl::int128(parameters.maximum) - parameters.minimum) /
                                   (increment > 0 ? increment : -increment);
  return value_count / kMinSharedRangeCount;
}

std::int64_t get_max_shared_range_size(const SequenceParameters& parameters) {
  return static_cast<std::int64_t>(
      std::clamp<absl::int128>(count_dispensable_values(parameters), 1, kMaxRangeSize));
}

// Returns whether spare ranges can start at first_value, and leave most of the sequence unused.
bool has_room_for_spare_ranges(const SequenceParameters& parameters, std::int64_t first_value) {
  SequenceParameters remainder = parameters;
  (parameters.increment > 0 ? remainder.minimum : remainder.maximum) = first_value;
  return !parameters.cache_size && count_dispensable_values(remainder) >= kSpareValueCount;
}

// Each new range starts on the last leaf of an index on the values, which all connections share.
// So a connection takes as many values as the others reserved since previous_value, its last one.
std::int64_t get_shared_range_size(const SequenceParameters& parameters,
                                   std::int64_t previous_value, std::int64_t next_value) {
  const absl::int128 foreign_count =
      (absl::int128(next_value) - previous_value) / parameters.increment - 1;
  return static_cast<std::int64_t>(
      std::clamp<absl::int128>(foreign_count, 1, get_max_shared_range_size(parameters)));
}

// An uncommitted ALTER SEQUENCE shares its counter with the committed definition, which would give
// out values again if the counter moved back.
Result<void> check_counter_advances(const SequenceSchema& sequence,
                                    const Catalog& committed_catalog,
                                    const SequenceParameters& parameters,
                                    const SequenceCounter& before, const SequenceCounter& after) {
  const std::optional<SequenceParameters> committed =
      find_sequence_parameters(committed_catalog, sequence.id);
  if (!committed || committed == parameters || committed->counter_key != parameters.counter_key ||
      (committed->increment > 0 ? before.last_value <= after.last_value
                                : before.last_value >= after.last_value)) {
    return {};
  }
  return make_error(
      ErrorCode::kFeatureNotSupported,
      R"(moving sequence "{}" backward before the commit of its ALTER SEQUENCE is not )"
      "supported",
      sequence.name);
}

bool moves_counter_backward(const SequenceParameters& parameters, const SequenceCounter& counter,
                            SequencePosition position) {
  return position.last_value == counter.last_value
             ? counter.is_called && !position.is_called
             : parameters.is_before(position.last_value, counter.last_value);
}

Result<void> check_position(const SequenceSchema& sequence, const SequenceParameters& parameters,
                            SequencePosition position) {
  if (parameters.minimum <= position.last_value && position.last_value <= parameters.maximum)
    return {};
  return make_error(ErrorCode::kNumericValueOutOfRange,
                    R"(setval: value {} is out of bounds for sequence "{}" ({}..{}))",
                    position.last_value, sequence.name, parameters.minimum, parameters.maximum);
}

// A retry would read the same value, so this is not kSerializationFailure.
Failure make_outdated_currval_error() {
  Failure failure = make_error(ErrorCode::kFeatureNotSupported,
                               "repositioning a sequence after currval, lastval or a column "
                               "default has returned an outdated value is not supported");
  failure.value()->detail =
      "A column default took that value from a cached range, and another session has reserved "
      "later values.";
  failure.value()->hint =
      "Call nextval instead, as in setval(s, nextval(s) + n). For a deliberate reset, run DISCARD "
      "SEQUENCES first.";
  return failure;
}

// Returns whether another session has moved sequence back to value since the transaction's
// snapshot. The transaction could then see a row with that value, although it is gone. own_value is
// the last that the transaction has taken, and known_counter the last that its session has stored.
Result<bool> repeats_visible_value(SessionContext& context, const SequenceSchema& sequence,
                                   const SequenceParameters& parameters,
                                   const SequenceCounter& counter, std::int64_t value,
                                   std::optional<std::int64_t> own_value,
                                   const std::optional<SequenceCounter>& known_counter) {
  const ExecutionState& execution = context.transaction_state.execution;
  const TransactionState& state = context.transaction_state;
  // Under READ COMMITTED, a later statement has another snapshot.
  const bool may_use_table_later = context.is_one_shot() || context.statement->caller != nullptr ||
                                   (!state.is_only_statement && context.settings.get_isolation() !=
                                                                    IsolationLevel::kReadCommitted);
  if (execution.snapshot_catalog == nullptr || !(execution.has_read_tables || may_use_table_later))
    return false;
  const std::optional<SequenceParameters> old_parameters =
      find_sequence_parameters(*execution.snapshot_catalog, sequence.id);
  if (!old_parameters) return false;
  const auto is_continued = [&](const SequenceCounter& earlier) {
    return old_parameters->counter_key == parameters.counter_key &&
           earlier.generation == counter.generation;
  };
  if (known_counter && is_continued(*known_counter)) return false;
  const SequenceCounter old_counter =
      TRY(read_counter(*context.transaction, *old_parameters, ReadMode::kUntracked));
  if (is_continued(old_counter)) return false;
  return moves_counter_backward(*old_parameters, old_counter, {.last_value = value}) ||
         (own_value && !old_parameters->is_before(*own_value, value));
}

}  // namespace

Result<std::int64_t> SequenceCache::generate_value(const SequenceSchema& sequence,
                                                   SequenceCaller caller) {
  if (is_temporary_id(sequence.id)) [[unlikely]] {
    return generate_temporary_value(sequence);
  }
  TRY(replaced_counters_.mark_read_sequence(sequence));
  const VersionedCatalog& newest = *TRY(get_newest_catalog());
  const SequenceParameters parameters = TRY(resolve_parameters(sequence, newest));
  context_.used_trees.record_counter_read(parameters.counter_key);
  State& state = use_state(sequence.id);
  CounterLog& log = get_log(sequence, parameters);
  // No rival stores a value of the block that setval(s, nextval(s) + n) has reserved.
  if (caller != SequenceCaller::kExplicit || !calls_setval_)
    TRY(confirm_pending_assignment(log, sequence, parameters, newest.schema_version));
  TRY(confirm_logged_values(log, parameters, newest.schema_version));
  if (parameters.is_cyclic && context_.row_waiter != nullptr) {
    context_.row_waiter->declare_cyclic_keys();
    if (context_.row_waiter->is_in_statement() && !context_.is_one_shot())
      log.record_statement_start();
  }
  if (parameters.cache_size == 1) {
    if (context_.transaction != nullptr) context_.transaction->enforce_leaf_conflicts();
    TRY(preserve_order(log, parameters, state.range));
  } else if (!parameters.cache_size && caller == SequenceCaller::kExplicit &&
             context_.row_waiter != nullptr &&
             (context_.row_waiter->has_row_lock() ||
              (!context_.is_one_shot() && context_.row_waiter->get_turn_count() > 0))) {
    TRY(preserve_order(log, parameters, state.range));
  }
  std::optional<std::int64_t> value = TRY(log.repeat_value());
  Range& range = state.range;
  if (value) {
    record_taken_value(state, *value, /*may_be_outdated=*/true);
  } else {
    if (range.parameters != parameters) range = {};
    const std::optional<SequenceCounter> known_counter = state.written_counter;
    const bool needs_newest_value =
        !parameters.cache_size && (caller == SequenceCaller::kExplicit ||
                                   does_default_need_newest_value(sequence, parameters, state));
    if (range.remaining_count == 0 && !needs_newest_value) take_spare_range(parameters, state);
    TRY(confirm_generation(range, newest.schema_version));
    if (needs_newest_value) {
      state.ordered_call_time = context_.shared.loop.get_time();
      TRY(confirm_newest_range(sequence, range));
    }
    if (range.remaining_count == 0) {
      range = TRY(reserve_range(sequence, state, caller));
      state.written_counter = range.counter;
    }
    if (context_.transaction != nullptr &&
        range.schema_version > context_.transaction->get_schema_version() &&
        is_snapshot_counter(sequence, get_own_parameters(sequence))) {
      if (TRY(repeats_visible_value(context_, sequence, range.parameters, range.counter,
                                    range.next_value, state.transaction_value, known_counter))) {
        range = {};
        state.written_counter = known_counter;
        log.discard_values_after_assignment();
        context_.transaction_state.execution.has_outdated_sequence = true;
        return make_conflict_error(fmt::format(R"(a restart of sequence "{}")", sequence.name));
      }
    }
    value = range.next_value;
    record_taken_value(state, range.next_value, range.statement_number != statement_number_);
    log.record_value(range.next_value, {range.counter.generation, range.schema_version});
    if (--range.remaining_count > 0) range.next_value += range.parameters.increment;
  }
  // A one-shot snapshot can move past the inserts that follow a new value, except in a strong
  // re-execution, which disable_cache_for_retry causes. A lower count is from an earlier
  // transaction.
  const bool may_precede_snapshot =
      (state.taken && state.taken->may_be_outdated) ||
      (context_.is_one_shot() && state.uncached_transaction_count < kUncachedTransactionCount);
  if (may_precede_snapshot && (caller == SequenceCaller::kExplicit || calls_setval_)) {
    record_unconfirmed_value(sequence, state);
  }
  if (caller == SequenceCaller::kExplicit) record_recent_value(sequence.id, *value);
  last_sequence_id_ = sequence.id;
  return state.current_value.emplace(*value);
}

Result<std::int64_t> SequenceCache::generate_temporary_value(const SequenceSchema& sequence) {
  const SequenceParameters parameters = get_own_parameters(sequence);
  SequenceCounter& counter = context_.temporary_objects->get_counter(parameters);
  const std::int64_t value = TRY(get_next_value(parameters, counter, sequence.name));
  counter = {.last_value = value, .is_called = true};
  last_sequence_id_ = sequence.id;
  return use_state(sequence.id).current_value.emplace(value);
}

void SequenceCache::record_recent_value(ObjectId sequence_id, std::int64_t value) {
  for (RecentValues& values : recent_values_) {
    if (values.sequence_id != sequence_id || !is_in_transaction(values.statement_number)) continue;
    values.minimum = std::min(values.minimum, value);
    values.maximum = std::max(values.maximum, value);
    return;
  }
  recent_values_.push_back({sequence_id, statement_number_, value, value});
  context_.has_sequence_values = true;
}

bool SequenceCache::is_recent_value(std::int64_t value) const {
  return std::ranges::any_of(recent_values_, [&](const RecentValues& values) {
    return values.minimum <= value && value <= values.maximum;
  });
}

void SequenceCache::record_taken_value(State& state, std::int64_t value,
                                       bool may_be_outdated) const {
  state.transaction_value = value;
  if (state.range.parameters.cache_size) {
    state.taken.reset();
  } else if (state.range.size > 0) {
    state.taken = {.value = value,
                   .parameters = state.range.parameters,
                   .counter = state.range.counter,
                   .statement_number = statement_number_,
                   .may_be_outdated = may_be_outdated,
                   .is_bulk = state.taken && state.taken->statement_number == statement_number_};
  }
}

void SequenceCache::record_unconfirmed_value(const SequenceSchema& sequence, State& state) const {
  if (state.taken && !state.unconfirmed_counter &&
      is_snapshot_counter(sequence, state.taken->parameters)) {
    state.unconfirmed_counter = state.taken->counter;
  }
}

// A setval that has taken effect is not applied again, and the values before it cannot be replaced.
// So if another session's setval has followed it, the repetition of a value fails, which
// that session can have stored. So does that of a setval to position, which a range of that session
// can include, unless it has reserved a block after a nextval and the counter is not behind it.
Result<void> SequenceCache::confirm_pending_assignment(CounterLog& log,
                                                       const SequenceSchema& sequence,
                                                       const SequenceParameters& parameters,
                                                       std::uint64_t schema_version,
                                                       std::optional<SequencePosition> position) {
  CounterLog::Origin* const origin = log.find_pending_assignment_origin();
  if (origin == nullptr || origin->schema_version >= schema_version) return {};
  const SequenceCounter counter =
      TRY(read_counter(*TRY(context_.independent_runner->begin({})), parameters));
  if (counter.generation <= origin->generation) {
    origin->schema_version = schema_version;
    return {};
  }
  if (position && log.has_value_before_pending_assignment() &&
      !moves_counter_backward(parameters, {position->last_value, position->is_called},
                              {counter.last_value, counter.is_called})) {
    return {};
  }
  return make_error(ErrorCode::kSerializationFailure,
                    R"(could not serialize access due to a concurrent setval of sequence "{}")",
                    sequence.name);
}

// Discards the values of earlier executions if another session's setval has followed them. The
// transaction to which this one has lost can have stored the same values as explicit keys.
Result<void> SequenceCache::confirm_logged_values(CounterLog& log,
                                                  const SequenceParameters& parameters,
                                                  std::uint64_t schema_version) {
  CounterLog::Origin* const origin = log.find_pending_origin();
  if (origin == nullptr || origin->schema_version >= schema_version) return {};
  const SequenceCounter counter =
      TRY(read_counter(*TRY(context_.independent_runner->begin({})), parameters));
  if (counter.generation == origin->generation) {
    origin->schema_version = schema_version;
  } else {
    log.discard_pending_values();
  }
  return {};
}

// A value of CACHE 1 must follow those of the transactions to which this one has lost. So a lost
// conflict requires a re-execution, which repeats its values only if nobody has taken another
// since. The same applies to a call under a row lock of a session that waits for rows.
Result<void> SequenceCache::preserve_order(CounterLog& log, const SequenceParameters& parameters,
                                           const Range& range) {
  const std::span<const std::int64_t> values = log.take_unchecked_values();
  if (values.empty()) return {};
  const std::unique_ptr<Transaction> newest =
      TRY(context_.independent_runner->begin({.is_strong = true}));
  const auto has_gap = [&](std::int64_t value, std::int64_t next_value) {
    return absl::int128(value) + parameters.increment != next_value;
  };
  const bool precedes_range = range.remaining_count > 0 && range.parameters == parameters &&
                              !has_gap(values.back(), range.next_value);
  if (TRY(read_counter(*newest, parameters)).last_value !=
          (precedes_range ? range.counter.last_value : values.back()) ||
      std::ranges::adjacent_find(values, has_gap) != values.end()) {
    log.discard_pending_values();
  }
  return {};
}

Result<void> SequenceCache::set_position(const SequenceSchema& sequence,
                                         SequencePosition position) {
  State& state = use_state(sequence.id);
  if (is_temporary_id(sequence.id)) {
    const SequenceParameters parameters = get_own_parameters(sequence);
    TRY(check_position(sequence, parameters, position));
    context_.temporary_objects->get_counter(parameters) = {position.last_value, position.is_called};
    if (position.is_called) state.current_value = position.last_value;
    return {};
  }
  const VersionedCatalog& newest = *TRY(get_newest_catalog());
  const SequenceParameters parameters = TRY(resolve_parameters(sequence, newest));
  CounterLog& log = get_log(sequence, parameters);
  // A position that is not beyond the last nextval reserves no block: it can be the max(id) of rows
  // that store those values, and a rival's load can have stored the same ones.
  const bool reserves_block =
      state.current_value &&
      moves_counter_backward(parameters, {position.last_value, position.is_called},
                             {*state.current_value, true}) &&
      (position.is_called ||
       absl::int128(*state.current_value) + parameters.increment != position.last_value);
  TRY(confirm_pending_assignment(log, sequence, parameters, newest.schema_version,
                                 reserves_block ? std::optional(position) : std::nullopt));
  if (!TRY(log.repeat_assignment(position))) {
    // No rollback undoes the assignment, so position must not come from undecided or stale rows.
    if (context_.row_waiter != nullptr) TRY(context_.row_waiter->prepare_side_effect());
    if (context_.transaction_state.execution.has_read_tables || context_.used_trees.has_reads()) {
      TRY(context_.runner->confirm_reads(context_.get_shared_transaction()));
    }
    TRY(check_migration_rivals(sequence, state, position));
    const std::string counter_key = TRY(store_position(sequence, state, position));
    // Its schema version precedes the assignment, and so would confirm an older spare range.
    context_.transaction_state.execution.newest_catalog.reset();
    state.range = {};
    state.taken.reset();
    state.transaction_value.reset();
    context_.transaction_state.sequence_log.get_counter_log(sequence.id, counter_key)
        .record_assignment(position, state.written_counter.value_or(SequenceCounter()).generation);
  }
  if (position.is_called) state.current_value = position.last_value;
  return {};
}

Result<std::string> SequenceCache::store_position(const SequenceSchema& sequence, State& state,
                                                  SequencePosition position) {
  const bool is_private = replaced_counters_.has_private_counter(sequence);
  const bool may_defer =
      (is_private || is_snapshot_counter(sequence, get_own_parameters(sequence)) ||
       replaced_counters_.has_altered_counter(sequence)) &&
      replaced_counters_.needs_private_counter(sequence);
  SequenceParameters parameters;
  SequenceCounter new_counter;
  bool is_deferred = false;
  SequenceParameters replaced_parameters;
  SequenceCounter replaced_counter;
  TRY(replaced_counters_.run_counter_change([&](Transaction& transaction) -> Result<void> {
    const VersionedCatalog& newest = *TRY(update_newest_catalog(transaction));
    parameters = TRY(resolve_parameters(sequence, newest));
    TRY(check_position(sequence, parameters, position));
    SequenceCounter counter = TRY(read_and_confirm_counter(transaction, sequence, parameters));
    TRY(check_taken_values(transaction, sequence.id, position));
    TRY(check_private_block(transaction, sequence, state, position));
    // In PostgreSQL, a restart waits for the transaction that has taken the value.
    if (state.taken && is_in_transaction(state.taken->statement_number) &&
        is_snapshot_counter(sequence, state.taken->parameters) &&
        parameters.counter_key != get_own_parameters(sequence).counter_key) {
      disable_cache_for_retry(state);
      return make_conflict_error(fmt::format(R"(a restart of sequence "{}")", sequence.name));
    }
    TRY(replaced_counters_.erase_rival_marker(transaction, parameters, {}));
    // The new schema version makes every session confirm its ranges.
    static_assert(std::ranges::count(kDefinitionNeutralTrees, kSequenceTree) == 1);
    transaction.mark_schema_change(kSequenceTree);
    new_counter = {position.last_value, position.is_called, counter.generation + 1};
    counter.increment_generation();
    // A rollback restores the committed direction, which can be the opposite one.
    auto committed = find_sequence_parameters(*newest.catalog, sequence.id);
    if (replaced_counters_.has_altered_counter(sequence)) committed.reset();
    is_deferred =
        may_defer && (moves_counter_backward(parameters, counter, position) ||
                      (committed && moves_counter_backward(*committed, counter, position)));
    replaced_parameters = committed.value_or(parameters);
    replaced_counter = counter;
    TRY(replaced_counters_.advance_replaced_counters(transaction, *newest.catalog, sequence,
                                                     new_counter, /*is_assignment=*/true));
    if (is_deferred && !is_private) {
      if (parameters.counter_key != sequence.counter_key) {
        context_.transaction_state.execution.has_outdated_sequence = true;
        return make_conflict_error(fmt::format(R"(a restart of sequence "{}")", sequence.name));
      }
      // The new generation discards the ranges, so the values follow position after a rollback too.
      TRY(write_counter(transaction, parameters, counter));
      TRY(replaced_counters_.store_marker(transaction, parameters));
    }
    if (is_deferred) {
      const UniqueId private_key = context_.generate_unique_id();
      parameters.counter_key.assign(private_key.begin(), private_key.end());
    }
    return write_counter(transaction, parameters, new_counter);
  }));
  if (is_deferred) {
    replaced_counters_.add_private_counter(sequence, parameters.counter_key, replaced_parameters,
                                           replaced_counter);
  }
  replaced_counters_.record_private_value(sequence, new_counter);
  replaced_counters_.record_assignment(parameters.counter_key, new_counter);
  state.written_counter = new_counter;
  return std::move(parameters.counter_key);
}

SequenceParameters SequenceCache::get_own_parameters(const SequenceSchema& sequence) const {
  std::optional<SequenceParameters> parameters =
      find_sequence_parameters(*context_.catalog, sequence.id);
  CHECK(parameters, "sequence {} is not in the catalog of the statement", sequence.id);
  replaced_counters_.apply_private_counter(*parameters);
  return std::move(*parameters);
}

// setval(s, nextval(s) + n) expects that the value is the newest of all sessions, as it is in
// PostgreSQL. The re-execution or retry gets only such values.
Result<void> SequenceCache::check_taken_values(Transaction& transaction, ObjectId target_id,
                                               SequencePosition position) {
  for (auto& [sequence_id, state] : states_) {
    const bool is_target = sequence_id == target_id;
    if (!state.taken || !(is_target || state.is_used)) continue;
    const TakenValue& taken = *state.taken;
    if (taken.parameters.is_before(position.last_value, taken.value)) continue;
    const SequenceCounter counter = TRY(read_counter(transaction, taken.parameters));
    if (counter == taken.counter ||
        !may_derive_position(taken, is_target,
                             moves_counter_backward(taken.parameters, counter, position))) {
      continue;
    }
    if (!is_in_transaction(taken.statement_number)) return make_outdated_currval_error();
    disable_cache_for_retry(state);
    context_.transaction_state.sequence_log
        .get_counter_log(sequence_id, taken.parameters.counter_key)
        .discard_values_after_assignment();
    return make_conflict_error("sequence values that another session has reserved before setval");
  }
  return {};
}

// A block that setval(s, nextval(s) + n) reserves from a private counter must omit the values that
// column defaults of other sessions have reserved from the shared one.
Result<void> SequenceCache::check_private_block(Transaction& transaction,
                                                const SequenceSchema& sequence, State& state,
                                                SequencePosition position) {
  if (!state.taken || !is_in_transaction(state.taken->statement_number) ||
      !may_derive_position(*state.taken, /*is_target=*/true, /*moves_backward=*/false) ||
      !TRY(replaced_counters_.find_rival_value(transaction, sequence, state.taken->value,
                                               position.last_value))) {
    return {};
  }
  disable_cache_for_retry(state);
  return make_conflict_error("sequence values that another session has reserved before setval");
}

Result<void> SequenceCache::check_migration_rivals(const SequenceSchema& sequence, State& state,
                                                   SequencePosition position) {
  const SequenceParameters parameters = get_own_parameters(sequence);
  if (!context_.has_changed_shared_catalog() || !is_snapshot_counter(sequence, parameters)) {
    return {};
  }
  const std::unique_ptr<Transaction> newest =
      TRY(context_.independent_runner->begin({.is_strong = true}));
  const SequenceCounter counter = TRY(read_counter(*newest, parameters));
  if (!moves_counter_backward(parameters, counter, position) ||
      !TRY(replaced_counters_.has_unblocked_rival(*newest, sequence, parameters,
                                                  counter == state.written_counter))) {
    return {};
  }
  disable_cache_for_retry(state);
  return make_conflict_error(
      "sequence values that another session has taken during a schema change");
}

// Any other setval counts as a deliberate reset, which must not fail in every retry.
bool SequenceCache::may_derive_position(const TakenValue& taken, bool is_target,
                                        bool moves_backward) const {
  // After a read of a table, the position can be its max(id).
  const bool is_last_read = taken.reading_statement_number >= inspecting_statement_number_;
  const bool is_read_in_transaction = is_in_transaction(taken.reading_statement_number);
  if (!is_target) return taken.may_be_outdated && is_last_read && is_read_in_transaction;
  if (!is_in_transaction(taken.statement_number)) {
    // RETURNING can have shown the value. A constant beyond all ranges repeats nothing.
    const bool follows_default =
        moves_backward && taken.statement_number >= inspecting_statement_number_;
    return taken.may_be_outdated && (is_last_read || is_read_in_transaction || follows_default);
  }
  // A row lock is optimistic, so a rival can take values where PostgreSQL would block it.
  return taken.may_be_outdated || moves_backward ||
         statement_number_ - taken.statement_number <= (taken.is_bulk ? 0 : 1);
}

Result<SequencePosition> SequenceCache::read_position(const SequenceSchema& sequence) {
  SequenceParameters parameters = get_own_parameters(sequence);
  if (is_temporary_id(sequence.id)) {
    const SequenceCounter& counter = context_.temporary_objects->get_counter(parameters);
    return SequencePosition{counter.last_value, counter.is_called};
  }
  TRY(replaced_counters_.mark_read_sequence(sequence));
  // The transaction must not conflict with its own calls of nextval and setval.
  SequenceCounter counter =
      TRY(read_counter(*context_.transaction, parameters, ReadMode::kUntracked));
  const std::unique_ptr<Transaction> newer =
      TRY(context_.independent_runner->begin({.is_strong = true}));
  const VersionedCatalog& newest = *TRY(update_newest_catalog(*newer));
  const auto has_sequence = [&](const std::shared_ptr<const Catalog>& catalog) {
    return catalog && catalog->find_object<SequenceSchema>(sequence.id) != nullptr;
  };
  const bool is_dropped = has_sequence(context_.transaction_state.execution.snapshot_catalog) &&
                          !has_sequence(newest.catalog);
  // A dump needs a position beyond the rows of its snapshot, even after a RESTART or a lower
  // setval.
  const bool keeps_snapshot_bound = context_.settings.is_read_only() || is_dropped;
  if (!keeps_snapshot_bound) parameters = TRY(resolve_parameters(sequence, newest));
  context_.used_trees.record_counter_read(parameters.counter_key);
  const SequenceCounter newer_counter = TRY(read_counter(*newer, parameters));
  const auto get_progress = [&](const SequenceCounter& candidate) {
    return std::pair(absl::int128(candidate.last_value) * (parameters.increment > 0 ? 1 : -1),
                     candidate.is_called);
  };
  const bool is_continuation =
      newer_counter.is_called && newer_counter.generation == counter.generation;
  const bool is_forward_assignment = newer_counter.generation > counter.generation &&
                                     get_progress(newer_counter) > get_progress(counter);
  if (!keeps_snapshot_bound || is_continuation || is_forward_assignment) counter = newer_counter;
  // Any remaining value may be in use, so the restore of a dump must give out none either.
  if (counter.is_position_unknown())
    return SequencePosition{parameters.increment > 0 ? parameters.maximum : parameters.minimum,
                            true};
  return SequencePosition{std::clamp(counter.last_value, parameters.minimum, parameters.maximum),
                          counter.is_called};
}

Result<std::int64_t> SequenceCache::prepare_change(const SequenceSchema& sequence) {
  const SequenceParameters parameters = get_own_parameters(sequence);
  if (is_temporary_id(sequence.id))
    return context_.temporary_objects->get_counter(parameters).last_value;
  if (context_.transaction_state.execution.has_savepoint &&
      !is_snapshot_counter(sequence, get_sequence_parameters(*context_.catalog, sequence))) {
    replaced_counters_.record_altered_counter(sequence.counter_key);
  }
  State& state = states_[sequence.id];
  const Range range = std::exchange(state.range, {});
  // As in PostgreSQL, the unused values of an explicit CACHE are lost.
  const bool has_unused_values =
      range.remaining_count > 0 && range.parameters == parameters && !parameters.cache_size;
  SequenceCounter counter;
  bool has_returned_values = false;
  TRY(convert_unknown_outcome(context_.independent_runner->run_one_shot(
      {.is_strong = true}, [&](Transaction& transaction) -> Result<void> {
        counter = TRY(read_and_confirm_counter(transaction, sequence, parameters));
        has_returned_values = has_unused_values && counter == range.counter;
        if (!has_returned_values) return {};
        counter.last_value = range.next_value - parameters.increment;
        return write_counter(transaction, parameters, counter);
      })));
  if (has_returned_values) state.written_counter = counter;
  if (has_returned_values && state.taken) state.taken->counter = counter;
  return counter.last_value;
}

Result<void> SequenceCache::check_replaced_sequences(
    std::span<const SequenceSchema* const> old_sequences) {
  ExecutionState& execution = context_.transaction_state.execution;
  bool has_outdated_value = false;
  std::vector<State*> states;
  for (const SequenceSchema* sequence : old_sequences) {
    const auto entry = states_.find(sequence->id);
    const auto parameters = find_sequence_parameters(*execution.snapshot_catalog, sequence->id);
    if (entry == states_.end() || !entry->second.is_used || !parameters || parameters->cache_size)
      continue;
    State& state = *states.emplace_back(&entry->second);
    // If the commit loses to an insert, these values are behind those of that insert.
    get_log(*sequence, *parameters).discard_values_after_assignment();
    if (!state.unconfirmed_counter) continue;
    TRY(read_and_confirm_counter(*TRY(context_.independent_runner->begin({.is_strong = true})),
                                 *sequence, *parameters));
    if (!state.unconfirmed_counter) continue;
    if (state.taken && !is_in_transaction(state.taken->statement_number)) {
      return make_outdated_currval_error();
    }
    has_outdated_value = true;
  }
  if (!has_outdated_value) return {};
  for (State* state : states) {
    disable_cache_for_retry(*state);
  }
  return make_conflict_error("values that another session has reserved from a replaced sequence");
}

void SequenceCache::disable_cache_for_retry(State& state) {
  state.uncached_transaction_count = kUncachedTransactionCount;
  context_.transaction_state.execution.has_outdated_sequence = true;
}

Result<SequenceCounter> SequenceCache::read_and_confirm_counter(
    Transaction& transaction, const SequenceSchema& sequence,
    const SequenceParameters& parameters) {
  const SequenceCounter counter = TRY(read_counter(transaction, parameters));
  State& state = states_[sequence.id];
  if (state.unconfirmed_counter == counter && is_snapshot_counter(sequence, parameters))
    state.unconfirmed_counter.reset();
  return counter;
}

// Returns false after a RESTART, which gives the sequence another counter.
bool SequenceCache::is_snapshot_counter(const SequenceSchema& sequence,
                                        const SequenceParameters& parameters) const {
  const Catalog* snapshot = context_.transaction_state.execution.snapshot_catalog.get();
  const auto* old_sequence =
      snapshot == nullptr ? nullptr : snapshot->find_object<SequenceSchema>(sequence.id);
  return old_sequence != nullptr && old_sequence->counter_key == parameters.counter_key;
}

Result<std::int64_t> SequenceCache::read_current_value(const SequenceSchema& sequence) {
  State& state = use_state(sequence.id);
  if (state.taken && state.taken->may_be_outdated && state.taken->value == state.current_value) {
    state.taken->reading_statement_number = statement_number_;
    context_.used_trees.record_counter_read(state.taken->parameters.counter_key);
    record_unconfirmed_value(sequence, state);
  }
  if (state.current_value) return *state.current_value;
  return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                    R"(currval of sequence "{}" is not yet defined in this session)",
                    sequence.name);
}

Result<const SequenceSchema*> SequenceCache::get_last_sequence() const {
  if (const auto* sequence = context_.catalog->find_object<SequenceSchema>(last_sequence_id_)) {
    return sequence;
  }
  return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                    "lastval is not yet defined in this session");
}

SequenceCache::CurrentValues SequenceCache::get_current_values() const {
  CurrentValues saved{.last_sequence_id = last_sequence_id_};
  for (const State* state : used_states_) {
    saved.values.push_back(state->current_value);
  }
  return saved;
}

void SequenceCache::restore_current_values(const CurrentValues& saved) {
  for (std::size_t index = 0; index < used_states_.size(); ++index) {
    State& state = *used_states_[index];
    state.current_value = index < saved.values.size() ? saved.values[index] : state.initial_value;
  }
  last_sequence_id_ = saved.last_sequence_id;
}

void SequenceCache::rewind_transaction() {
  context_.transaction_state.sequence_log.rewind();
  replaced_counters_.rewind_transaction();
  restore_current_values({.last_sequence_id = initial_last_sequence_id_});
  for (State* state : used_states_) {
    state->unconfirmed_counter.reset();
  }
}

void SequenceCache::end_transaction() {
  replaced_counters_.end_transaction();
  for (State* state : used_states_) {
    state->is_used = false;
    state->transaction_value.reset();
    state->unconfirmed_counter.reset();
    if (state->uncached_transaction_count > 0) --state->uncached_transaction_count;
  }
  std::erase_if(recent_values_, [&](const RecentValues& values) {
    return !is_in_transaction(values.statement_number);
  });
  context_.has_sequence_values = !recent_values_.empty();
  begin_statement(/*calls_setval=*/false, /*inspects_tables=*/false);
  first_statement_number_ = statement_number_;
  used_states_.clear();
  initial_last_sequence_id_ = last_sequence_id_;
}

void SequenceCache::discard_values() {
  for (auto& [id, state] : states_) {
    state.current_value.reset();
    state.taken.reset();
    if (state.range.parameters.cache_size) state.range = {};
  }
  last_sequence_id_ = 0;
}

void SequenceCache::forget_missing_sequences() {
  for (auto& [id, state] : states_) {
    if (context_.catalog->find_object<SequenceSchema>(id) != nullptr) continue;
    state.current_value.reset();
    state.taken.reset();
    if (last_sequence_id_ == id) last_sequence_id_ = 0;
  }
}

SequenceCache::State& SequenceCache::use_state(ObjectId sequence_id) {
  State& state = states_[sequence_id];
  if (!state.is_used) {
    state.is_used = true;
    state.initial_value = state.current_value;
    used_states_.push_back(&state);
  }
  return state;
}

CounterLog& SequenceCache::get_log(const SequenceSchema& sequence,
                                   const SequenceParameters& parameters) {
  return context_.transaction_state.sequence_log.get_counter_log(sequence.id,
                                                                 parameters.counter_key);
}

// A schema change is acknowledged only when every writer has applied it, so no new snapshot lags.
// The stored catalog can lag, as after a wait for the lock of a session that has called setval.
Result<const VersionedCatalog*> SequenceCache::get_newest_catalog() {
  const auto& newest = context_.transaction_state.execution.newest_catalog;
  if (newest && context_.transaction != nullptr &&
      newest->schema_version >= context_.transaction->get_newest_schema_version()) {
    return &*newest;
  }
  return update_newest_catalog(*TRY(context_.independent_runner->begin({})));
}

Result<const VersionedCatalog*> SequenceCache::update_newest_catalog(Transaction& transaction) {
  return &context_.transaction_state.execution.newest_catalog.emplace(VersionedCatalog{
      TRY(context_.shared.catalogs.get_catalog(transaction)), transaction.get_schema_version()});
}

Result<SequenceParameters> SequenceCache::resolve_parameters(const SequenceSchema& sequence,
                                                             const VersionedCatalog& newest) {
  ExecutionState& execution = context_.transaction_state.execution;
  const Catalog* snapshot = execution.snapshot_catalog.get();
  SequenceParameters own = get_own_parameters(sequence);
  if (snapshot == nullptr || snapshot == newest.catalog.get() ||
      find_sequence_parameters(*snapshot, sequence.id) != own) {
    return own;
  }
  if (auto parameters = find_sequence_parameters(*newest.catalog, sequence.id)) {
    return std::move(*parameters);
  }
  execution.has_outdated_sequence = true;
  return make_error(ErrorCode::kSerializationFailure,
                    R"(could not serialize access due to a concurrent drop of sequence "{}")",
                    sequence.name);
}

// A migration can start another sequence at the value of a default.
bool SequenceCache::does_default_need_newest_value(const SequenceSchema& sequence,
                                                   const SequenceParameters& parameters,
                                                   const State& state) const {
  return calls_setval_ || state.uncached_transaction_count > 0 ||
         (context_.has_changed_shared_catalog() && is_snapshot_counter(sequence, parameters));
}

// The range of the reserving session follows it, so it is outdated from the start.
void SequenceCache::take_spare_range(const SequenceParameters& parameters, State& state) const {
  const MonotonicTime now = context_.shared.loop.get_time();
  const std::optional<SpareSequenceRanges::Start> start =
      context_.shared.writer.spare_sequence_ranges.take_range(parameters, state.written_counter,
                                                              now);
  if (!start) return;
  PROBE("sql.took_spare_sequence_range");
  Range& range = state.range;
  range = {.parameters = parameters,
           .next_value = start->first_value,
           .size = kMaxRangeSize,
           .reservation_time = now,
           .counter = {.generation = start->generation},
           .schema_version = start->schema_version};
  range.remaining_count = advance_counter(parameters, range.next_value, range.size, range.counter);
  state.written_counter = range.counter;
}

// Discards range if a setval has followed its reservation.
Result<void> SequenceCache::confirm_generation(Range& range, std::uint64_t schema_version) {
  if (range.remaining_count == 0 || range.schema_version >= schema_version) return {};
  const SequenceCounter counter =
      TRY(read_counter(*TRY(context_.independent_runner->begin({})), range.parameters));
  if (counter.generation != range.counter.generation) range = {};
  range.schema_version = schema_version;
  return {};
}

// Discards the remaining values of range if another reservation has followed it. The writer's own
// state shows most of those. A round trip finds the others, once for each batch: a reservation
// after its arrival is concurrent with all its statements.
Result<void> SequenceCache::confirm_newest_range(const SequenceSchema& sequence, Range& range) {
  const bool is_new_batch = range.batch_number != batch_number_;
  if (!is_new_batch && range.statement_number == statement_number_) return {};
  for (const bool is_strong : {false, true}) {
    if (range.remaining_count == 0 || (is_strong && !is_new_batch)) break;
    const std::unique_ptr<Transaction> transaction =
        TRY(context_.independent_runner->begin({.is_strong = is_strong}));
    bool is_newest = TRY(read_counter(*transaction, range.parameters)) == range.counter;
    const CounterUse use{.last_value = range.counter.last_value};
    const auto erase_marker = [&](Transaction& later) -> Result<void> {
      // The owner of the marker can have reserved values or committed in the meantime.
      is_newest = TRY(resolve_parameters(sequence, *TRY(update_newest_catalog(later)))) ==
                      range.parameters &&
                  TRY(read_counter(later, range.parameters)) == range.counter;
      return is_newest ? replaced_counters_.erase_rival_marker(later, range.parameters, use)
                       : Result<void>();
    };
    if (is_newest && TRY(replaced_counters_.has_rival_marker(*transaction, range.parameters, use)))
      TRY(convert_unknown_outcome(replaced_counters_.run_counter_change(erase_marker)));
    if (!is_newest) range.size -= std::exchange(range.remaining_count, 0);
  }
  if (range.remaining_count > 0) {
    range.statement_number = statement_number_;
    range.batch_number = batch_number_;
  }
  return {};
}

Result<SequenceCache::Range> SequenceCache::reserve_range(const SequenceSchema& sequence,
                                                          const State& state,
                                                          SequenceCaller caller) {
  Range range{.reservation_time = context_.shared.loop.get_time(),
              .statement_number = statement_number_,
              .batch_number = batch_number_};
  SpareSequenceRanges& spare_ranges = context_.shared.writer.spare_sequence_ranges;
  std::optional<SequenceCounter> first_counter;
  // The last has_collided that spare_ranges has recorded for this reservation.
  std::optional<bool> recorded_collision;
  bool reserves_spare_ranges = false;
  std::optional<SpareSequenceRanges::Start> spare_start;
  const auto reserve_values = [&](Transaction& transaction) -> Result<void> {
    // RESTART and DROP erase the old counter, which would then read as a new one. So the definition
    // comes from the same snapshot as the counter.
    const VersionedCatalog& newest = *TRY(update_newest_catalog(transaction));
    range.parameters = TRY(resolve_parameters(sequence, newest));
    range.usable_parameters = TRY(narrow_to_columns(*context_.catalog, sequence, range.parameters));
    range.schema_version = newest.schema_version;
    const SequenceCounter counter =
        TRY(read_and_confirm_counter(transaction, sequence, range.parameters));
    range.counter = counter;
    range.next_value = TRY(get_next_value(range.parameters, counter, sequence.name));
    TRY(replaced_counters_.check_private_value(transaction, sequence, range.next_value));
    if (!first_counter) first_counter = counter;
    const bool is_contended = counter != first_counter;
    range.size = choose_range_size(range, state, is_contended);
    spare_start.reset();
    if (caller == SequenceCaller::kColumnDefault &&
        choose_range_size(range, state, /*is_contended=*/true) == kMaxRangeSize &&
        has_room_for_spare_ranges(range.usable_parameters, range.next_value)) {
      // The growing ranges of one bulk load are no sign of further connections.
      if ((is_contended || state.range.size <= 1) &&
          std::exchange(recorded_collision, is_contended) != is_contended) {
        reserves_spare_ranges |= spare_ranges.record_reservation(range.parameters, is_contended,
                                                                 context_.shared.loop.get_time());
      }
      if (reserves_spare_ranges) {
        range.size = kMaxRangeSize;
        spare_start = {range.next_value, counter.generation, range.schema_version};
        range.next_value += kSpareValueCount * range.parameters.increment;
      }
    }
    range.remaining_count =
        advance_counter(range.parameters, range.next_value, range.size, range.counter);
    // A setval of the same statement can extend the range.
    const std::int64_t final_value =
        range.parameters.increment > 0 ? range.parameters.maximum : range.parameters.minimum;
    if (const std::optional<std::int64_t> rival_value = TRY(replaced_counters_.find_rival_value(
            transaction, sequence, spare_start ? spare_start->first_value : range.next_value,
            calls_setval_ ? final_value : range.counter.last_value))) {
      spare_start.reset();
      range.counter.last_value = *rival_value;
      range.next_value = TRY(get_next_value(range.parameters, range.counter, sequence.name));
      range.remaining_count =
          advance_counter(range.parameters, range.next_value, range.size, range.counter);
    }
    TRY(check_counter_advances(sequence, *newest.catalog, range.parameters, counter,
                               range.counter));
    TRY(replaced_counters_.erase_rival_marker(
        transaction, range.parameters,
        {caller == SequenceCaller::kExplicit, range.counter.last_value}));
    TRY(replaced_counters_.advance_replaced_counters(transaction, *newest.catalog, sequence,
                                                     range.counter, /*is_assignment=*/false));
    return write_counter(transaction, range.parameters, range.counter);
  };
  TRY(convert_unknown_outcome(replaced_counters_.run_counter_change(reserve_values)));
  if (!is_snapshot_counter(sequence, range.parameters)) {
    replaced_counters_.record_private_value(sequence, range.counter);
    replaced_counters_.record_new_value(sequence.id,
                                        spare_start ? spare_start->first_value : range.next_value);
    replaced_counters_.record_new_value(sequence.id, range.counter.last_value);
  }
  if (spare_start) spare_ranges.add_ranges(range.parameters, *spare_start);
  return range;
}

// range.counter is that before the reservation. is_contended says that the reservation has lost to
// another one.
std::int64_t SequenceCache::choose_range_size(const Range& range, const State& state,
                                              bool is_contended) const {
  if (range.parameters.cache_size) return *range.parameters.cache_size;
  const Range& previous = state.range;
  const bool is_busy = range.reservation_time - previous.reservation_time < kRangeLifetime;
  const auto size = std::clamp<std::int64_t>(
      is_busy ? 2 * std::min(previous.size, kMaxRangeSize) : previous.size / 2, 1, kMaxRangeSize);
  if (state.ordered_call_time &&
      range.reservation_time - *state.ordered_call_time < kRangeLifetime) {
    // Each reservation by a rival wastes the rest of the range, so beside one it grows only within
    // a batch.
    const bool has_rival = range.counter != previous.counter;
    return has_rival && previous.batch_number != batch_number_
               ? std::clamp<std::int64_t>(previous.size, 1, size)
               : size;
  }
  if (is_contended) {
    // Connections that insert one row each must not use up an integer sequence.
    const std::int64_t max_size = get_max_shared_range_size(range.usable_parameters);
    if (previous.size > 0 || max_size == kMaxRangeSize) return std::max(size, max_size);
  }
  if (!is_busy || previous.parameters != range.parameters ||
      previous.counter.generation != range.counter.generation) {
    return size;
  }
  return std::max(
      size, get_shared_range_size(range.usable_parameters, previous.next_value, range.next_value));
}

}  // namespace quorate
