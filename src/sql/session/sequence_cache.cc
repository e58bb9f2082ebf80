#include "sql/session/sequence_cache.h"

#include <absl/numeric/int128.h>

#include <algorithm>
#include <tuple>

#include "base/codec.h"
#include "sql/catalog/system_trees.h"

namespace quorate {
namespace {

constexpr std::int64_t kMaxRangeSize = 8192;
// A closed connection wastes its range, so a sequence must have room for this many ranges of the
// size that get_shared_range_size returns.
constexpr std::int64_t kMinSharedRangeCount = std::int64_t{1} << 23U;
// Bounds the memory that lets a re-execution repeat values. New values would be as unique.
constexpr std::size_t kMaxRepeatedValues = std::size_t{1} << 20U;
// A range that is used up within this time is followed by one of twice the size.
constexpr Duration kRangeLifetime = std::chrono::seconds(5);

// The value of an entry of kSequenceTree.
struct Counter {
  std::int64_t last_value = 0;
  // False if last_value has not been given out.
  bool is_called = false;
  // Counts the calls of setval.
  std::uint64_t generation = 0;
};

Result<Counter> read_counter(Transaction& transaction, const SequenceSchema& sequence) {
  const std::optional<std::string_view> encoding =
      TRY(transaction.get(kSequenceTree, sequence.counter_key, ReadMode::kSnapshot));
  if (!encoding) return Counter{.last_value = sequence.initial_value};
  return decode<Counter>(*encoding);
}

Result<std::int64_t> get_next_value(const SequenceSchema& sequence, const Counter& counter) {
  const absl::int128 value =
      absl::int128(counter.last_value) + (counter.is_called ? sequence.increment : 0);
  const bool is_ascending = sequence.increment > 0;
  if (is_ascending ? value <= sequence.maximum : value >= sequence.minimum) {
    return std::clamp(static_cast<std::int64_t>(value), sequence.minimum, sequence.maximum);
  }
  if (sequence.is_cyclic) return is_ascending ? sequence.minimum : sequence.maximum;
  return make_error(ErrorCode::kSequenceLimitExceeded,
                    R"(nextval: reached {} value of sequence "{}" ({}))",
                    is_ascending ? "maximum" : "minimum", sequence.name,
                    is_ascending ? sequence.maximum : sequence.minimum);
}

// Each new range starts on the last leaf of an index on the values, which all connections share.
// So a connection takes as many values as the others reserved since previous_value, its last one.
std::int64_t get_shared_range_size(const SequenceSchema& sequence, std::int64_t previous_value,
                                   std::int64_t next_value) {
  const absl::int128 foreign_count =
      (absl::int128(next_value) - previous_value) / sequence.increment - 1;
  const absl::int128 value_count = (absl::int128(sequence.maximum) - sequence.minimum) /
                                   (sequence.increment > 0 ? absl::int128(sequence.increment)
                                                           : -absl::int128(sequence.increment));
  return static_cast<std::int64_t>(std::clamp<absl::int128>(
      std::min(foreign_count, value_count / kMinSharedRangeCount), 1, kMaxRangeSize));
}

auto get_range_parameters(const SequenceSchema& sequence) {
  return std::tie(sequence.counter_key, sequence.increment, sequence.minimum, sequence.maximum,
                  sequence.is_cyclic);
}

}  // namespace

Result<std::int64_t> SequenceCache::generate_value(const SequenceSchema& sequence,
                                                   std::uint64_t schema_version) {
  State& state = use_state(sequence);
  if (state.returned_count == state.generated_values.size()) {
    Range& range = state.range;
    if (range.remaining_count > 0 && range.schema_version != schema_version) {
      TRY(confirm_range(state));
    }
    if (range.remaining_count == 0) TRY(reserve_range(state));
    range.schema_version = schema_version;
    if (state.returned_count == kMaxRepeatedValues) state.forget_generated_values();
    state.generated_values.push_back(range.next_value);
    if (--range.remaining_count > 0) range.next_value += sequence.increment;
  }
  last_state_ = &state;
  return state.current_value.emplace(state.generated_values[state.returned_count++]);
}

Result<void> SequenceCache::set_value(const SequenceSchema& sequence, std::int64_t value,
                                      bool is_called) {
  if (value < sequence.minimum || value > sequence.maximum) {
    return make_error(ErrorCode::kNumericValueOutOfRange,
                      R"(setval: value {} is out of bounds for sequence "{}" ({}..{}))", value,
                      sequence.name, sequence.minimum, sequence.maximum);
  }
  State& state = use_state(sequence);
  state.range = {};
  state.forget_generated_values();
  TRY(runner_.run_one_shot({}, [&](Transaction& transaction) {
    // The new schema version makes every session confirm its ranges.
    transaction.mark_schema_change(kSequenceTree);
    return read_counter(transaction, sequence).and_then([&](const Counter& counter) {
      return transaction.put(kSequenceTree, sequence.counter_key,
                             encode(Counter{value, is_called, counter.generation + 1}));
    });
  }));
  if (is_called) state.current_value = value;
  return {};
}

Result<SequencePosition> SequenceCache::read_position(Transaction& transaction,
                                                      const SequenceSchema& sequence) {
  Counter counter = TRY(read_counter(transaction, sequence));
  // A value can be reserved on one writer and stored through another, and a snapshot can include
  // only the second commit. The newer counter is unrelated after a setval or a RESTART.
  const std::unique_ptr<Transaction> newer = TRY(runner_.begin({.is_strong = true}));
  const Counter newer_counter = TRY(read_counter(*newer, sequence));
  if (newer_counter.is_called && newer_counter.generation == counter.generation) {
    counter = newer_counter;
  }
  return SequencePosition{std::clamp(counter.last_value, sequence.minimum, sequence.maximum),
                          counter.is_called};
}

Result<std::int64_t> SequenceCache::get_current_value(const SequenceSchema& sequence) const {
  const auto entry = states_.find(sequence.id);
  if (entry != states_.end() && entry->second.current_value) return *entry->second.current_value;
  return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                    R"(currval of sequence "{}" is not yet defined in this session)",
                    sequence.name);
}

Result<std::int64_t> SequenceCache::get_last_value() const {
  if (last_state_ != nullptr && last_state_->current_value) return *last_state_->current_value;
  return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                    "lastval is not yet defined in this session");
}

void SequenceCache::rewind_transaction() {
  for (State* state : used_states_) {
    state->current_value = state->initial_value;
    state->returned_count = 0;
  }
  last_state_ = initial_last_state_;
}

void SequenceCache::end_transaction() {
  for (State* state : used_states_) {
    state->is_used = false;
    state->forget_generated_values();
  }
  used_states_.clear();
  initial_last_state_ = last_state_;
}

void SequenceCache::discard_values() {
  for (auto& [id, state] : states_) {
    state.current_value.reset();
  }
}

SequenceCache::State& SequenceCache::use_state(const SequenceSchema& sequence) {
  State& state = states_[sequence.id];
  if (!state.is_used) {
    state.is_used = true;
    state.initial_value = state.current_value;
    used_states_.push_back(&state);
  }
  if (get_range_parameters(state.sequence) != get_range_parameters(sequence)) {
    state = {.sequence = sequence,
             .current_value = state.current_value,
             .is_used = true,
             .initial_value = state.initial_value};
  }
  return state;
}

Result<void> SequenceCache::confirm_range(State& state) {
  const std::unique_ptr<Transaction> transaction = TRY(runner_.begin({}));
  const Counter counter = TRY(read_counter(*transaction, state.sequence));
  if (counter.generation != state.range.generation) state.range = {};
  return {};
}

Result<void> SequenceCache::reserve_range(State& state) {
  const SequenceSchema& sequence = state.sequence;
  const MonotonicTime now = loop_.get_time();
  const bool is_busy = now - state.range.reservation_time < kRangeLifetime;
  Range range{.size = std::clamp<std::int64_t>(
                  is_busy ? 2 * state.range.size : state.range.size / 2, 1, kMaxRangeSize),
              .reservation_time = now};
  TRY(runner_.run_one_shot({}, [&](Transaction& transaction) -> Result<void> {
    Counter counter = TRY(read_counter(transaction, sequence));
    range.generation = counter.generation;
    range.next_value = TRY(get_next_value(sequence, counter));
    if (is_busy && state.range.size > 0 && range.generation == state.range.generation) {
      range.size = std::max(
          range.size, get_shared_range_size(sequence, state.range.next_value, range.next_value));
    }
    const absl::int128 limit = sequence.increment > 0 ? sequence.maximum : sequence.minimum;
    const absl::int128 step_count =
        std::min<absl::int128>(range.size - 1, (limit - range.next_value) / sequence.increment);
    range.remaining_count = static_cast<std::int64_t>(step_count) + 1;
    counter.last_value =
        static_cast<std::int64_t>(range.next_value + step_count * sequence.increment);
    counter.is_called = true;
    return transaction.put(kSequenceTree, sequence.counter_key, encode(counter));
  }));
  state.range = range;
  return {};
}

}  // namespace quorate
