#include "sql/executor/partition_modifier.h"

#include <algorithm>
#include <ranges>

#include "sql/evaluator/evaluator.h"
#include "sql/executor/row_modifier.h"

namespace quorate::executor {
namespace {

using Kind = plan::Modify::Kind;

// Returns the row that is in the slots, once for each open.
class CurrentRowOperator final : public Operator {
 public:
  using Operator::Operator;

  Result<void> open() override {
    has_row_ = true;
    return {};
  }

  Result<bool> advance() override { return std::exchange(has_row_, false); }

 private:
  bool has_row_ = false;
};

// Returns the number of assignments of modify that precede those to generated columns.
std::size_t count_direct_assignments(const plan::Modify& modify) {
  const plan::NewRow& row = modify.new_row;
  return std::ranges::count_if(row.assignments, [&](const plan::Assignment& assignment) {
    return !modify.table->columns[assignment.slot - row.first_slot].is_generated();
  });
}

// Returns the change of one leaf that completes a row after the direct assignments of modify.
plan::Modify make_leaf_modify(const plan::Modify& modify, std::uint32_t leaf_index, Kind kind) {
  const plan::LeafTarget& target = modify.leaf_targets[leaf_index];
  plan::Modify result{.kind = kind,
                      .table = modify.partitions->get_leaves()[leaf_index],
                      .is_routed = true,
                      .is_deferred = modify.is_deferred};
  if (kind == Kind::kDelete) return result;
  const auto generations =
      std::span(modify.new_row.assignments).subspan(count_direct_assignments(modify));
  result.new_row = {modify.new_row.first_slot,
                    {generations.begin(), generations.end()},
                    target.checks.value_or(modify.new_row.checks)};
  if (kind != modify.kind) {
    result.explicit_columns.assign(modify.table->columns.size(), true);
    return result;
  }
  result.updated_columns = modify.updated_columns;
  result.explicit_columns = modify.explicit_columns;
  result.on_conflict = modify.on_conflict;
  if (result.on_conflict) result.on_conflict->arbiters = target.arbiters;
  if (target.conflict_checks) result.on_conflict->updated_row->checks = *target.conflict_checks;
  return result;
}

class PartitionModifyOperator final : public Operator {
 public:
  PartitionModifyOperator(OperatorParts parts, const plan::Modify& modify)
      : Operator(std::move(parts)), modify_(modify), modifier_(get_frame(), modify) {
    if (modify.kind == Kind::kInsert) triggers_.emplace_back(*modify.table, TriggerEvent::kInsert);
    if (modify.kind == Kind::kDelete) triggers_.emplace_back(*modify.table, TriggerEvent::kDelete);
    if (!modify.updated_columns.empty())
      triggers_.emplace_back(*modify.table, TriggerEvent::kUpdate, modify.updated_columns);
  }

  Result<void> open() override {
    for (TableTriggers& triggers : triggers_) {
      TRY(triggers.begin_statement(*get_frame().context));
    }
    return get_input().open();
  }

  Result<bool> advance() override {
    while (TRY(get_input().advance())) {
      if (TRY(modifier_.modify_row(get_old_row(get_frame(), modify_)))) return true;
    }
    for (const TableTriggers& triggers : std::views::reverse(triggers_)) {
      triggers.end_statement(*get_frame().context);
    }
    return false;
  }

 private:
  void release_resources() override { modifier_.clear(); }

  const plan::Modify& modify_;
  PartitionModifier modifier_;
  // For the statement-level triggers.
  std::vector<TableTriggers> triggers_;
};

}  // namespace

// Inserts the row in the slots into one leaf, or handles its conflict.
struct PartitionModifier::LeafInserter {
  LeafInserter(Frame& frame, plan::Modify leaf_modify)
      : modify(std::move(leaf_modify)),
        insertion(make_operator(
            make_parts(frame, std::make_unique<CurrentRowOperator>(OperatorParts{.frame = frame})),
            modify)) {}

  plan::Modify modify;
  std::unique_ptr<Operator> insertion;
};

// Updates or deletes rows of one leaf.
struct PartitionModifier::LeafChanger {
  LeafChanger(Frame& frame, plan::Modify leaf_modify)
      : modify(std::move(leaf_modify)),
        queue(frame, modify),
        modifier(frame, queue, modify, modify.kind, modify.new_row) {}

  Result<bool> change_row(StoredRow old_row) {
    return TRY(modifier.prepare_row(old_row)) && TRY(modifier.write_row(old_row));
  }

  plan::Modify modify;
  WriteQueue queue;
  RowModifier modifier;
};

PartitionModifier::PartitionModifier(Frame& frame, const plan::Modify& modify)
    : frame_(frame),
      modify_(modify),
      tree_(*modify.partitions),
      assignments_(std::span(modify.new_row.assignments).first(count_direct_assignments(modify))),
      constraint_(*frame.context->catalog, *modify.table),
      leaves_(tree_.get_leaves().size()) {}

PartitionModifier::~PartitionModifier() = default;

template <typename Writer>
Writer& PartitionModifier::get_writer(const TableSchema& table,
                                      std::unique_ptr<Writer> Leaf::* member, Kind kind) {
  const std::uint32_t leaf_index = tree_.get_leaf_index(table.id);
  Leaf& leaf = leaves_[leaf_index];
  if (!std::exchange(leaf.is_used, true)) used_leaves_.push_back(&leaf);
  std::unique_ptr<Writer>& writer = leaf.*member;
  if (!writer)
    writer = std::make_unique<Writer>(frame_, make_leaf_modify(modify_, leaf_index, kind));
  return *writer;
}

Result<bool> PartitionModifier::modify_row(StoredRow old_row) {
  TRY(evaluate_assignments(frame_, assignments_));
  if (modify_.kind == Kind::kInsert) return insert_row();
  const auto [table, key] = plan::locate_row(*modify_.table, &tree_, old_row.key);
  old_row.key = key;
  if (modify_.kind == Kind::kUpdate) {
    LeafChanger& updater = get_writer(*table, &Leaf::updater, Kind::kUpdate);
    if (TRY(updater.change_row(old_row))) return true;
    if (!updater.modifier.is_row_moving()) return false;
    // The planner has not allowed for a row that a trigger moves ahead of its scan.
    if (frame_.snapshot) frame_.snapshot->hide_own_writes();
  }
  if (!TRY(get_writer(*table, &Leaf::deleter, Kind::kDelete).change_row(old_row))) return false;
  return modify_.kind == Kind::kDelete ? true : insert_row();
}

Result<bool> PartitionModifier::insert_row() {
  const Row row =
      std::span(frame_.slots).subspan(modify_.new_row.first_slot, modify_.table->columns.size());
  TRY(constraint_.check_row(*frame_.context, row));
  const TableSchema& table = tree_.route_row(row, key_buffer_);
  if (table.partitioning) return make_missing_partition_error(*frame_.context, table, row);
  Operator& insertion = *get_writer(table, &Leaf::inserter, Kind::kInsert).insertion;
  TRY(insertion.open());
  return insertion.advance();
}

void PartitionModifier::clear() {
  for (Leaf* leaf : used_leaves_) {
    leaf->is_used = false;
    if (leaf->inserter) leaf->inserter->insertion->close();
    if (leaf->updater) leaf->updater->queue.clear();
    if (leaf->deleter) leaf->deleter->queue.clear();
  }
  used_leaves_.clear();
}

std::unique_ptr<Operator> make_partition_modify_operator(OperatorParts parts,
                                                         const plan::Modify& modify) {
  return std::make_unique<PartitionModifyOperator>(std::move(parts), modify);
}

}  // namespace quorate::executor
