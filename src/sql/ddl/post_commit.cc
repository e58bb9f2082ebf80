#include "sql/ddl/post_commit.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "sql/catalog/system_trees.h"
#include "sql/ddl/catalog_editor.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/drop.h"
#include "sql/ddl/table_scan.h"

namespace quorate {
namespace {

// A backfill step conflicts with writes to its rows and index leaves, so steps start small and grow
// only while they meet none. The maximum keeps a step's redo small and its snapshot recent.
constexpr std::size_t kMinStepRows = 256;
constexpr std::size_t kMaxStepRows = 16384;

// Runs transactions on one index or constraint, each with the definition at its own snapshot.
class ConstraintTask {
 public:
  ConstraintTask(ConstraintId constraint, TransactionRunner& runner, CatalogCache& catalogs,
                 StatementContext& context)
      : constraint_(constraint), runner_(runner), catalogs_(catalogs), context_(context) {}

  // Indexes or checks the existing rows, then marks the constraint as complete.
  Result<void> complete() {
    for (NextKey first_key = ""; first_key;) {
      NextKey next_key;
      std::size_t execution_count = 0;
      TRY(run_step([&](CatalogEditor&, TableSchema& table) -> Result<void> {
        if (++execution_count > 1) backfill_step_rows_ = kMinStepRows;
        next_key = TRY(process_rows(table, *first_key));
        return {};
      }));
      if (execution_count == 1) {
        backfill_step_rows_ = std::min(2 * backfill_step_rows_, kMaxStepRows);
      }
      first_key = std::move(next_key);
    }
    return run_step([&](CatalogEditor& editor, TableSchema& table) {
      *find_completion_flag(table, constraint_.id) = true;
      return editor.put_object(table);
    });
  }

  Result<void> drop() {
    // The failure being cleaned up may be a cancellation.
    runner_.set_interrupt(std::nullopt);
    return run_step([&](CatalogEditor& editor, TableSchema&) {
      return drop_constraint(editor, constraint_, /*cascades=*/false);
    });
  }

  Result<void> mark_propagated() {
    return run_step([&](CatalogEditor& editor, TableSchema& table) {
      std::ranges::find(table.foreign_keys, constraint_.id, &ForeignKey::id)->is_propagated = true;
      return editor.put_object(table);
    });
  }

 private:
  Result<NextKey> process_rows(const TableSchema& table, std::string first_key) {
    // A rewrite changes the keys of the rows.
    const TreeId tree = table.get_clustered_index().tree;
    if (tree != scanned_tree_) first_key.clear();
    const IndexSchema* index = table.find_index(constraint_.id);
    NextKey next_key =
        TRY(index != nullptr ? fill_index(context_, table, *index, {first_key, backfill_step_rows_})
                             : validate_rows(context_, table, constraint_.id, ReadMode::kSnapshot,
                                             {first_key, kMaxStepRows}));
    last_tree_ = tree;
    return next_key;
  }

  // Commits step, which gets a copy of the table.
  Result<void> run_step(absl::FunctionRef<Result<void>(CatalogEditor&, TableSchema&)> step) {
    TRY(runner_.run_one_shot({}, [&](Transaction& transaction) -> Result<void> {
      const std::shared_ptr<const Catalog> catalog = TRY(catalogs_.get_catalog(transaction));
      const absl::Cleanup restore_context = [this, old_catalog = context_.catalog] {
        context_.transaction = nullptr;
        context_.catalog = old_catalog;
      };
      context_.transaction = &transaction;
      context_.catalog = catalog.get();
      const auto* stored_table = catalog->find_object<TableSchema>(constraint_.table_id);
      TableSchema table = stored_table == nullptr ? TableSchema() : *stored_table;
      if (find_completion_flag(table, constraint_.id) == nullptr) {
        return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                          "the new index or constraint (OID {}) was dropped concurrently",
                          constraint_.id);
      }
      return step(*TRY(CatalogEditor::create(context_, catalog)), table);
    }));
    scanned_tree_ = last_tree_;
    return {};
  }

  ConstraintId constraint_;
  TransactionRunner& runner_;
  CatalogCache& catalogs_;
  StatementContext& context_;
  std::size_t backfill_step_rows_ = kMinStepRows;
  // The clustered index of the last committed step, and of the last executed one.
  TreeId scanned_tree_ = TreeId::kNone;
  TreeId last_tree_ = TreeId::kNone;
};

void log_failure(std::string_view action, const Result<void>& result) {
  if (!result) spdlog::info("could not {}: {}", action, result.error()->message);
}

}  // namespace

Result<void> run_post_commit_task(const PostCommitTask& task, TransactionRunner& runner,
                                  CatalogCache& catalogs, StatementContext& context) {
  ConstraintTask constraint(task.constraint, runner, catalogs, context);
  switch (task.kind) {
    case PostCommitTask::Kind::kBuildConstraint: {
      Result<void> result = constraint.complete();
      if (!result) log_failure("drop an incomplete index or constraint", constraint.drop());
      return result;
    }
    case PostCommitTask::Kind::kValidateConstraint:
      return constraint.complete();
    case PostCommitTask::Kind::kPropagateForeignKey:
      log_failure("mark a foreign key as propagated", constraint.mark_propagated());
      break;
    case PostCommitTask::Kind::kEraseSequenceCounter:
      // Not done by the schema change itself, which would conflict with its own calls of nextval.
      log_failure("erase a sequence counter",
                  runner.run_one_shot({}, [&](Transaction& transaction) -> Result<void> {
                    TRY(transaction.erase(kSequenceTree, task.counter_key));
                    return {};
                  }));
      break;
  }
  return {};
}

}  // namespace quorate
