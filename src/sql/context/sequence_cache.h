#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/result.h"
#include "runtime/event_loop.h"
#include "sql/context/replaced_counters.h"
#include "sql/context/sequence_counter.h"
#include "sql/context/sequence_log.h"

namespace quorate {

class SessionContext;
struct VersionedCatalog;

enum class SequenceCaller : std::uint8_t { kExplicit, kColumnDefault };

// One session's view of the sequences. The session reserves ranges of values in independent
// transactions. Without an explicit CACHE, a range starts as one value and doubles while ranges are
// used up quickly, so a rarely used sequence has no gaps, and busy sessions insert into different
// leaves.
//
// In PostgreSQL, a sequence without CACHE gives a value beyond all earlier ones, and clients derive
// new positions from it. So only a column default uses a range that another session's has followed.
//
// Sequences are not transactional, so they follow their newest committed definition rather than the
// snapshot's, unless the transaction has changed it. Each sequence argument is of context.catalog.
class SequenceCache {
 public:
  // The results of currval and lastval at one time of a transaction.
  struct CurrentValues {
    // One for each sequence that the transaction has used, in the order of first use.
    absl::InlinedVector<std::optional<std::int64_t>, 4> values;
    ObjectId last_sequence_id = 0;
  };

  explicit SequenceCache(SessionContext& context)
      : context_(context), replaced_counters_(context) {}

  ReplacedCounters& get_replaced_counters() { return replaced_counters_; }

  // Call when requests arrive. Their values follow every reservation acknowledged until then.
  void begin_batch() { ++batch_number_; }

  // inspects_tables says that the statement reads a table or changes the schema.
  void begin_statement(bool calls_setval, bool inspects_tables) {
    ++statement_number_;
    calls_setval_ = calls_setval;
    if (inspects_tables) inspecting_statement_number_ = statement_number_;
  }

  Result<std::int64_t> generate_value(const SequenceSchema& sequence, SequenceCaller caller);

  // See StatementContext::is_sequence_value.
  [[nodiscard]] bool is_recent_value(std::int64_t value) const;

  // Also discards the cached ranges of all sessions, from their next statements on.
  Result<void> set_position(const SequenceSchema& sequence, SequencePosition position);

  // Returns the newest position. In a read-only transaction, it is not behind that of the snapshot.
  Result<SequencePosition> read_position(const SequenceSchema& sequence);

  // See StatementContext::prepare_sequence_change.
  Result<std::int64_t> prepare_change(const SequenceSchema& sequence);

  // See StatementContext::check_replaced_sequences.
  Result<void> check_replaced_sequences(std::span<const SequenceSchema* const> old_sequences);

  // Returns the result of currval.
  Result<std::int64_t> read_current_value(const SequenceSchema& sequence);
  // Returns the sequence whose current value lastval returns.
  [[nodiscard]] Result<const SequenceSchema*> get_last_sequence() const;

  // For the repetition of a statement. Later calls of nextval still return new values.
  [[nodiscard]] CurrentValues get_current_values() const;
  void restore_current_values(const CurrentValues& saved);

  // Makes the calls of the current transaction repeat their results, for its re-execution.
  void rewind_transaction();
  void end_transaction();

  // Forgets currval, lastval and the ranges of an explicit CACHE.
  void discard_values();

  // Forgets the sequences that context.catalog lacks. After a rollback, their ids are used again.
  void forget_missing_sequences();

 private:
  struct Range {
    // The definition that the values follow.
    SequenceParameters parameters;
    // See narrow_to_columns. Only for choosing the size of a reservation.
    SequenceParameters usable_parameters;
    // The last value if none remains.
    std::int64_t next_value = 0;
    std::int64_t remaining_count = 0;
    std::int64_t size = 0;
    MonotonicTime reservation_time;
    // As the reservation stored it.
    SequenceCounter counter;
    // The schema version at which the generation of counter was last confirmed.
    std::uint64_t schema_version = 0;
    // The last statement and batch that have reserved it, or have found no later reservation.
    std::uint64_t statement_number = 0;
    std::uint64_t batch_number = 0;
  };

  // The last result of nextval on a sequence without an explicit CACHE.
  struct TakenValue {
    std::int64_t value = 0;
    // Those of its range.
    SequenceParameters parameters;
    SequenceCounter counter;
    std::uint64_t statement_number = 0;
    // The last statement in which currval or lastval has returned it, or 0.
    std::uint64_t reading_statement_number = 0;
    // Its range was not known to be the newest.
    bool may_be_outdated = false;
    // Its statement has taken several values.
    bool is_bulk = false;
  };

  struct State {
    Range range;
    // Absent after a setval.
    std::optional<TakenValue> taken;
    // The last result of nextval in the current transaction, with any CACHE. Absent after a setval.
    std::optional<std::int64_t> transaction_value;
    // As this session last stored it, or at the end of the spare range that it has taken since.
    std::optional<SequenceCounter> written_counter;
    // When a call last needed the newest range.
    std::optional<MonotonicTime> ordered_call_time;
    std::optional<std::int64_t> current_value;
    // Whether the current transaction has used the sequence, and current_value before that.
    bool is_used = false;
    std::optional<std::int64_t> initial_value;
    // This many transactions, the current one included, use only the newest range.
    int uncached_transaction_count = 0;
    // The counter of a range that was not known to be the newest when the current transaction took
    // a value from it, which an explicit nextval or currval has returned.
    std::optional<SequenceCounter> unconfirmed_counter;
  };

  // Bounds the results of a transaction's explicit calls of nextval on one sequence.
  struct RecentValues {
    ObjectId sequence_id = 0;
    std::uint64_t statement_number = 0;
    std::int64_t minimum = 0;
    std::int64_t maximum = 0;
  };

  Result<std::int64_t> generate_temporary_value(const SequenceSchema& sequence);
  void record_recent_value(ObjectId sequence_id, std::int64_t value);
  // Stores position, in a private counter if ReplacedCounters needs one. Returns the counter's key.
  Result<std::string> store_position(const SequenceSchema& sequence, State& state,
                                     SequencePosition position);
  // Returns those of context.catalog, with the private counter of sequence if it has one.
  [[nodiscard]] SequenceParameters get_own_parameters(const SequenceSchema& sequence) const;
  State& use_state(ObjectId sequence_id);
  CounterLog& get_log(const SequenceSchema& sequence, const SequenceParameters& parameters);
  Result<const VersionedCatalog*> get_newest_catalog();
  Result<const VersionedCatalog*> update_newest_catalog(Transaction& transaction);
  Result<SequenceParameters> resolve_parameters(const SequenceSchema& sequence,
                                                const VersionedCatalog& newest);
  Result<void> confirm_pending_assignment(CounterLog& log, const SequenceSchema& sequence,
                                          const SequenceParameters& parameters,
                                          std::uint64_t schema_version,
                                          std::optional<SequencePosition> position = {});
  Result<void> confirm_logged_values(CounterLog& log, const SequenceParameters& parameters,
                                     std::uint64_t schema_version);
  Result<void> preserve_order(CounterLog& log, const SequenceParameters& parameters,
                              const Range& range);
  void record_taken_value(State& state, std::int64_t value, bool may_be_outdated) const;
  void record_unconfirmed_value(const SequenceSchema& sequence, State& state) const;
  // Fails if position, for the sequence target_id, may derive from an outdated value.
  Result<void> check_taken_values(Transaction& transaction, ObjectId target_id,
                                  SequencePosition position);
  Result<void> check_private_block(Transaction& transaction, const SequenceSchema& sequence,
                                   State& state, SequencePosition position);
  // Fails if position is behind a value that PostgreSQL's locks would have prevented.
  Result<void> check_migration_rivals(const SequenceSchema& sequence, State& state,
                                      SequencePosition position);
  [[nodiscard]] bool may_derive_position(const TakenValue& taken, bool is_target,
                                         bool moves_backward) const;
  [[nodiscard]] bool is_in_transaction(std::uint64_t statement_number) const {
    return statement_number >= first_statement_number_;
  }
  // Also clears the unconfirmed_counter of sequence if no reservation has followed it.
  Result<SequenceCounter> read_and_confirm_counter(Transaction& transaction,
                                                   const SequenceSchema& sequence,
                                                   const SequenceParameters& parameters);
  [[nodiscard]] bool is_snapshot_counter(const SequenceSchema& sequence,
                                         const SequenceParameters& parameters) const;
  void disable_cache_for_retry(State& state);
  [[nodiscard]] bool does_default_need_newest_value(const SequenceSchema& sequence,
                                                    const SequenceParameters& parameters,
                                                    const State& state) const;
  // Gives state one of the writer's SpareSequenceRanges, if one follows its earlier values.
  void take_spare_range(const SequenceParameters& parameters, State& state) const;
  Result<void> confirm_generation(Range& range, std::uint64_t schema_version);
  Result<void> confirm_newest_range(const SequenceSchema& sequence, Range& range);
  Result<Range> reserve_range(const SequenceSchema& sequence, const State& state,
                              SequenceCaller caller);
  [[nodiscard]] std::int64_t choose_range_size(const Range& range, const State& state,
                                               bool is_contended) const;

  SessionContext& context_;
  ReplacedCounters replaced_counters_;
  std::map<ObjectId, State> states_;
  std::vector<State*> used_states_;
  // Those of the current and the previous transaction.
  std::vector<RecentValues> recent_values_;
  // The sequence of the last nextval, or 0; and that before the current transaction.
  ObjectId last_sequence_id_ = 0;
  ObjectId initial_last_sequence_id_ = 0;
  std::uint64_t batch_number_ = 0;
  std::uint64_t statement_number_ = 1;
  // That of the start of the current transaction.
  std::uint64_t first_statement_number_ = 1;
  // That of the last statement with inspects_tables.
  std::uint64_t inspecting_statement_number_ = 1;
  bool calls_setval_ = false;
};

}  // namespace quorate
