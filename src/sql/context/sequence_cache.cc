#include "sql/context/sequence_cache.h"

#include <absl/numeric/int128.h>

#include <algorithm>

#include "base/check.h"
#include "sql/catalog/system_trees.h"
#include "sql/context/auxiliary_commit.h"
#include "sql/context/session_context.h"
#include "txn/conflict_error.h"

namespace quorate {
namespace {

constexpr std::int64_t kMaxRangeSize = 8192;
// A closed connection wastes its range, so a sequence must have room for this many ranges of the
// size that get_shared_range_size returns.
constexpr std::int64_t kMinSharedRangeCount = std::int64_t{1} << 23U;
// A range that is used up within this time is followed by one of twice the size.
constexpr Duration kRangeLifetime = std::chrono::seconds(5);
// The transaction that has failed on an outdated value, and the next one, which may be its retry.
constexpr int kUncachedTransactionCount = 2;

// Each new range starts on the last leaf of an index on the values, which all connections share.
// So a connection takes as many values as the others reserved since previous_value, its last one.
std::int64_t get_shared_range_size(const SequenceParameters& parameters,
                                   std::int64_t previous_value, std::int64_t next_value) {
  const absl::int128 increment = parameters.increment;
  const absl::int128 foreign_count = (absl::int128(next_value) - previous_value) / increment - 1;
  const absl::int128 value_count = (absl::int128(parameters.maximum) - parameters.minimum) /
                                   (increment > 0 ? increment : -increment);
  return static_cast<std::int64_t>(std::clamp<absl::int128>(
      std::min(foreign_count, value_count / kMinSharedRangeCount), 1, kMaxRangeSize));
}

SequenceParameters get_own_parameters(const SessionContext& context,
                                      const SequenceSchema& sequence) {
  std::optional<SequenceParameters> parameters =
      find_sequence_parameters(*context.catalog, sequence.id);
  CHECK(parameters, "sequence {} is not in the catalog of the statement", sequence.id);
  return std::move(*parameters);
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

}  // namespace

Result<std::int64_t> SequenceCache::generate_value(const SequenceSchema& sequence) {
  const VersionedCatalog& newest = *TRY(get_newest_catalog());
  const SequenceParameters parameters = TRY(resolve_parameters(sequence, newest));
  context_.used_trees.record_counter_read(parameters.counter_key);
  State& state = use_state(sequence.id);
  CounterLog& log = get_log(sequence, parameters);
  if (parameters.cache_size == 1) TRY(preserve_order(log, parameters));
  std::optional<std::int64_t> value = TRY(log.repeat_value());
  if (value) {
    state.range.is_taken_value_cached = true;
  } else {
    Range& range = state.range;
    if (range.parameters != parameters ||
        (state.uncached_transaction_count > 0 && range.statement_number != statement_number_))
      range = {};
    TRY(confirm_range(sequence, range, newest.schema_version));
    if (range.remaining_count == 0) range = TRY(reserve_range(sequence, range));
    value = range.next_value;
    range.taken_value = value;
    range.is_taken_value_cached = range.statement_number != statement_number_;
    log.record_value(range.next_value);
    if (--range.remaining_count > 0) range.next_value += range.parameters.increment;
  }
  // A one-shot snapshot can move past the inserts that follow a new value, except in a strong
  // re-execution, which disable_cache_for_retry causes. A lower count is from an earlier
  // transaction.
  const bool may_precede_snapshot =
      state.range.is_taken_value_cached ||
      (context_.is_one_shot() && state.uncached_transaction_count < kUncachedTransactionCount);
  if (may_precede_snapshot && (is_query_ || calls_setval_) && !parameters.cache_size &&
      !state.unconfirmed_counter && is_snapshot_counter(sequence, parameters)) {
    state.unconfirmed_counter = state.range.counter;
  }
  last_sequence_id_ = sequence.id;
  return state.current_value.emplace(*value);
}

// A value of CACHE 1 must follow those of the transactions to which this one has lost. So a lost
// conflict requires a re-execution, which repeats its values only if nobody has taken another
// since.
Result<void> SequenceCache::preserve_order(CounterLog& log, const SequenceParameters& parameters) {
  if (context_.transaction != nullptr) context_.transaction->enforce_leaf_conflicts();
  const std::span<const std::int64_t> values = log.take_unchecked_values();
  if (values.empty()) return {};
  const std::unique_ptr<Transaction> newest =
      TRY(context_.independent_runner->begin({.is_strong = true}));
  const auto has_gap = [&](std::int64_t value, std::int64_t next_value) {
    return absl::int128(value) + parameters.increment != next_value;
  };
  if (TRY(read_counter(*newest, parameters)).last_value != values.back() ||
      std::ranges::adjacent_find(values, has_gap) != values.end()) {
    log.discard_pending_values();
  }
  return {};
}

Result<void> SequenceCache::set_position(const SequenceSchema& sequence,
                                         SequencePosition position) {
  State& state = use_state(sequence.id);
  CounterLog& log =
      get_log(sequence, TRY(resolve_parameters(sequence, *TRY(get_newest_catalog()))));
  if (!TRY(log.repeat_assignment(position))) {
    // No rollback undoes the assignment, so position must not come from undecided or stale rows.
    if (context_.transaction_state.execution.has_read_tables || context_.used_trees.has_reads()) {
      TRY(context_.runner->confirm_reads(*context_.transaction));
    }
    const Range range = state.range;
    TRY(context_.independent_runner->run_one_shot(
        {}, [&](Transaction& transaction) -> Result<void> {
          const SequenceParameters parameters =
              TRY(resolve_parameters(sequence, *TRY(update_newest_catalog(transaction))));
          if (position.last_value < parameters.minimum ||
              position.last_value > parameters.maximum) {
            return make_error(ErrorCode::kNumericValueOutOfRange,
                              R"(setval: value {} is out of bounds for sequence "{}" ({}..{}))",
                              position.last_value, sequence.name, parameters.minimum,
                              parameters.maximum);
          }
          const SequenceCounter counter =
              TRY(read_and_confirm_counter(transaction, sequence, parameters));
          state.range = {};
          TRY(check_taken_value(range, counter, position, state, log));
          // The new schema version makes every session confirm its ranges.
          transaction.mark_schema_change(kSequenceTree);
          return write_counter(transaction, parameters,
                               {position.last_value, position.is_called, counter.generation + 1});
        }));
    log.record_assignment(position);
  }
  if (position.is_called) state.current_value = position.last_value;
  return {};
}

// setval(s, nextval(s) + n) expects that the value is the newest of all sessions, as it is in
// PostgreSQL. The re-execution or retry gets only such values.
Result<void> SequenceCache::check_taken_value(const Range& range, const SequenceCounter& counter,
                                              SequencePosition position, State& state,
                                              CounterLog& log) {
  // A setval after a bulk load, or long after its nextval, must not fail in every retry.
  const std::uint64_t statement_distance = statement_number_ - range.statement_number;
  const bool may_reserve_block = range.is_taken_value_cached || statement_distance == 0 ||
                                 (statement_distance == 1 && range.size == 1);
  if (!range.taken_value || !may_reserve_block || range.parameters.cache_size ||
      counter == range.counter ||
      (range.parameters.increment > 0 ? position.last_value < *range.taken_value
                                      : position.last_value > *range.taken_value)) {
    return {};
  }
  disable_cache_for_retry(state);
  log.discard_values_after_assignment();
  return make_conflict_error("sequence values that another session has reserved before setval");
}

Result<SequencePosition> SequenceCache::read_position(const SequenceSchema& sequence) {
  SequenceParameters parameters = get_own_parameters(context_, sequence);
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
  return SequencePosition{std::clamp(counter.last_value, parameters.minimum, parameters.maximum),
                          counter.is_called};
}

Result<std::int64_t> SequenceCache::prepare_change(const SequenceSchema& sequence) {
  const SequenceParameters parameters = get_own_parameters(context_, sequence);
  const Range range = std::exchange(states_[sequence.id].range, {});
  // As in PostgreSQL, the unused values of an explicit CACHE are lost.
  const bool has_unused_values =
      range.remaining_count > 0 && range.parameters == parameters && !parameters.cache_size;
  SequenceCounter counter;
  TRY(convert_unknown_outcome(context_.independent_runner->run_one_shot(
      {.is_strong = true}, [&](Transaction& transaction) -> Result<void> {
        counter = TRY(read_and_confirm_counter(transaction, sequence, parameters));
        if (!has_unused_values || counter != range.counter) return {};
        counter.last_value = range.next_value - parameters.increment;
        return write_counter(transaction, parameters, counter);
      })));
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
    has_outdated_value |= state.unconfirmed_counter.has_value();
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

Result<std::int64_t> SequenceCache::get_current_value(const SequenceSchema& sequence) const {
  const auto entry = states_.find(sequence.id);
  if (entry != states_.end() && entry->second.current_value) return *entry->second.current_value;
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

void SequenceCache::rewind_transaction() {
  context_.transaction_state.sequence_log.rewind();
  for (State* state : used_states_) {
    state->current_value = state->initial_value;
    state->unconfirmed_counter.reset();
  }
  last_sequence_id_ = initial_last_sequence_id_;
}

void SequenceCache::end_transaction() {
  for (State* state : used_states_) {
    state->is_used = false;
    state->unconfirmed_counter.reset();
    if (state->uncached_transaction_count > 0) --state->uncached_transaction_count;
  }
  begin_statement(/*calls_setval=*/false, /*is_query=*/false);
  used_states_.clear();
  initial_last_sequence_id_ = last_sequence_id_;
}

void SequenceCache::discard_values() {
  for (auto& [id, state] : states_) {
    state.current_value.reset();
    if (state.range.parameters.cache_size) state.range = {};
  }
  last_sequence_id_ = 0;
}

void SequenceCache::forget_missing_sequences() {
  for (auto& [id, state] : states_) {
    if (context_.catalog->find_object<SequenceSchema>(id) != nullptr) continue;
    state.current_value.reset();
    if (last_sequence_id_ == id) last_sequence_id_ = 0;
  }
}

SequenceCache::State& SequenceCache::use_state(ObjectId sequence_id) {
  State& state = states_[sequence_id];
  if (!state.is_used) {
    state.is_used = true;
    state.initial_value = state.current_value;
    state.range.taken_value.reset();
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
Result<const VersionedCatalog*> SequenceCache::get_newest_catalog() {
  if (const auto& newest = context_.transaction_state.execution.newest_catalog) return &*newest;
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
  SequenceParameters own = get_own_parameters(context_, sequence);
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

// In PostgreSQL, a client that excludes other sessions can rely on getting the highest value, to
// reserve a block or to start another sequence.
bool SequenceCache::needs_newest_value(const SequenceSchema& sequence,
                                       const SequenceParameters& parameters) const {
  if (calls_setval_) return true;
  const bool has_schema_change =
      context_.get_catalog() != context_.transaction_state.execution.snapshot_catalog;
  // A migration can store the value in a table, and start another sequence from there.
  if (!is_query_) return has_schema_change && is_snapshot_counter(sequence, parameters);
  const SessionLocks* const locks = context_.find_locks();
  return (locks != nullptr && locks->has_session_lock()) || has_schema_change;
}

// Discards range if a setval has followed its reservation, or if it must be the newest and is not.
Result<void> SequenceCache::confirm_range(const SequenceSchema& sequence, Range& range,
                                          std::uint64_t schema_version) {
  const bool must_be_newest = range.statement_number != statement_number_ &&
                              !range.parameters.cache_size &&
                              needs_newest_value(sequence, range.parameters);
  if (range.remaining_count == 0 || (range.schema_version >= schema_version && !must_be_newest))
    return {};
  const std::unique_ptr<Transaction> transaction =
      TRY(context_.independent_runner->begin({.is_strong = must_be_newest}));
  const SequenceCounter counter = TRY(read_counter(*transaction, range.parameters));
  if (must_be_newest ? counter != range.counter : counter.generation != range.counter.generation)
    range = {};
  if (must_be_newest) range.statement_number = statement_number_;
  range.schema_version = schema_version;
  return {};
}

Result<SequenceCache::Range> SequenceCache::reserve_range(const SequenceSchema& sequence,
                                                          const Range& previous) {
  Range range{.reservation_time = context_.shared.loop.get_time(),
              .statement_number = statement_number_};
  const auto reserve_values = [&](Transaction& transaction) -> Result<void> {
    // RESTART and DROP erase the old counter, which would then read as a new one. So the definition
    // comes from the same snapshot as the counter.
    const VersionedCatalog& newest = *TRY(update_newest_catalog(transaction));
    range.parameters = TRY(resolve_parameters(sequence, newest));
    range.schema_version = newest.schema_version;
    const SequenceCounter counter =
        TRY(read_and_confirm_counter(transaction, sequence, range.parameters));
    range.counter = counter;
    range.next_value = TRY(get_next_value(range.parameters, counter, sequence.name));
    range.size = choose_range_size(range, previous);
    range.remaining_count =
        advance_counter(range.parameters, range.next_value, range.size, range.counter);
    TRY(check_counter_advances(sequence, *newest.catalog, range.parameters, counter,
                               range.counter));
    return write_counter(transaction, range.parameters, range.counter);
  };
  TRY(convert_unknown_outcome(context_.independent_runner->run_one_shot({}, reserve_values)));
  return range;
}

std::int64_t SequenceCache::choose_range_size(const Range& range, const Range& previous) {
  if (range.parameters.cache_size) return *range.parameters.cache_size;
  const bool is_busy = range.reservation_time - previous.reservation_time < kRangeLifetime;
  const auto size = std::clamp<std::int64_t>(
      is_busy ? 2 * std::min(previous.size, kMaxRangeSize) : previous.size / 2, 1, kMaxRangeSize);
  if (!is_busy || previous.parameters != range.parameters ||
      previous.counter.generation != range.counter.generation) {
    return size;
  }
  return std::max(size,
                  get_shared_range_size(range.parameters, previous.next_value, range.next_value));
}

}  // namespace quorate
