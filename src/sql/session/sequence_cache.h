#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "runtime/event_loop.h"
#include "sql/catalog/schema.h"
#include "txn/transaction_manager.h"

namespace quorate {

// The arguments of the setval call that reproduces the state of a sequence.
struct SequencePosition {
  std::int64_t last_value = 0;
  bool is_called = false;
};

// One session's view of the sequences. The session reserves ranges of values in independent
// transactions. A range starts as one value and doubles while ranges are used up quickly, so a
// rarely used sequence has no gaps, and busy sessions insert into different leaves.
class SequenceCache {
 public:
  // runner must be distinct from the one that runs the session's statements.
  SequenceCache(EventLoop& loop, TransactionRunner& runner) : loop_(loop), runner_(runner) {}

  // schema_version is that of the calling transaction.
  Result<std::int64_t> generate_value(const SequenceSchema& sequence, std::uint64_t schema_version);

  // Also discards the cached ranges of all sessions, from their next transactions on.
  Result<void> set_value(const SequenceSchema& sequence, std::int64_t value, bool is_called);

  // Returns a position beyond every value that a row in the snapshot of transaction can hold.
  Result<SequencePosition> read_position(Transaction& transaction, const SequenceSchema& sequence);

  // currval and lastval.
  [[nodiscard]] Result<std::int64_t> get_current_value(const SequenceSchema& sequence) const;
  [[nodiscard]] Result<std::int64_t> get_last_value() const;

  // Makes generate_value repeat the values of the current transaction, for its re-execution.
  void rewind_transaction();
  void end_transaction();

  // Forgets currval and lastval.
  void discard_values();

 private:
  struct Range {
    std::int64_t next_value = 0;
    std::int64_t remaining_count = 0;
    std::int64_t size = 0;
    MonotonicTime reservation_time;
    // Of the counter, at the reservation.
    std::uint64_t generation = 0;
    // The schema version at which the generation was last confirmed.
    std::uint64_t schema_version = 0;
  };

  struct State {
    // The definition that range and generated_values follow.
    SequenceSchema sequence;
    Range range;
    std::optional<std::int64_t> current_value;

    // The rest concerns the current transaction.
    bool is_used = false;
    std::optional<std::int64_t> initial_value;
    std::vector<std::int64_t> generated_values;
    // How many of generated_values the current execution has returned.
    std::size_t returned_count = 0;

    void forget_generated_values() {
      generated_values = std::vector<std::int64_t>();
      returned_count = 0;
    }
  };

  State& use_state(const SequenceSchema& sequence);
  Result<void> confirm_range(State& state);
  Result<void> reserve_range(State& state);

  EventLoop& loop_;
  TransactionRunner& runner_;
  std::map<ObjectId, State> states_;
  std::vector<State*> used_states_;
  const State* last_state_ = nullptr;
  const State* initial_last_state_ = nullptr;
};

}  // namespace quorate
