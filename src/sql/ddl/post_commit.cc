#include "sql/ddl/post_commit.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "sql/binder/index_time_zones.h"
#include "sql/catalog/system_trees.h"
#include "sql/ddl/catalog_editor.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/drop.h"
#include "sql/ddl/index_build.h"
#include "sql/ddl/ranged_index_build.h"
#include "sql/ddl/reindex.h"
#include "sql/ddl/schema_proposal.h"
#include "sql/ddl/stored_expression.h"
#include "sql/ddl/table_scan.h"
#include "sql/table/foreign_key.h"
#include "txn/conflict_error.h"

namespace quorate {
namespace {

void log_failure(std::string_view action, const Result<void>& result) {
  if (!result) spdlog::info("could not {}: {}", action, result.error()->message);
}

// The rows of a table, and the parent index of its foreign key.
using ScannedTrees = std::array<TreeId, 2>;

// Runs transactions on one index or constraint, each with the definition at its own snapshot.
class ConstraintTask {
 public:
  ConstraintTask(ConstraintId constraint, TransactionManager& manager, TransactionRunner& runner,
                 CatalogCache& catalogs, StatementContext& context)
      : constraint_(constraint),
        manager_(manager),
        runner_(runner),
        catalogs_(catalogs),
        context_(context) {}

  // Makes the entries complete, but not yet readable.
  Result<void> build_index() {
    OnlineIndexBuild build(context_);
    ScanPlan plan;
    TRY(run_index_step([&](const TableSchema& table, const IndexSchema& index) -> Result<void> {
      plan = TRY(open_plan(table));
      return plan.empty() ? build.load_entries(table, index) : Result<void>();
    }));
    if (!plan.empty()) return build_index_in_ranges(std::move(plan));
    TRY(mark_maintained());
    return build.repair_entries([&](OnlineIndexBuild::Step step) { return run_index_step(step); });
  }

  Result<void> create_index() {
    TRY(build_index());
    return run_step(
        [&](CatalogEditor& editor, TableSchema& table) { return mark_complete(editor, table); });
  }

  // The index stays in use until its copy is complete. A build that can be resumed needs no copy.
  Result<void> rebuild_index() {
    std::optional<ObjectId> copy_id;
    TRY(run_step([&](CatalogEditor& editor, TableSchema& table) -> Result<void> {
      copy_id.reset();
      const ScanPlan plan = TRY(read_scan_plan(*context_.transaction, table, constraint_.id));
      if (plan.empty() || plan.front().is_private ||
          !TRY(has_current_time_zones(*context_.catalog, table,
                                      *table.find_index(constraint_.id)))) {
        copy_id = TRY(add_index_copy(editor, table, constraint_.id));
      }
      return {};
    }));
    if (!copy_id) return create_index();
    const ObjectId index_id = std::exchange(constraint_.id, *copy_id);
    return drop_on_failure(replace_index(index_id));
  }

  // After any other failure than a duplicate key, the build can be resumed again.
  Result<void> resume_index() {
    const ConstraintId index = constraint_;
    Result<void> result = rebuild_index();
    if (result || result.error()->code != ErrorCode::kUniqueViolation) return result;
    constraint_ = index;
    return drop_on_failure(std::move(result));
  }

  // Checks the existing rows. A rewrite changes rows without checking an incomplete constraint, so
  // the scan starts again after one, even if it commits just before the last step.
  Result<void> validate_constraint() {
    struct Progress {
      ScannedTrees trees{};
      NextKey first_key = "";
      bool is_complete = false;
    };
    for (Progress progress, next; !progress.is_complete; progress = next) {
      ScanPlan plan;
      TRY(run_step([&](CatalogEditor& editor, TableSchema& table) -> Result<void> {
        plan.clear();
        const ScannedTrees trees = list_scanned_trees(table);
        next = trees == progress.trees ? progress : Progress{.trees = trees};
        if (!next.first_key) {
          next.is_complete = true;
          return mark_complete(editor, table);
        }
        if (find_foreign_key(table) != nullptr) {
          next.first_key.reset();
          return validate_foreign_key(table);
        }
        if (next.first_key->empty() && TRY(is_immutable(table))) plan = TRY(open_plan(table));
        next.first_key = plan.empty() ? TRY(validate_next_rows(table, {.begin = *next.first_key}))
                                      : std::nullopt;
        return {};
      }));
      TRY(validate_ranges(plan));
    }
    return {};
  }

  [[nodiscard]] bool has_used_plan() const { return has_used_plan_; }

  Result<void> drop_on_failure(Result<void> result) {
    if (result) return {};
    // Neither a cancellation nor a timeout of the statement reaches this runner.
    const std::unique_ptr<TransactionRunner> runner = manager_.create_runner();
    ConstraintTask cleanup(constraint_, manager_, *runner, catalogs_, context_);
    const Result<void> dropped = cleanup.drop_incomplete_object();
    if (!dropped && !cleanup.is_missing_) {
      // The original error would tell the client that nothing was committed.
      return make_error(ErrorCode::kOutcomeUnknown,
                        "the index or constraint may remain, incomplete, after this failure: {}",
                        result.error()->message);
    }
    return result;
  }

  Result<void> mark_propagated() {
    // The client is told of its commit in any case, so no interrupt may reach this runner.
    const std::unique_ptr<TransactionRunner> runner = manager_.create_runner();
    ConstraintTask task(constraint_, manager_, *runner, catalogs_, context_);
    return task.run_step([&](CatalogEditor& editor, TableSchema& table) {
      const auto key = std::ranges::find(table.foreign_keys, task.constraint_.id, &ForeignKey::id);
      CHECK(key != table.foreign_keys.end());
      key->is_propagated = true;
      return editor.put_object(table);
    });
  }

 private:
  // Reads no member that changes while tasks run.
  [[nodiscard]] ConstraintTask bind_worker(const TaskWorker& worker) const {
    return {constraint_, manager_, worker.runner, worker.catalogs, worker.context};
  }

  Result<ScanPlan> open_plan(const TableSchema& table) {
    ScanPlan plan = TRY(open_scan_plan(context_, table, constraint_.id));
    has_used_plan_ |= !plan.empty();
    return plan;
  }

  Result<void> build_index_in_ranges(ScanPlan plan) {
    const auto commit_step = [&](const TaskWorker& worker, OnlineIndexBuild::Step step) {
      return bind_worker(worker).run_index_step(step);
    };
    RangedIndexBuild build({context_, runner_, catalogs_}, std::move(plan), commit_step);
    TRY(build.sort_ranges());
    TRY(build.merge_runs());
    // A resumed build repeats this, because its predecessor may not have waited for every writer.
    TRY(mark_maintained());
    return build.repair_ranges();
  }

  Result<void> mark_maintained() {
    return run_step([&](CatalogEditor& editor, TableSchema& table) {
      std::ranges::find(table.indexes, constraint_.id, &IndexSchema::id)->is_maintained = true;
      return editor.put_object(table);
    });
  }

  Result<bool> is_immutable(const TableSchema& table) {
    const auto check = std::ranges::find(table.checks, constraint_.id, &CheckConstraint::id);
    return is_check_immutable(context_, table, check->sql);
  }

  Result<NextKey> validate_next_rows(const TableSchema& table, KeyRange keys) {
    return validate_rows(context_, table, constraint_.id, ReadMode::kSnapshot,
                         {std::move(keys.begin), std::move(keys.end), context_.rows_per_scan_step});
  }

  [[nodiscard]] ScanProgress describe_validation(std::size_t range_count) const {
    return {
        .table_id = constraint_.table_id, .phase = "validating ranges", .total_count = range_count};
  }

  Result<void> validate_ranges(const ScanPlan& plan) {
    return context_.run_scan_tasks(
        describe_validation(plan.size()), [&](const TaskWorker& worker, std::size_t index) {
          return plan[index].is_finished ? Result<void>()
                                         : bind_worker(worker).validate_range(plan[index]);
        });
  }

  Result<void> validate_range(const PlannedRange& range) {
    for (NextKey key = range.keys.begin, next_key; key; key = next_key) {
      TRY(run_step([&](CatalogEditor&, TableSchema& table) -> Result<void> {
        // A rewrite can make the condition mutable, and validate_constraint starts again after it.
        const bool is_rewritten = table.get_clustered_index().tree != range.plan_id.tree;
        next_key =
            is_rewritten ? std::nullopt : TRY(validate_next_rows(table, {*key, range.keys.end}));
        return {};
      }));
    }
    return finish_range(runner_, range);
  }

  // Every update evaluates a CHECK constraint, but one that only moves a row to another key does
  // not check its foreign keys. So all their ranges must be validated at one snapshot.
  Result<void> validate_foreign_key(const TableSchema& table) {
    const std::vector<KeyRange> ranges =
        TRY(partition_tree(context_, table.get_clustered_index().tree));
    const auto validate_keys = [&](StatementContext& context, const TableSchema& child,
                                   std::size_t index) -> Result<void> {
      TRY(validate_rows(context, child, constraint_.id, ReadMode::kSnapshot,
                        {.first_key = ranges[index].begin, .end_key = ranges[index].end}));
      return {};
    };
    if (ranges.size() == 1) return validate_keys(context_, table, 0);
    return run_tasks_at_snapshot(context_, *context_.transaction->export_snapshot(),
                                 describe_validation(ranges.size()), validate_keys);
  }

  // The copy takes the old tree, which so stays maintained until no writer reads it.
  Result<void> replace_index(ObjectId index_id) {
    TRY(build_index());
    TRY(run_step([&](CatalogEditor& editor, TableSchema& table) {
      return adopt_index_copy(editor, table, index_id, constraint_.id);
    }));
    return drop_incomplete_object();
  }

  // An object stays if another statement has completed it, or if a constraint of the partitioned
  // table has adopted it.
  Result<void> drop_incomplete_object() {
    return run_step([&](CatalogEditor& editor, TableSchema& table) -> Result<void> {
      const auto is_adopted = [&](const auto& part) {
        return part.id == constraint_.id && part.inherited_id != 0;
      };
      if (*find_completion_flag(table, constraint_.id) ||
          std::ranges::any_of(table.checks, is_adopted) ||
          std::ranges::any_of(table.foreign_keys, is_adopted)) {
        return {};
      }
      return drop_constraint(editor, constraint_, /*cascades=*/false);
    });
  }

  Result<void> mark_complete(CatalogEditor& editor, TableSchema& table) const {
    *find_completion_flag(table, constraint_.id) = true;
    return editor.put_object(table);
  }

  [[nodiscard]] const ForeignKey* find_foreign_key(const TableSchema& table) const {
    const auto key = std::ranges::find(table.foreign_keys, constraint_.id, &ForeignKey::id);
    return key == table.foreign_keys.end() ? nullptr : &*key;
  }

  [[nodiscard]] ScannedTrees list_scanned_trees(const TableSchema& table) const {
    const ForeignKey* key = find_foreign_key(table);
    return {table.get_clustered_index().tree,
            key == nullptr ? TreeId::kNone : get_parent_index(*context_.catalog, *key).index->tree};
  }

  Result<void> run_index_step(OnlineIndexBuild::Step step) {
    return run_step([&](CatalogEditor&, TableSchema& table) {
      return step(table, *table.find_index(constraint_.id));
    });
  }

  // Commits step, which gets a copy of the table.
  Result<void> run_step(absl::FunctionRef<Result<void>(CatalogEditor&, TableSchema&)> step) {
    return runner_.run_one_shot({}, [&](Transaction& transaction) -> Result<void> {
      const std::shared_ptr<const Catalog> catalog = TRY(catalogs_.get_catalog(transaction));
      const ContextScope scope(context_, transaction, *catalog);
      constraint_.id = resolve_renumbered_id(*catalog, constraint_);
      const auto* stored_table = catalog->find_object<TableSchema>(constraint_.table_id);
      TableSchema table = stored_table == nullptr ? TableSchema() : *stored_table;
      if (find_completion_flag(table, constraint_.id) == nullptr) {
        is_missing_ = true;
        return make_conflict_error(fmt::format(
            "a concurrent drop of the index or constraint with OID {}", constraint_.id));
      }
      return step(*TRY(CatalogEditor::create(context_, catalog)), table);
    });
  }

  ConstraintId constraint_;
  TransactionManager& manager_;
  TransactionRunner& runner_;
  CatalogCache& catalogs_;
  StatementContext& context_;
  // A step has found that another statement has dropped the object.
  bool is_missing_ = false;
  bool has_used_plan_ = false;
};

// Neither a cancellation nor a timeout of the statement reaches a new runner.
void erase_scan_plans(TransactionManager& manager, CatalogCache& catalogs) {
  log_failure(
      "erase a scan plan",
      manager.create_runner()->run_one_shot({}, [&](Transaction& transaction) -> Result<void> {
        const std::shared_ptr<const Catalog> catalog = TRY(catalogs.get_catalog(transaction));
        return erase_obsolete_plans(transaction, *catalog);
      }));
}

Result<void> dispatch_task(const PostCommitTask& task, ConstraintTask& constraint,
                           TransactionManager& manager, TransactionRunner& runner) {
  switch (task.kind) {
    case PostCommitTask::Kind::kBuildIndex:
      return constraint.drop_on_failure(constraint.create_index());
    case PostCommitTask::Kind::kBuildConstraint:
      return constraint.drop_on_failure(constraint.validate_constraint());
    case PostCommitTask::Kind::kRebuildIndex:
      return constraint.rebuild_index();
    case PostCommitTask::Kind::kResumeIndex:
      return constraint.resume_index();
    case PostCommitTask::Kind::kValidateConstraint:
      return constraint.validate_constraint();
    case PostCommitTask::Kind::kPropagateForeignKey:
      log_failure("mark a foreign key as propagated", constraint.mark_propagated());
      break;
    case PostCommitTask::Kind::kEraseProposals:
      erase_proposals(manager, {});
      break;
    case PostCommitTask::Kind::kEraseScanPlans:
      break;
    case PostCommitTask::Kind::kEraseSequenceCounter:
      // Not done by the schema change itself, which would conflict with its own calls of nextval.
      log_failure(
          "erase a sequence counter",
          runner.run_one_shot({}, [&](Transaction& transaction) -> Result<void> {
            TRY(transaction.erase(kSequenceTree, task.counter_key));
            TRY(transaction.erase(kSequenceTree, get_sequence_marker_key(task.counter_key)));
            return {};
          }));
      break;
  }
  return {};
}

}  // namespace

Result<void> run_post_commit_task(const PostCommitTask& task, TransactionManager& manager,
                                  TransactionRunner& runner, CatalogCache& catalogs,
                                  StatementContext& context) {
  ConstraintTask constraint(task.constraint, manager, runner, catalogs, context);
  Result<void> result = dispatch_task(task, constraint, manager, runner);
  if (task.kind == PostCommitTask::Kind::kEraseScanPlans || constraint.has_used_plan()) {
    erase_scan_plans(manager, catalogs);
  }
  return result;
}

}  // namespace quorate
