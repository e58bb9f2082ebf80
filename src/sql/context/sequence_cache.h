#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/result.h"
#include "runtime/event_loop.h"
#include "sql/context/sequence_counter.h"
#include "sql/context/sequence_log.h"

namespace quorate {

class SessionContext;
struct VersionedCatalog;

// One session's view of the sequences. The session reserves ranges of values in independent
// transactions. Without an explicit CACHE, a range starts as one value and doubles while ranges are
// used up quickly, so a rarely used sequence has no gaps, and busy sessions insert into different
// leaves.
//
// Sequences are not transactional, so they follow their newest committed definition rather than the
// snapshot's, unless the transaction has changed it. Each sequence argument is of context.catalog.
class SequenceCache {
 public:
  explicit SequenceCache(SessionContext& context) : context_(context) {}

  // is_query says that the statement changes no row.
  void begin_statement(bool calls_setval, bool is_query) {
    ++statement_number_;
    calls_setval_ = calls_setval;
    is_query_ = is_query;
  }

  Result<std::int64_t> generate_value(const SequenceSchema& sequence);

  // Also discards the cached ranges of all sessions, from their next statements on.
  Result<void> set_position(const SequenceSchema& sequence, SequencePosition position);

  // Returns the newest position. In a read-only transaction, it is not behind that of the snapshot.
  Result<SequencePosition> read_position(const SequenceSchema& sequence);

  // See StatementContext::prepare_sequence_change.
  Result<std::int64_t> prepare_change(const SequenceSchema& sequence);

  // See StatementContext::check_replaced_sequences.
  Result<void> check_replaced_sequences(std::span<const SequenceSchema* const> old_sequences);

  // Returns the result of currval.
  [[nodiscard]] Result<std::int64_t> get_current_value(const SequenceSchema& sequence) const;
  // Returns the sequence whose current value lastval returns.
  [[nodiscard]] Result<const SequenceSchema*> get_last_sequence() const;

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
    // The last value if none remains.
    std::int64_t next_value = 0;
    std::int64_t remaining_count = 0;
    std::int64_t size = 0;
    MonotonicTime reservation_time;
    // As the reservation stored it.
    SequenceCounter counter;
    // The schema version at which the generation of counter was last confirmed.
    std::uint64_t schema_version = 0;
    // The last statement that has reserved it, or has found no later reservation.
    std::uint64_t statement_number = 0;
    // The last value of the current transaction, and whether a later statement or execution has
    // taken it.
    std::optional<std::int64_t> taken_value;
    bool is_taken_value_cached = false;
  };

  struct State {
    Range range;
    std::optional<std::int64_t> current_value;
    // Whether the current transaction has used the sequence, and current_value before that.
    bool is_used = false;
    std::optional<std::int64_t> initial_value;
    // This many transactions, the current one included, use no range of an earlier statement.
    int uncached_transaction_count = 0;
    // The counter of a range that was not known to be the newest when a query of the current
    // transaction took a value from it.
    std::optional<SequenceCounter> unconfirmed_counter;
  };

  State& use_state(ObjectId sequence_id);
  CounterLog& get_log(const SequenceSchema& sequence, const SequenceParameters& parameters);
  Result<const VersionedCatalog*> get_newest_catalog();
  Result<const VersionedCatalog*> update_newest_catalog(Transaction& transaction);
  Result<SequenceParameters> resolve_parameters(const SequenceSchema& sequence,
                                                const VersionedCatalog& newest);
  Result<void> preserve_order(CounterLog& log, const SequenceParameters& parameters);
  // Fails with kSerializationFailure if position may derive from an outdated value of range.
  Result<void> check_taken_value(const Range& range, const SequenceCounter& counter,
                                 SequencePosition position, State& state, CounterLog& log);
  // Also clears the unconfirmed_counter of sequence if no reservation has followed it.
  Result<SequenceCounter> read_and_confirm_counter(Transaction& transaction,
                                                   const SequenceSchema& sequence,
                                                   const SequenceParameters& parameters);
  [[nodiscard]] bool is_snapshot_counter(const SequenceSchema& sequence,
                                         const SequenceParameters& parameters) const;
  void disable_cache_for_retry(State& state);
  [[nodiscard]] bool needs_newest_value(const SequenceSchema& sequence,
                                        const SequenceParameters& parameters) const;
  Result<void> confirm_range(const SequenceSchema& sequence, Range& range,
                             std::uint64_t schema_version);
  Result<Range> reserve_range(const SequenceSchema& sequence, const Range& previous);
  static std::int64_t choose_range_size(const Range& range, const Range& previous);

  SessionContext& context_;
  std::map<ObjectId, State> states_;
  std::vector<State*> used_states_;
  // The sequence of the last nextval, or 0; and that before the current transaction.
  ObjectId last_sequence_id_ = 0;
  ObjectId initial_last_sequence_id_ = 0;
  std::uint64_t statement_number_ = 0;
  bool calls_setval_ = false;
  bool is_query_ = false;
};

}  // namespace quorate
