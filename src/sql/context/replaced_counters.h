#pragma once

// In PostgreSQL, nextval waits for an open transaction that has changed its sequence, and an insert
// for one that has locked or changed its table. Here both continue on the old counter, whose values
// the transaction can repeat by starting a new counter behind them. So:
//
//   1. The transaction stores a marker beside the old counter. An explicit nextval or a setval of
//      another session erases it. A one-shot transaction needs one only once it reads the counter.
//   2. A setval that would move the counter back starts a private counter instead, which the commit
//      adopts as it does that of a RESTART.
//   3. The commit seals the marker. That fails if it was erased and the new counter starts behind
//      the old one. Erasing a sealed marker locks kDropGuardTree, as the commit does, so at most
//      one of the two succeeds.
//
// A rival waits for a bounded time before it erases a marker that is sealed, or that belongs to a
// one-shot transaction or a retry. That affects only liveness.

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "base/result.h"
#include "runtime/event_loop.h"
#include "sql/context/sequence_counter.h"

namespace quorate {

class SessionContext;

// What a session is about to do with a counter.
struct CounterUse {
  // False for a column default, whose insert conflicts with a commit that rewinds the counter.
  bool is_explicit = true;
  // The last value of the session's range. Absent if the use is not a nextval.
  std::optional<std::int64_t> last_value{};
};

// The markers and private counters of one session. Each Transaction argument is an independent one.
class ReplacedCounters {
 public:
  explicit ReplacedCounters(SessionContext& context) : context_(context) {}

  // Call after each schema change of an interactive transaction.
  Result<void> mark_changed_sequences();
  // Call before reading the counter of sequence, which is of context.catalog.
  Result<void> mark_read_sequence(const SequenceSchema& sequence);

  // Returns whether the transaction has changed sequence, or has changed or locked any table.
  [[nodiscard]] bool needs_private_counter(const SequenceSchema& sequence) const;
  // Stores the marker of the counter that parameters name. Requires run_counter_change.
  Result<void> store_marker(Transaction& transaction, const SequenceParameters& parameters);
  // Call once store_marker has committed, with the key of the counter that the setval has started.
  void add_private_counter(const SequenceSchema& sequence, std::string private_key);
  // Makes parameters name the private counter that replaces theirs, if there is one.
  void apply_private_counter(SequenceParameters& parameters) const;
  // Call after each setval.
  void record_assignment(const std::string& counter_key, const SequenceCounter& counter);

  // Returns whether another session may have taken a value of sequence where PostgreSQL would have
  // blocked it: after this transaction's change of the sequence, or of a table that uses it.
  // is_own_counter says that this session has stored the counter. A retry leaves the inserts to its
  // commit, whose loss reserves their table.
  Result<bool> has_unblocked_rival(Transaction& newest, const SequenceSchema& sequence,
                                   const SequenceParameters& parameters, bool is_own_counter);

  // Call before exclude_open_writes and cover_concurrent_writes. Adopts the private counters, and
  // seals the markers. Fails with kSerializationFailure.
  Result<void> prepare_commit();

  // Returns whether use must erase a marker of another transaction.
  Result<bool> has_rival_marker(Transaction& transaction, const SequenceParameters& parameters,
                                const CounterUse& use) const;
  // Requires run_counter_change, which repeats its body for as long as this has to wait.
  Result<void> erase_rival_marker(Transaction& transaction, const SequenceParameters& parameters,
                                  const CounterUse& use);
  // Commits body as an independent transaction.
  Result<void> run_counter_change(absl::FunctionRef<Result<void>(Transaction&)> body);

  // Call before each execution of a one-shot transaction.
  void rewind_transaction();
  // Erases the markers for which a rival would wait.
  void end_transaction();

 private:
  struct Execution {
    std::set<ObjectId> marked_sequence_ids;
    // Both by the key of a counter.
    std::map<std::string, std::string> private_keys;
    std::map<std::string, SequenceCounter> assigned_counters;
  };

  // The markers of all executions of a transaction.
  struct Markers {
    std::string owner_id;
    MonotonicTime creation_time;
    // An earlier attempt or execution has lost.
    bool is_retry = false;
    // The keys of the counters whose markers have a timeout.
    std::set<std::string> awaited_keys{};
    // That of the catalog on which the last sealed execution is based.
    std::optional<std::uint64_t> sealed_change_count{};
  };

  Markers& get_markers();
  Result<void> mark_sequences(std::span<const SequenceSchema* const> old_sequences);
  [[nodiscard]] Duration choose_timeout() const;
  Result<bool> has_own_marker(Transaction& transaction, const std::string& counter_key) const;
  Result<void> adopt_private_counters();
  Result<void> seal_markers();
  // Returns whether successor starts at or behind the last value of old_sequence.
  Result<bool> seal_marker(Transaction& transaction, const SequenceSchema& old_sequence,
                           const SequenceSchema& successor);

  SessionContext& context_;
  Execution execution_;
  std::optional<Markers> markers_;
  // How long the last lost attempt has had its markers, and until when a transaction is its retry.
  Duration lost_duration_{};
  std::optional<MonotonicTime> retry_deadline_;
  // That of the current run_counter_change.
  MonotonicTime wait_start_time_;
};

}  // namespace quorate
