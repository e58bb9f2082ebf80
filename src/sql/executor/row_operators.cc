// The operators that handle one row at a time and keep none.

#include <limits>

#include "sql/evaluator/evaluator.h"
#include "sql/executor/operator.h"
#include "sql/executor/write_queue.h"
#include "sql/plan/partition_tree.h"
#include "sql/table/referenced_keys.h"
#include "sql/table/row_turn_requests.h"
#include "txn/conflict_error.h"

namespace quorate::executor {
namespace {

class FilterOperator final : public Operator {
 public:
  FilterOperator(OperatorParts parts, const plan::Filter& filter)
      : Operator(std::move(parts)), filter_(filter) {}

  Result<void> open() override {
    can_have_rows_ = TRY(evaluate_conjuncts(get_frame(), filter_.preconditions));
    return can_have_rows_ ? get_input().open() : Result<void>();
  }

  Result<bool> advance() override {
    while (can_have_rows_ && TRY(get_input().advance())) {
      if (TRY(evaluate_conjuncts(get_frame(), filter_.conjuncts))) return true;
    }
    return false;
  }

  void limit_rows(std::size_t row_count) override {
    if (can_have_rows_ && filter_.conjuncts.empty()) get_input().limit_rows(row_count);
  }

 private:
  const plan::Filter& filter_;
  bool can_have_rows_ = false;
};

class ProjectOperator final : public Operator {
 public:
  ProjectOperator(OperatorParts parts, const plan::Project& project)
      : Operator(std::move(parts)), project_(project) {}

  Result<bool> advance() override {
    if (!TRY(get_input().advance())) return false;
    TRY(evaluate_assignments(get_frame(), project_.assignments));
    return true;
  }

  void limit_rows(std::size_t row_count) override { get_input().limit_rows(row_count); }

 private:
  const plan::Project& project_;
};

class LimitOperator final : public Operator {
 public:
  LimitOperator(OperatorParts parts, const plan::Limit& limit)
      : Operator(std::move(parts)), limit_(limit) {}

  Result<void> open() override {
    constexpr std::int64_t kUnlimited = std::numeric_limits<std::int64_t>::max();
    skip_count_ =
        TRY(evaluate_count(limit_.offset, 0, ErrorCode::kInvalidRowCountInOffset, "OFFSET"));
    remaining_count_ =
        TRY(evaluate_count(limit_.count, kUnlimited, ErrorCode::kInvalidRowCountInLimit, "LIMIT"));
    if (remaining_count_ == 0) return {};
    TRY(get_input().open());
    get_input().limit_rows(skip_count_ + remaining_count_);
    if (limit_.keeps_offset_rows) remaining_count_ += std::exchange(skip_count_, 0);
    if (skip_count_ > 0) skip_count_ -= TRY(get_input().skip_rows(skip_count_));
    return {};
  }

  Result<bool> advance() override {
    if (remaining_count_ == 0) return false;
    for (; skip_count_ > 0; --skip_count_) {
      if (!TRY(get_input().advance())) return false;
    }
    --remaining_count_;
    return get_input().advance();
  }

 private:
  // NULL is the same as no clause.
  Result<std::size_t> evaluate_count(const std::optional<Expression>& expression,
                                     std::int64_t default_count, ErrorCode error_code,
                                     std::string_view clause_name) const {
    const Value value = expression ? TRY(evaluate_expression(get_frame(), *expression)) : Value();
    const std::int64_t count = value.is_null() ? default_count : value.get_integer();
    if (count < 0) return make_error(error_code, "{} must not be negative", clause_name);
    return count;
  }

  const plan::Limit& limit_;
  std::size_t skip_count_ = 0;
  std::size_t remaining_count_ = 0;
};

class AppendOperator final : public Operator {
 public:
  using Operator::Operator;

  Result<void> open() override {
    input_index_ = 0;
    row_limit_.reset();
    return get_input().open();
  }

  Result<bool> advance() override {
    while (!TRY(get_input(input_index_).advance())) {
      // Otherwise a finished input keeps its hash tables for a restart.
      if (const MemoryAccount& memory = get_frame().memory;
          memory.get_used_bytes() > memory.get_spill_threshold()) {
        get_input(input_index_).close();
      }
      if (++input_index_ == get_input_count()) return false;
      TRY(get_input(input_index_).open());
      if (row_limit_) get_input(input_index_).limit_rows(*row_limit_);
    }
    return true;
  }

  void limit_rows(std::size_t row_count) override {
    row_limit_ = row_count;
    get_input().limit_rows(row_count);
  }

 private:
  std::size_t input_index_ = 0;
  std::optional<std::size_t> row_limit_;
};

// Reads each row's leaf again in the locking mode. Locking in the scan would also lock the leaves
// of rows that a filter, join or LIMIT then discards.
class LockOperator final : public Operator {
 public:
  LockOperator(OperatorParts parts, const plan::Lock& lock)
      : Operator(std::move(parts)), lock_(lock) {}

  Result<bool> advance() override {
    do {
      if (!TRY(advance_input())) return false;
    } while (!TRY(check_own_changes()) || !TRY(try_lock_rows()));
    for (const plan::LockedTable& locked : lock_.tables) {
      const auto [table, key] = locate_row(locked);
      TRY(get_frame().context->transaction->get(table->get_clustered_index().tree, key,
                                                locked.lock.mode));
      get_frame().context->transaction->record_row_lock(
          table->get_clustered_index().tree, key,
          locked.lock.mode == ReadMode::kExclusive ? RowLockKind::kUpdate : RowLockKind::kShare);
      if (locked.lock.mode == ReadMode::kValidated) {
        TRY(get_frame().context->transaction->record_shared_lock(
            table->get_clustered_index().tree, table->id,
            locked.lock.is_key_share ? std::nullopt : std::optional(key)));
      }
      if (get_frame().context->row_waiter != nullptr) TRY(request_turn(*table, locked.lock, key));
      if (locked.lock.locks_keys) TRY(lock_referenced_keys(*get_frame().context, *table, key));
      if (std::vector<LockedRow>* rows = get_frame().context->statement->locked_rows) {
        rows->push_back({table->get_clustered_index().tree, std::string(key)});
      }
    }
    return true;
  }

  void limit_rows(std::size_t row_count) override {
    row_limit_ = row_count;
    const auto skips_rows = [](const plan::LockedTable& locked) {
      return locked.lock.policy == RowLockPolicy::kSkipLocked;
    };
    const Plan& plan = get_frame().plan;
    if (!plan.is_modifying && !plan.has_nested_writes() &&
        std::ranges::none_of(lock_.tables, skips_rows)) {
      get_input().limit_rows(row_count);
    }
  }

 private:
  void release_resources() override { first_later_change_.reset(); }

  [[nodiscard]] plan::LocatedRow locate_row(const plan::LockedTable& locked) const {
    return plan::locate_row(*locked.table, locked.partitions.get(),
                            get_frame().slots[locked.key_slot].get_string());
  }

  static RowMode get_row_mode(const RowLock& lock) {
    if (lock.mode == ReadMode::kExclusive)
      return lock.locks_keys ? RowMode::kUpdate : RowMode::kNoKeyUpdate;
    return lock.is_key_share ? RowMode::kKeyShare : RowMode::kShare;
  }

  Result<void> request_turn(const TableSchema& table, const RowLock& lock, std::string_view key) {
    StatementContext& context = *get_frame().context;
    const IndexSchema& index = table.get_clustered_index();
    const RowMode mode = get_row_mode(lock);
    request_row_turn(context, table, index, key, mode);
    // Only this read is validated as if there were no turn, because the row's value may change.
    if (mode == RowMode::kKeyShare)
      TRY(context.transaction->contains(index.tree, key, ReadMode::kValidated));
    return {};
  }

  [[nodiscard]] std::size_t get_change_count() const {
    const std::optional<KeyTable>& keys = get_frame().written_keys;
    return keys ? keys->get_key_count() : 0;
  }

  Result<bool> advance_input() {
    if (!lock_.ignores_later_changes) return get_input().advance();
    const std::size_t initial_change_count = get_change_count();
    const bool has_row = TRY(get_input().advance());
    // The changes of a common table that the input reads precede the lock, so none is ignored.
    if (!first_later_change_ || get_change_count() != initial_change_count) {
      first_later_change_ = get_change_count();
    }
    return has_row;
  }

  // PostgreSQL skips a row that the statement has changed. This returns false to do so, unless
  // the lock runs on behalf of the changing query, whose changes so far depend on the plan.
  [[nodiscard]] Result<bool> check_own_changes() const {
    const Frame& frame = get_frame();
    for (const plan::LockedTable& locked : lock_.tables) {
      const auto [table, key] = locate_row(locked);
      const std::optional<std::size_t> change_index = find_row_change(frame, *table, key);
      if (!change_index) {
        if (has_nested_change(get_frame(), *table, key)) return false;
        continue;
      }
      if (!is_change_of_active_query(frame, *change_index)) return false;
      if (first_later_change_ && *change_index >= *first_later_change_) continue;
      return make_error(ErrorCode::kFeatureNotSupported,
                        "locking a row of \"{}\" that the same statement has changed is not "
                        "supported; select all rows in one uncorrelated subquery, as in WHERE id "
                        "IN (SELECT ... FOR UPDATE), or lock them in an earlier statement",
                        table->name);
    }
    return true;
  }

  // The turn precedes the named lock, so that two waiting sessions never get one of them each.
  Result<RowLockOutcome> try_lock_row(const TableSchema& table, const RowLock& lock,
                                      std::string_view key) {
    StatementContext& context = *get_frame().context;
    RowWaiter* const waiter = context.row_waiter;
    if (waiter == nullptr || is_temporary_id(table.id))
      return context.try_lock_row(table, key, lock.mode);
    const std::size_t request_count = waiter->get_request_count();
    RowLockOutcome outcome = RowLockOutcome::kLockedByOther;
    if (TRY(waiter->try_request_row(table.id, table.get_clustered_index().tree, key,
                                    get_row_mode(lock))) &&
        (!lock.locks_keys || TRY(try_request_referenced_keys(context, table, key)))) {
      outcome = TRY(context.try_lock_row(table, key, lock.mode));
    }
    // NOWAIT keeps the turn of a changed row for its next execution.
    if (outcome == RowLockOutcome::kLockedByOther ||
        (outcome == RowLockOutcome::kRowChanged && lock.policy == RowLockPolicy::kSkipLocked)) {
      waiter->withdraw_requests(request_count);
    }
    return outcome;
  }

  // Returns false if the row is to be skipped.
  Result<bool> try_lock_rows() {
    for (const plan::LockedTable& locked : lock_.tables) {
      const RowLock& lock = locked.lock;
      if (lock.policy == RowLockPolicy::kOptimistic) continue;
      const auto [table, key] = locate_row(locked);
      const RowLockOutcome outcome = TRY(try_lock_row(*table, lock, key));
      if (outcome == RowLockOutcome::kAcquired) continue;
      if (lock.policy == RowLockPolicy::kSkipLocked) return false;
      if (outcome == RowLockOutcome::kRowChanged) {
        static_cast<void>(lock_remaining_leaves());
        return make_conflict_error("a concurrent update");
      }
      return make_error(ErrorCode::kLockNotAvailable,
                        R"(could not obtain lock on row in relation "{}")", table->name);
    }
    return true;
  }

  // A retry reserves the leaves that its loser has locked. Without this, each would get one row
  // further.
  Result<void> lock_remaining_leaves() {
    constexpr std::size_t kMaxRowCount = 1024;
    std::size_t row_count = 0;
    do {
      for (const plan::LockedTable& locked : lock_.tables) {
        const auto [table, key] = locate_row(locked);
        TRY(get_frame().context->transaction->get(table->get_clustered_index().tree, key,
                                                  locked.lock.mode));
      }
    } while (++row_count < std::min(row_limit_, kMaxRowCount) && TRY(get_input().advance()));
    return {};
  }

  const plan::Lock& lock_;
  std::size_t row_limit_ = SIZE_MAX;
  // The changes from this index of Frame::written_keys on are ignored.
  std::optional<std::size_t> first_later_change_;
};

class RowNumberOperator final : public Operator {
 public:
  RowNumberOperator(OperatorParts parts, const plan::RowNumber& number)
      : Operator(std::move(parts)), slot_(number.slot) {}

  Result<void> open() override {
    row_count_ = 0;
    return get_input().open();
  }

  Result<bool> advance() override {
    if (!TRY(get_input().advance())) return false;
    get_frame().slots[slot_] = Value::from_integer(++row_count_);
    return true;
  }

 private:
  Slot slot_;
  std::int64_t row_count_ = 0;
};

}  // namespace

std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::Filter& filter) {
  return std::make_unique<FilterOperator>(std::move(parts), filter);
}

std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::Project& project) {
  return std::make_unique<ProjectOperator>(std::move(parts), project);
}

std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::Limit& limit) {
  return std::make_unique<LimitOperator>(std::move(parts), limit);
}

std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::Append& /*append*/) {
  return std::make_unique<AppendOperator>(std::move(parts));
}

std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::Lock& lock) {
  return std::make_unique<LockOperator>(std::move(parts), lock);
}

std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::RowNumber& number) {
  return std::make_unique<RowNumberOperator>(std::move(parts), number);
}

}  // namespace quorate::executor
