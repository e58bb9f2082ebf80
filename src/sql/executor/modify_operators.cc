#include <algorithm>

#include "sql/evaluator/evaluator.h"
#include "sql/executor/merge_operator.h"
#include "sql/executor/operator.h"
#include "sql/executor/partition_modifier.h"
#include "sql/executor/row_modifier.h"
#include "sql/executor/write_queue.h"
#include "sql/table/referenced_keys.h"
#include "sql/table/row_lookahead.h"
#include "sql/table/row_turn_requests.h"

namespace quorate::executor {
namespace {

using Kind = plan::Modify::Kind;

std::span<Value> get_row_slots(Frame& frame, const TableSchema& table, Slot first_slot) {
  return std::span(frame.slots).subspan(first_slot, table.columns.size());
}

// Everything but ON CONFLICT.
class ModifyOperator final : public Operator {
 public:
  ModifyOperator(OperatorParts parts, const plan::Modify& modify)
      : Operator(std::move(parts)),
        modify_(modify),
        queue_(get_frame(), modify),
        modifier_(get_frame(), queue_, modify, modify.kind, modify.new_row) {}

  Result<void> open() override {
    TRY(modifier_.begin_statement());
    return get_input().open();
  }

  Result<bool> advance() override {
    Frame& frame = get_frame();
    if (++advance_count_ > kRowsBeforeLookahead && can_look_ahead()) [[unlikely]] {
      return insert_with_lookahead();
    }
    while (TRY(get_input().advance())) {
      const StoredRow old_row = get_old_row(frame, modify_);
      // A join can return a row several times, and computing the new row can run a common table
      // that changes the row. The first change is the only one.
      if (TRY(modifier_.prepare_row(old_row)) && TRY(modifier_.write_row(old_row))) return true;
    }
    modifier_.end_statement();
    return false;
  }

 private:
  static constexpr std::size_t kRowsBeforeLookahead = 8;

  void release_resources() override {
    queue_.clear();
    advance_count_ = 0;
    lookahead_.reset();
  }

  // Nothing may be evaluated between an insertion and the computation of the next row.
  [[nodiscard]] bool can_look_ahead() {
    const Plan& plan = get_frame().plan;
    return modify_.kind == Kind::kInsert && !modify_.is_deferred && !modify_.is_routed &&
           !plan.returns_rows && plan.common_tables.empty() && !plan.calls_volatile_routine &&
           !plan.fires_before_triggers;
  }

  Result<bool> insert_with_lookahead() {
    Frame& frame = get_frame();
    if (!lookahead_) {
      lookahead_ = std::make_unique<RowLookahead>(*modify_.table);
      TRY(lookahead_->add_foreign_keys(*frame.context));
      lookahead_->add_unique_keys();
    }
    const auto read_row = [&](std::size_t /*row_index*/, std::vector<Value>& row) -> Result<bool> {
      if (!TRY(get_input().advance())) return false;
      TRY(modifier_.prepare_row({}));
      const Row values = modifier_.get_new_row();
      row.assign(values.begin(), values.end());
      return true;
    };
    if (!TRY(lookahead_->advance(*frame.context->transaction, read_row))) {
      modifier_.end_statement();
      return false;
    }
    std::ranges::copy(lookahead_->get_row(), modifier_.get_new_row().begin());
    return modifier_.write_row({});
  }

  const plan::Modify& modify_;
  WriteQueue queue_;
  RowModifier modifier_;
  std::size_t advance_count_ = 0;
  std::unique_ptr<RowLookahead> lookahead_;
};

Failure make_repeated_change_error() {
  return make_error(ErrorCode::kCardinalityViolation,
                    "ON CONFLICT DO UPDATE cannot change one row twice");
}

class UpsertOperator final : public Operator {
 public:
  UpsertOperator(OperatorParts parts, const plan::Modify& modify, const plan::OnConflict& clause)
      : Operator(std::move(parts)),
        table_(*modify.table),
        clause_(clause),
        queue_(get_frame(), modify),
        inserter_(get_frame(), queue_, modify, Kind::kInsert, modify.new_row),
        decoder_(table_, ColumnMask(table_.columns.size(), true)),
        locks_keys_(has_referenceable_column(table_, modify.updated_columns)) {
    if (clause.updated_row)
      updater_.emplace(get_frame(), queue_, modify, Kind::kUpdate, *clause.updated_row);
  }

  Result<void> open() override {
    TRY(inserter_.begin_statement());
    if (updater_) TRY(updater_->begin_statement());
    return get_input().open();
  }

  Result<bool> advance() override {
    while (TRY(get_input().advance())) {
      if (!TRY(inserter_.prepare_row({}))) continue;
      const Row row = inserter_.get_new_row();
      TRY(check_not_null(*get_frame().context, table_, row));
      if (TRY(upsert_row(row))) return true;
    }
    if (updater_) updater_->end_statement();
    inserter_.end_statement();
    return false;
  }

 private:
  void release_resources() override { queue_.clear(); }

  // Returns whether a row was inserted or updated.
  Result<bool> upsert_row(Row row) {
    for (const IndexSchema* arbiter : clause_.arbiters) {
      if (TRY(queue_.is_key_written(*arbiter, row))) {
        if (!clause_.updated_row) return false;
        return make_repeated_change_error();
      }
      const std::optional<StoredRow> old_row =
          TRY(queue_.get_writer().find_conflicting_row(*get_frame().context, *arbiter, row));
      // A deferred change takes the old key away from its row.
      if (!old_row || find_row_change(get_frame(), table_, old_row->key)) continue;
      if (updater_ && has_nested_write(get_frame(), table_, old_row->key))
        return make_repeated_change_error();
      if (updater_) return update_row(*old_row, *updater_);
      // In PostgreSQL, DO NOTHING waits for a transaction that has changed the row.
      get_frame().context->transaction->record_row_lock(table_.get_clustered_index().tree,
                                                        old_row->key, RowLockKind::kShare);
      request_row_turn(*get_frame().context, table_, table_.get_clustered_index(), old_row->key,
                       RowMode::kShare, RowRequestKind::kTransient);
      return false;
    }
    return inserter_.write_row({});
  }

  Result<bool> update_row(StoredRow old_row, RowModifier& updater) {
    Frame& frame = get_frame();
    TRY(decoder_.decode_row(*frame.context, old_row,
                            get_row_slots(frame, table_, clause_.old_first_slot)));
    if (locks_keys_) TRY(lock_referenced_keys(*frame.context, table_, old_row.key));
    if (!TRY(evaluate_conjuncts(frame, clause_.conjuncts))) {
      TRY(updater.lock_row(old_row.key));
      return false;
    }
    if (!TRY(updater.prepare_row(old_row)) || !TRY(updater.write_row(old_row))) return false;
    std::ranges::copy(updater.get_new_row(), inserter_.get_new_row().begin());
    return true;
  }

  const TableSchema& table_;
  const plan::OnConflict& clause_;
  WriteQueue queue_;
  RowModifier inserter_;
  // Absent for DO NOTHING.
  std::optional<RowModifier> updater_;
  RowDecoder decoder_;
  // PostgreSQL chooses the lock by the columns of SET, whether or not their values change.
  bool locks_keys_;
};

}  // namespace

std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::Modify& modify) {
  if (modify.kind == Kind::kMerge) return make_merge_operator(std::move(parts), modify);
  if (modify.partitions) return make_partition_modify_operator(std::move(parts), modify);
  if (!modify.on_conflict) return std::make_unique<ModifyOperator>(std::move(parts), modify);
  return std::make_unique<UpsertOperator>(std::move(parts), modify, *modify.on_conflict);
}

}  // namespace quorate::executor
