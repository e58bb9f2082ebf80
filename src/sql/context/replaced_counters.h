#pragma once

// In PostgreSQL, nextval waits for an open transaction that has changed its sequence, and an insert
// for one that has locked or changed its table. Here both continue on the old counter, whose values
// the transaction can repeat by starting a new counter behind them. So:
//
//   1. The transaction stores a marker beside the old counter. An explicit nextval or a setval of
//      another session erases it. A one-shot transaction needs one only once it reads the counter.
//   2. A setval that would move the counter back starts a private counter instead, which the commit
//      adopts as it does that of a RESTART. The old counter follows the private one forward, so a
//      rollback discards only the rewind.
//   3. The commit seals the marker. That fails if it was erased and the new counter starts behind
//      the old one. Erasing a sealed marker locks kDropGuardTree, as the commit does, so at most
//      one of the two succeeds.
//
// A rival waits for a bounded time before it erases a marker that is sealed, or that belongs to a
// one-shot transaction or a retry, unless its writer's epoch has ended. That affects only liveness.

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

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
  // Call for the table of each ALTER TABLE and CREATE INDEX, which PostgreSQL locks even if the
  // statement changes nothing.
  void record_target_table(ObjectId table_id) { execution_.target_table_ids.insert(table_id); }
  // Call when ALTER SEQUENCE, under a savepoint, keeps a counter that the transaction has started.
  void record_altered_counter(const std::string& counter_key) {
    execution_.altered_counter_keys.insert(counter_key);
  }
  [[nodiscard]] bool has_altered_counter(const SequenceSchema& sequence) const {
    return execution_.altered_counter_keys.contains(sequence.counter_key);
  }
  // Call before reading the counter of sequence, which is of context.catalog.
  Result<void> mark_read_sequence(const SequenceSchema& sequence);

  // Returns whether the transaction has changed sequence, or has changed or locked any table. If
  // sequence has a private counter, only a later change of sequence counts.
  [[nodiscard]] bool needs_private_counter(const SequenceSchema& sequence) const;
  // Stores the marker of the counter that parameters name. Requires run_counter_change.
  Result<void> store_marker(Transaction& transaction, const SequenceParameters& parameters);
  // Call once store_marker has committed, with the key of the counter that the setval has started,
  // and the committed parameters and the state of the one that it replaces.
  void add_private_counter(const SequenceSchema& sequence, std::string private_key,
                           const SequenceParameters& parameters, const SequenceCounter& counter);
  // Call once a counter of sequence has been stored as counter.
  void record_private_value(const SequenceSchema& sequence, const SequenceCounter& counter);
  // Returns the last value of the shared counter, if a private counter's range from first_value to
  // last_value overlaps the values that column defaults of other sessions have reserved from it.
  Result<std::optional<std::int64_t>> find_rival_value(Transaction& transaction,
                                                       const SequenceSchema& sequence,
                                                       std::int64_t first_value,
                                                       std::int64_t last_value) const;
  // Makes parameters name the private counter that replaces theirs, if there is one.
  void apply_private_counter(SequenceParameters& parameters) const;
  [[nodiscard]] bool has_private_counter(const SequenceSchema& sequence) const;
  // Call for each value of counter that is stored for sequence. Advances to it each counter that a
  // rollback can restore. newest_catalog is that of transaction. Requires run_counter_change.
  Result<void> advance_replaced_counters(Transaction& transaction, const Catalog& newest_catalog,
                                         const SequenceSchema& sequence,
                                         const SequenceCounter& counter, bool is_assignment);
  // Fails with kSerializationFailure if value is of a private counter, and a rival may have taken
  // it.
  Result<void> check_private_value(Transaction& transaction, const SequenceSchema& sequence,
                                   std::int64_t value);
  // For savepoints.
  [[nodiscard]] std::size_t get_private_counter_count() const {
    return execution_.private_counters.size();
  }
  void roll_back_to(std::size_t private_counter_count);
  // Call for both ends of each range that is reserved from another counter than the snapshot's.
  void record_new_value(ObjectId sequence_id, std::int64_t value);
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
  struct PrivateCounter {
    // SequenceSchema::counter_key, and the key that replaces it.
    std::string shared_key;
    std::string private_key;
    // That of the setval.
    std::shared_ptr<const Catalog> catalog;
    // Only another session moves the shared counter beyond furthest_value, in this direction.
    SequenceParameters shared_parameters;
    std::int64_t furthest_value = 0;
  };

  struct Execution {
    std::set<ObjectId> marked_sequence_ids;
    std::set<ObjectId> target_table_ids;
    std::set<std::string> altered_counter_keys;
    // Each has had a private counter, even if a rollback to a savepoint has discarded it.
    std::set<ObjectId> deferred_sequence_ids;
    // In the order of their creation. The last one of each sequence is in use.
    std::vector<PrivateCounter> private_counters;
    // The minimum and maximum of the arguments of record_new_value, by sequence.
    std::map<ObjectId, std::pair<std::int64_t, std::int64_t>> new_value_bounds;
    // By the key of a counter.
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

  [[nodiscard]] const PrivateCounter* find_private_counter(const std::string& shared_key) const;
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
  // The encoding of the last marker that this session has waited for, and the start of that wait.
  std::string awaited_marker_;
  MonotonicTime awaited_marker_time_;
};

}  // namespace quorate
