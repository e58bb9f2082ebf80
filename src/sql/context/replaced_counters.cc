#include "sql/context/replaced_counters.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>
#include <ranges>

#include "base/codec.h"
#include "runtime/fiber.h"
#include "sql/catalog/catalog_store.h"
#include "sql/catalog/system_trees.h"
#include "sql/context/auxiliary_commit.h"
#include "sql/context/session_context.h"
#include "sql/ddl/catalog_editor.h"
#include "sql/ddl/table_lock.h"
#include "sql/ddl/table_removals.h"
#include "txn/conflict_error.h"
#include "txn/waiting/row_waiter.h"

namespace quorate {
namespace {

using std::chrono_literals::operator""ms;

// A timeout is twice the duration of the last lost attempt, plus the slack.
constexpr Duration kTimeoutSlack = 500ms;
constexpr Duration kMaxTimeout = std::chrono::seconds(10);
constexpr Duration kMinPollInterval = 2ms;
constexpr Duration kMaxPollInterval = 50ms;
// Ends a body of run_counter_change that has to wait for a marker.
constexpr ErrorCode kMarkerPending = ErrorCode::kLockNotAvailable;

// A stored format. Release 0.4.0 stored only the bytes of owner_id.
struct Marker {
  // Unique to a transaction.
  std::string owner_id;
  WriterEpoch writer_epoch{};
  // How long a rival waits before it erases the marker.
  std::int64_t timeout_ms = 0;
  bool is_sealed = false;
  // The first value of the new counter, if the marker is sealed and the old one has not reached it.
  std::optional<std::int64_t> limit{};
};

Result<std::optional<Marker>> read_marker(Transaction& transaction,
                                          const std::string& counter_key) {
  const std::optional<std::string_view> encoding = TRY(
      transaction.get(kSequenceTree, get_sequence_marker_key(counter_key), ReadMode::kSnapshot));
  if (!encoding) return std::nullopt;
  if (encoding->size() == sizeof(UniqueId)) return Marker{.owner_id = std::string(*encoding)};
  return TRY(decode<Marker>(*encoding));
}

Result<void> write_marker(Transaction& transaction, const std::string& counter_key,
                          const Marker& marker) {
  // The counter can be on another leaf. A concurrent change of it has not seen the marker, and this
  // transaction has not seen that change, so at most one of the two may commit.
  TRY(transaction.get(kSequenceTree, counter_key, ReadMode::kExclusive));
  return transaction.put(kSequenceTree, get_sequence_marker_key(counter_key), encode(marker));
}

Result<void> lock_guard(Transaction& transaction) {
  TRY(transaction.contains(kDropGuardTree, "", ReadMode::kExclusive));
  return {};
}

// Returns the value beyond which counter has given out none.
std::int64_t get_used_bound(const SequenceParameters& parameters, const SequenceCounter& counter) {
  using Limits = std::numeric_limits<std::int64_t>;
  if (counter.is_called) return counter.last_value;
  return parameters.increment > 0 ? std::max(counter.last_value, Limits::min() + 1) - 1
                                  : std::min(counter.last_value, Limits::max() - 1) + 1;
}

Failure make_rival_error(const SequenceSchema& sequence) {
  return make_conflict_error(fmt::format(
      R"(values that another session has taken from sequence "{}" during its replacement)",
      sequence.name));
}

}  // namespace

Result<void> ReplacedCounters::mark_changed_sequences() {
  std::vector<const SequenceSchema*> sequences =
      context_.transaction_state.execution.snapshot_catalog->get_shared_part()
          .list_objects<SequenceSchema>();
  std::erase_if(sequences, [&](const SequenceSchema* sequence) {
    return context_.catalog->find_object<SequenceSchema>(sequence->id) == sequence ||
           execution_.marked_sequence_ids.contains(sequence->id);
  });
  return sequences.empty() ? Result<void>() : mark_sequences(sequences);
}

Result<void> ReplacedCounters::mark_read_sequence(const SequenceSchema& sequence) {
  const Catalog* old_catalog = context_.transaction_state.execution.snapshot_catalog.get();
  if (old_catalog == nullptr || old_catalog == context_.catalog) [[likely]] {
    return {};
  }
  const auto* old_sequence = old_catalog->find_object<SequenceSchema>(sequence.id);
  if (!context_.is_one_shot() || old_sequence == nullptr || old_sequence == &sequence ||
      old_sequence->counter_key != sequence.counter_key ||
      execution_.marked_sequence_ids.contains(sequence.id)) {
    return {};
  }
  return mark_sequences({&old_sequence, 1});
}

Result<void> ReplacedCounters::mark_sequences(
    std::span<const SequenceSchema* const> old_sequences) {
  const Catalog& old_catalog = *context_.transaction_state.execution.snapshot_catalog;
  TRY(convert_unknown_outcome(run_counter_change([&](Transaction& transaction) -> Result<void> {
    for (const SequenceSchema* sequence : old_sequences) {
      TRY(store_marker(transaction, get_sequence_parameters(old_catalog, *sequence)));
    }
    return {};
  })));
  for (const SequenceSchema* sequence : old_sequences) {
    execution_.marked_sequence_ids.insert(sequence->id);
  }
  return {};
}

Result<void> ReplacedCounters::store_marker(Transaction& transaction,
                                            const SequenceParameters& parameters) {
  TRY(erase_rival_marker(transaction, parameters, {}));
  Markers& markers = get_markers();
  Marker marker{.owner_id = markers.owner_id,
                .writer_epoch = context_.shared.transaction_manager.get_writer_epoch()};
  if (context_.is_one_shot() || markers.is_retry) {
    marker.timeout_ms = choose_timeout() / 1ms;
    markers.awaited_keys.insert(parameters.counter_key);
  }
  return write_marker(transaction, parameters.counter_key, marker);
}

ReplacedCounters::Markers& ReplacedCounters::get_markers() {
  if (markers_) return *markers_;
  const UniqueId id = context_.generate_unique_id();
  const MonotonicTime now = context_.shared.loop.get_time();
  const bool is_retry = now < retry_deadline_.value_or(now);
  if (!is_retry) lost_duration_ = {};
  return markers_.emplace(
      Markers{.owner_id = {id.begin(), id.end()}, .creation_time = now, .is_retry = is_retry});
}

Duration ReplacedCounters::choose_timeout() const {
  return std::min(2 * lost_duration_ + kTimeoutSlack, kMaxTimeout);
}

bool ReplacedCounters::needs_private_counter(const SequenceSchema& sequence) const {
  const ExecutionState& execution = context_.transaction_state.execution;
  const Catalog& old_catalog = *execution.snapshot_catalog;
  const auto is_old_table = [&](ObjectId id) { return old_catalog.find_any_object(id) != nullptr; };
  if (const PrivateCounter* counter = find_private_counter(sequence.counter_key))
    return counter->catalog->find_object<SequenceSchema>(sequence.id) != &sequence;
  // A client or a routine can store the values of sequence in a table whose defaults omit it.
  return old_catalog.find_object<SequenceSchema>(sequence.id) != &sequence ||
         !execution.is_shared_by_locked_table.empty() ||
         std::ranges::any_of(execution_.target_table_ids, is_old_table) ||
         std::ranges::any_of(context_.used_trees.get_altered_table_ids(), is_old_table);
}

void ReplacedCounters::add_private_counter(const SequenceSchema& sequence, std::string private_key,
                                           const SequenceParameters& parameters,
                                           const SequenceCounter& counter) {
  const PrivateCounter* earlier = find_private_counter(sequence.counter_key);
  execution_.marked_sequence_ids.insert(sequence.id);
  execution_.deferred_sequence_ids.insert(sequence.id);
  execution_.private_counters.push_back(
      {.shared_key = sequence.counter_key,
       .private_key = std::move(private_key),
       .catalog = context_.get_catalog(),
       .shared_parameters = earlier == nullptr ? parameters : earlier->shared_parameters,
       .furthest_value =
           earlier == nullptr ? get_used_bound(parameters, counter) : earlier->furthest_value});
}

void ReplacedCounters::record_private_value(const SequenceSchema& sequence,
                                            const SequenceCounter& counter) {
  for (PrivateCounter& entry : execution_.private_counters) {
    if (entry.shared_key != sequence.counter_key) continue;
    const std::int64_t value = get_used_bound(entry.shared_parameters, counter);
    if (entry.shared_parameters.is_before(entry.furthest_value, value))
      entry.furthest_value = value;
  }
}

Result<std::optional<std::int64_t>> ReplacedCounters::find_rival_value(
    Transaction& transaction, const SequenceSchema& sequence, std::int64_t first_value,
    std::int64_t last_value) const {
  const PrivateCounter* counter = find_private_counter(sequence.counter_key);
  if (counter == nullptr) [[likely]] {
    return std::nullopt;
  }
  const SequenceParameters& parameters = counter->shared_parameters;
  // A reversed sequence cannot skip beyond the values of others.
  if ((parameters.increment > 0) !=
      (get_sequence_parameters(*context_.catalog, sequence).increment > 0)) {
    return std::nullopt;
  }
  const std::int64_t shared_value =
      get_used_bound(parameters, TRY(read_counter(transaction, parameters)));
  const bool overlaps = parameters.is_before(counter->furthest_value, shared_value) &&
                        parameters.is_before(counter->furthest_value, last_value) &&
                        !parameters.is_before(shared_value, first_value);
  return overlaps ? std::optional(shared_value) : std::nullopt;
}

const ReplacedCounters::PrivateCounter* ReplacedCounters::find_private_counter(
    const std::string& shared_key) const {
  for (const PrivateCounter& counter : std::views::reverse(execution_.private_counters)) {
    if (counter.shared_key == shared_key) return &counter;
  }
  return nullptr;
}

bool ReplacedCounters::has_private_counter(const SequenceSchema& sequence) const {
  return find_private_counter(sequence.counter_key) != nullptr;
}

void ReplacedCounters::apply_private_counter(SequenceParameters& parameters) const {
  if (const PrivateCounter* counter = find_private_counter(parameters.counter_key))
    parameters.counter_key = counter->private_key;
}

Result<void> ReplacedCounters::advance_replaced_counters(Transaction& transaction,
                                                         const Catalog& newest_catalog,
                                                         const SequenceSchema& sequence,
                                                         const SequenceCounter& counter,
                                                         bool is_assignment) {
  const PrivateCounter* const current = find_private_counter(sequence.counter_key);
  if (current == nullptr) [[likely]] {
    return {};
  }
  const auto advance_to_counter = [&](const SequenceParameters& parameters) -> Result<void> {
    const SequenceCounter old_counter = TRY(read_counter(transaction, parameters));
    const bool is_behind = old_counter.last_value == counter.last_value
                               ? counter.is_called && !old_counter.is_called
                               : parameters.is_before(old_counter.last_value, counter.last_value);
    // A value out of bounds follows an ALTER SEQUENCE, with which PostgreSQL rolls it back.
    const bool advances = is_behind && parameters.minimum <= counter.last_value &&
                          counter.last_value <= parameters.maximum;
    if (!advances && !is_assignment) return {};
    SequenceCounter new_counter = advances ? counter : old_counter;
    // The new generation discards the ranges that precede the position of a setval.
    new_counter.generation = old_counter.generation;
    if (is_assignment) new_counter.increment_generation();
    if (advances) TRY(erase_rival_marker(transaction, parameters, {}));
    return write_counter(transaction, parameters, new_counter);
  };
  // A committed RESTART or DROP has erased the shared counter.
  const auto committed = find_sequence_parameters(newest_catalog, sequence.id);
  if (committed && committed->counter_key == sequence.counter_key)
    TRY(advance_to_counter(*committed));
  for (const PrivateCounter& earlier : execution_.private_counters) {
    if (&earlier == current || earlier.shared_key != sequence.counter_key) continue;
    SequenceParameters parameters = get_sequence_parameters(
        *earlier.catalog, *earlier.catalog->find_object<SequenceSchema>(sequence.id));
    parameters.counter_key = earlier.private_key;
    TRY(advance_to_counter(parameters));
  }
  return {};
}

Result<void> ReplacedCounters::check_private_value(Transaction& transaction,
                                                   const SequenceSchema& sequence,
                                                   std::int64_t value) {
  if (!has_private_counter(sequence) || TRY(has_own_marker(transaction, sequence.counter_key)))
    return {};
  const SequenceParameters parameters = get_sequence_parameters(*context_.catalog, sequence);
  if (parameters.is_before(TRY(read_counter(transaction, parameters)).last_value, value)) return {};
  context_.transaction_state.execution.has_outdated_sequence = true;
  return make_rival_error(sequence);
}

void ReplacedCounters::roll_back_to(std::size_t private_counter_count) {
  if (private_counter_count < execution_.private_counters.size())
    execution_.private_counters.resize(private_counter_count);
}

void ReplacedCounters::record_new_value(ObjectId sequence_id, std::int64_t value) {
  auto& [minimum, maximum] =
      execution_.new_value_bounds.try_emplace(sequence_id, value, value).first->second;
  minimum = std::min(minimum, value);
  maximum = std::max(maximum, value);
}

void ReplacedCounters::record_assignment(const std::string& counter_key,
                                         const SequenceCounter& counter) {
  execution_.assigned_counters.insert_or_assign(counter_key, counter);
}

Result<bool> ReplacedCounters::has_unblocked_rival(Transaction& newest,
                                                   const SequenceSchema& sequence,
                                                   const SequenceParameters& parameters,
                                                   bool is_own_counter) {
  const Catalog& old_catalog = *context_.transaction_state.execution.snapshot_catalog;
  bool blocks_rivals = old_catalog.find_object<SequenceSchema>(sequence.id) != &sequence;
  std::vector<TreeId> read_trees;
  for (const TableSchema* table : old_catalog.list_objects<TableSchema>()) {
    const bool is_changed = context_.catalog->find_object<TableSchema>(table->id) != table;
    const bool is_read = has_read_overlapping_table(context_.used_trees, old_catalog, *table);
    if (!is_changed && !is_read) continue;
    const std::vector<const SequenceSchema*> sequences =
        TRY(list_default_sequences(old_catalog, *table));
    if (std::ranges::count(sequences, sequence.id, &SequenceSchema::id) == 0) continue;
    blocks_rivals = blocks_rivals || is_changed;
    if (is_read) read_trees.push_back(table->get_clustered_index().tree);
  }
  if (!blocks_rivals) return false;
  if (execution_.marked_sequence_ids.contains(sequence.id) &&
      !TRY(has_own_marker(newest, parameters.counter_key))) {
    return true;
  }
  // After a deferred setval, this transaction has changed the shared counter itself.
  if (get_markers().is_retry || execution_.deferred_sequence_ids.contains(sequence.id))
    return false;
  // is_own_counter then refers to a counter that a rollback has discarded.
  if (execution_.new_value_bounds.contains(sequence.id)) return false;
  const SequenceCounter old_counter =
      TRY(read_counter(*context_.transaction, parameters, ReadMode::kUntracked));
  if (!is_own_counter && TRY(read_counter(newest, parameters)) != old_counter) return true;
  // A value from a cached range shows only in its row.
  if (const std::unique_ptr<Transaction> snapshot = context_.transaction->copy_snapshot()) {
    for (const TreeId tree : read_trees) {
      if (TRY(has_changed_rows(*snapshot, newest, tree))) return true;
    }
  }
  return false;
}

Result<void> ReplacedCounters::prepare_commit() {
  if (execution_.marked_sequence_ids.empty()) [[likely]] {
    return {};
  }
  TRY(adopt_private_counters());
  return seal_markers();
}

Result<void> ReplacedCounters::adopt_private_counters() {
  std::vector<SequenceSchema> sequences;
  for (const ObjectId id : execution_.marked_sequence_ids) {
    const auto* sequence = context_.catalog->find_object<SequenceSchema>(id);
    // A later RESTART or DROP has made the private counter obsolete.
    if (sequence != nullptr && has_private_counter(*sequence)) sequences.push_back(*sequence);
  }
  if (sequences.empty()) return {};
  std::unique_ptr<CatalogEditor> editor =
      TRY(CatalogEditor::create(context_, context_.get_catalog()));
  for (SequenceSchema& sequence : sequences) {
    context_.transaction_state.execution.post_commit_tasks.push_back(
        {.kind = PostCommitTask::Kind::kEraseSequenceCounter, .counter_key = sequence.counter_key});
    sequence.counter_key = find_private_counter(sequence.counter_key)->private_key;
    TRY(editor->put_object(std::move(sequence)));
  }
  // The commit conflicts with the inserts into a changed table, whatever the source of their ids.
  const Catalog& old_catalog = *context_.transaction_state.execution.snapshot_catalog;
  for (const ObjectId id : execution_.target_table_ids) {
    const auto* table = context_.catalog->find_object<TableSchema>(id);
    if (table != nullptr && table == old_catalog.find_object<TableSchema>(id))
      TRY(editor->put_object(*table));
  }
  std::shared_ptr<const Catalog> catalog = editor->take_result().catalog;
  editor.reset();
  context_.set_catalog(std::move(catalog));
  if (context_.row_waiter != nullptr) context_.row_waiter->stop_requests();
  return {};
}

Result<void> ReplacedCounters::seal_markers() {
  TransactionState& state = context_.transaction_state;
  const Catalog& old_catalog = *state.execution.snapshot_catalog;
  std::vector<std::pair<const SequenceSchema*, const SequenceSchema*>> replacements;
  for (const ObjectId id : execution_.marked_sequence_ids) {
    const SequenceSchema* sequence = old_catalog.find_object<SequenceSchema>(id);
    // No other session can use a sequence that this transaction has created.
    if (sequence == nullptr) continue;
    const SequenceSchema* successor =
        find_successor_sequence(old_catalog, *sequence, *context_.catalog);
    if (successor == nullptr || successor->counter_key == sequence->counter_key) continue;
    replacements.emplace_back(sequence, successor);
    // If this execution loses, its values are behind those of the winner.
    state.sequence_log.get_counter_log(id, sequence->counter_key).discard_values_after_assignment();
    get_markers().awaited_keys.insert(sequence->counter_key);
  }
  if (replacements.empty()) return {};
  get_markers().sealed_change_count = old_catalog.get_change_count();
  TRY(lock_guard(*context_.transaction));
  return convert_unknown_outcome(run_counter_change([&](Transaction& transaction) -> Result<void> {
    for (const auto& [sequence, successor] : replacements) {
      // A column default erases no such marker, so the commit conflicts with the inserts instead.
      if (TRY(seal_marker(transaction, *sequence, *successor)))
        context_.used_trees.record_counter_read(sequence->counter_key);
    }
    return {};
  }));
}

Result<bool> ReplacedCounters::seal_marker(Transaction& transaction,
                                           const SequenceSchema& old_sequence,
                                           const SequenceSchema& successor) {
  ExecutionState& execution = context_.transaction_state.execution;
  const Catalog& old_catalog = *execution.snapshot_catalog;
  const SequenceParameters old_parameters = get_sequence_parameters(old_catalog, old_sequence);
  const SequenceParameters parameters = get_sequence_parameters(*context_.catalog, successor);
  SequenceCounter start{.last_value = parameters.initial_value};
  const auto* shared_successor = old_catalog.find_object<SequenceSchema>(successor.id);
  if (shared_successor != nullptr && shared_successor->counter_key == successor.counter_key) {
    start = TRY(read_counter(transaction, parameters));
  } else if (const auto entry = execution_.assigned_counters.find(successor.counter_key);
             entry != execution_.assigned_counters.end()) {
    start = entry->second;
  }
  std::optional<std::int64_t> first_value;
  if (const Result<std::int64_t> value = get_next_value(parameters, start, successor.name))
    first_value = *value;
  // The transaction's own values can repeat old ones too, even if it has since moved the counter.
  for (const ObjectId id : {old_sequence.id, successor.id}) {
    const auto entry = execution_.new_value_bounds.find(id);
    if (entry == execution_.new_value_bounds.end()) continue;
    const std::int64_t value =
        parameters.increment > 0 ? entry->second.first : entry->second.second;
    if (!first_value || parameters.is_before(value, *first_value)) first_value = value;
  }
  // An exhausted sequence repeats no value.
  if (!first_value) return false;
  const bool is_rewound = !parameters.is_before(
      TRY(read_counter(transaction, old_parameters)).last_value, *first_value);
  if (is_rewound && !TRY(has_own_marker(transaction, old_sequence.counter_key))) {
    execution.has_outdated_sequence = true;
    return make_rival_error(old_sequence);
  }
  TRY(erase_rival_marker(transaction, old_parameters, {}));
  TRY(write_marker(transaction, old_sequence.counter_key,
                   {.owner_id = get_markers().owner_id,
                    .writer_epoch = context_.shared.transaction_manager.get_writer_epoch(),
                    .timeout_ms = choose_timeout() / 1ms,
                    .is_sealed = true,
                    .limit = is_rewound ? std::nullopt : first_value}));
  return is_rewound;
}

Result<bool> ReplacedCounters::has_own_marker(Transaction& transaction,
                                              const std::string& counter_key) const {
  const std::optional<Marker> marker = TRY(read_marker(transaction, counter_key));
  return marker && markers_ && marker->owner_id == markers_->owner_id;
}

Result<bool> ReplacedCounters::has_rival_marker(Transaction& transaction,
                                                const SequenceParameters& parameters,
                                                const CounterUse& use) const {
  const std::optional<Marker> marker = TRY(read_marker(transaction, parameters.counter_key));
  if (!marker || (markers_ && marker->owner_id == markers_->owner_id)) return false;
  if (!marker->limit || !use.last_value) return use.is_explicit;
  return !parameters.is_before(*use.last_value, *marker->limit);
}

Result<void> ReplacedCounters::erase_rival_marker(Transaction& transaction,
                                                  const SequenceParameters& parameters,
                                                  const CounterUse& use) {
  if (!TRY(has_rival_marker(transaction, parameters, use))) return {};
  const Marker marker = TRY(read_marker(transaction, parameters.counter_key)).value_or(Marker());
  if (marker.timeout_ms > 0 &&
      !context_.shared.transaction_manager.has_ended(marker.writer_epoch)) {
    // The time for which a canceled statement has waited counts too.
    if (std::string encoding = encode(marker); encoding != awaited_marker_) {
      awaited_marker_ = std::move(encoding);
      awaited_marker_time_ = wait_start_time_;
    }
    if (context_.shared.loop.get_time() - awaited_marker_time_ < marker.timeout_ms * 1ms)
      return make_error(kMarkerPending, "another transaction is replacing the sequence");
  }
  if (marker.is_sealed) TRY(lock_guard(transaction));
  TRY(transaction.erase(kSequenceTree, get_sequence_marker_key(parameters.counter_key)));
  return {};
}

Result<void> ReplacedCounters::run_counter_change(
    absl::FunctionRef<Result<void>(Transaction&)> body) {
  wait_start_time_ = context_.shared.loop.get_time();
  // Each execution can be in a later epoch, in which another session holds this one's locks (N2).
  const auto change_counter = [&](Transaction& transaction) -> Result<void> {
    if (SessionLocks* const locks = context_.find_locks()) TRY(locks->validate_locks());
    return body(transaction);
  };
  for (Duration interval = kMinPollInterval;; interval = std::min(2 * interval, kMaxPollInterval)) {
    Result<void> result = context_.independent_runner->run_one_shot({}, change_counter);
    if (result || result.error()->code != kMarkerPending) return result;
    sleep_fiber(interval);
    TRY(context_.check_session_interrupt());
  }
}

void ReplacedCounters::rewind_transaction() {
  execution_ = {};
  if (!markers_) return;
  markers_->is_retry = true;
  lost_duration_ = context_.shared.loop.get_time() - markers_->creation_time;
}

void ReplacedCounters::end_transaction() {
  execution_ = {};
  if (!markers_) [[likely]] {
    return;
  }
  const bool has_lost = context_.transaction_state.has_lost;
  const MonotonicTime now = context_.shared.loop.get_time();
  lost_duration_ = has_lost ? now - markers_->creation_time : Duration();
  retry_deadline_ = has_lost ? std::optional(now + kRetryWindow + choose_timeout()) : std::nullopt;
  const auto erase_markers = [&](Transaction& transaction) -> Result<void> {
    // The outcome of the commit may be unknown.
    if (!has_lost &&
        markers_->sealed_change_count == TRY(read_catalog_header(transaction)).change_count)
      TRY(lock_guard(transaction));
    for (const std::string& key : markers_->awaited_keys) {
      if (TRY(has_own_marker(transaction, key)))
        TRY(transaction.erase(kSequenceTree, get_sequence_marker_key(key)));
    }
    return {};
  };
  TransactionManager& manager = context_.shared.transaction_manager;
  if (!markers_->awaited_keys.empty() && manager.is_available()) {
    // Neither a cancellation nor a timeout of the statement reaches a new runner. A marker that
    // remains delays its first rival.
    const Result<void> result = manager.create_runner()->run_one_shot({}, erase_markers);
    if (!result) spdlog::info("could not erase a sequence marker: {}", result.error()->message);
  }
  markers_.reset();
}

}  // namespace quorate
