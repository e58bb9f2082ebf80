#include "sql/executor/merge_operator.h"

#include <deque>

#include "sql/evaluator/evaluator.h"
#include "sql/executor/partition_modifier.h"
#include "sql/executor/row_modifier.h"

namespace quorate::executor {
namespace {

using Kind = plan::Modify::Kind;

class MergeOperator final : public Operator {
 public:
  MergeOperator(OperatorParts parts, const plan::Modify& merge)
      : Operator(std::move(parts)), merge_(merge) {
    for (const plan::Modify& action : merge.merge_actions) {
      actions_.emplace_back(get_frame(), action);
    }
  }

  Result<void> open() override {
    // This is the order of the statement-level triggers in PostgreSQL.
    for (const Kind kind : {Kind::kInsert, Kind::kUpdate, Kind::kDelete}) {
      for (Action& action : actions_) {
        if (action.kind == kind) TRY(action.modifier.begin_statement());
      }
    }
    return get_input().open();
  }

  Result<bool> advance() override {
    while (TRY(get_input().advance())) {
      Action* const action = TRY(select_action());
      if (action != nullptr && TRY(apply_action(*action))) return true;
    }
    for (const Kind kind : {Kind::kDelete, Kind::kUpdate, Kind::kInsert}) {
      for (const Action& action : actions_) {
        if (action.kind == kind) action.modifier.end_statement();
      }
    }
    return false;
  }

 private:
  struct Action {
    Action(Frame& frame, const plan::Modify& modify)
        : kind(modify.kind),
          queue(frame, modify),
          modifier(frame, queue, modify, modify.kind, modify.new_row) {
      if (modify.partitions) partition_modifier.emplace(frame, modify);
    }

    Kind kind;
    WriteQueue queue;
    RowModifier modifier;
    // For a partitioned table, changes the rows instead of modifier.
    std::optional<PartitionModifier> partition_modifier;
  };

  void release_resources() override {
    for (Action& action : actions_) {
      action.queue.clear();
      if (action.partition_modifier) action.partition_modifier->clear();
    }
  }

  // Returns nullptr if the current row needs no change.
  Result<Action*> select_action() {
    Frame& frame = get_frame();
    TRY(frame.count_elements(merge_.merge_clauses.size()));
    const bool is_matched = !frame.slots[merge_.key_slot].is_null();
    for (const plan::MergeClause& clause : merge_.merge_clauses) {
      if (clause.is_matched == is_matched && TRY(evaluate_conjuncts(frame, clause.conjuncts)))
        return clause.action_index ? &actions_[*clause.action_index] : nullptr;
    }
    return nullptr;
  }

  // Returns false if a trigger has skipped the row.
  Result<bool> apply_action(Action& action) {
    Frame& frame = get_frame();
    StoredRow old_row;
    if (action.kind != Kind::kInsert) {
      old_row = get_old_row(frame, merge_);
      const auto [table, key] =
          plan::locate_row(*merge_.table, merge_.partitions.get(), old_row.key);
      if (find_row_change(frame, *table, key)) {
        return make_error(
            ErrorCode::kCardinalityViolation,
            R"(MERGE cannot change a row of "{}" twice: several source rows match it)",
            merge_.table->name);
      }
    }
    if (action.partition_modifier) return action.partition_modifier->modify_row(old_row);
    return TRY(action.modifier.prepare_row(old_row)) && TRY(action.modifier.write_row(old_row));
  }

  const plan::Modify& merge_;
  // One for each of merge_.merge_actions.
  std::deque<Action> actions_;
};

}  // namespace

std::unique_ptr<Operator> make_merge_operator(OperatorParts parts, const plan::Modify& merge) {
  return std::make_unique<MergeOperator>(std::move(parts), merge);
}

}  // namespace quorate::executor
