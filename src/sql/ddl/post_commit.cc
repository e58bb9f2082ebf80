#include "sql/ddl/post_commit.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "sql/catalog/system_trees.h"
#include "sql/ddl/catalog_editor.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/drop.h"
#include "sql/ddl/index_build.h"
#include "sql/ddl/reindex.h"
#include "sql/ddl/schema_proposal.h"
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
    TRY(run_step([&](CatalogEditor&, TableSchema& table) {
      return build.load_entries(table, *table.find_index(constraint_.id));
    }));
    TRY(run_step([&](CatalogEditor& editor, TableSchema& table) {
      std::ranges::find(table.indexes, constraint_.id, &IndexSchema::id)->is_maintained = true;
      return editor.put_object(table);
    }));
    return build.repair_entries([&](OnlineIndexBuild::Step step) {
      return run_step([&](CatalogEditor&, TableSchema& table) {
        return step(table, *table.find_index(constraint_.id));
      });
    });
  }

  Result<void> create_index() {
    TRY(build_index());
    return run_step(
        [&](CatalogEditor& editor, TableSchema& table) { return mark_complete(editor, table); });
  }

  // The index stays in use until its copy is complete.
  Result<void> rebuild_index() {
    ConstraintTask copy = *this;
    TRY(run_step([&](CatalogEditor& editor, TableSchema& table) -> Result<void> {
      copy.constraint_.id = TRY(add_index_copy(editor, table, constraint_.id));
      return {};
    }));
    return copy.drop_on_failure(copy.replace_index(constraint_.id));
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
      TRY(run_step([&](CatalogEditor& editor, TableSchema& table) -> Result<void> {
        const ScannedTrees trees = list_scanned_trees(table);
        next = trees == progress.trees ? progress : Progress{.trees = trees};
        if (!next.first_key) {
          next.is_complete = true;
          return mark_complete(editor, table);
        }
        ScanExtent extent{.first_key = *next.first_key};
        // Every update evaluates a CHECK constraint, but one that only moves a row to another key
        // does not check its foreign keys. So those must be validated at one snapshot.
        if (find_foreign_key(table) == nullptr) extent.row_limit = context_.rows_per_scan_step;
        next.first_key =
            TRY(validate_rows(context_, table, constraint_.id, ReadMode::kSnapshot, extent));
        return {};
      }));
    }
    return {};
  }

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
  // The copy takes the old tree, which so stays maintained until no writer reads it.
  Result<void> replace_index(ObjectId index_id) {
    TRY(build_index());
    TRY(run_step([&](CatalogEditor& editor, TableSchema& table) {
      return adopt_index_copy(editor, table, index_id, constraint_.id);
    }));
    return drop_incomplete_object();
  }

  // An index that a concurrent REINDEX has completed is in use, and stays.
  Result<void> drop_incomplete_object() {
    return run_step([&](CatalogEditor& editor, TableSchema& table) -> Result<void> {
      const IndexSchema* index = table.find_index(constraint_.id);
      if (index != nullptr && index->is_readable) return {};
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
};

}  // namespace

Result<void> run_post_commit_task(const PostCommitTask& task, TransactionManager& manager,
                                  TransactionRunner& runner, CatalogCache& catalogs,
                                  StatementContext& context) {
  ConstraintTask constraint(task.constraint, manager, runner, catalogs, context);
  switch (task.kind) {
    case PostCommitTask::Kind::kBuildIndex:
      return constraint.drop_on_failure(constraint.create_index());
    case PostCommitTask::Kind::kBuildConstraint:
      return constraint.drop_on_failure(constraint.validate_constraint());
    case PostCommitTask::Kind::kRebuildIndex:
      return constraint.rebuild_index();
    case PostCommitTask::Kind::kValidateConstraint:
      return constraint.validate_constraint();
    case PostCommitTask::Kind::kPropagateForeignKey:
      log_failure("mark a foreign key as propagated", constraint.mark_propagated());
      break;
    case PostCommitTask::Kind::kEraseProposals:
      erase_proposals(manager, {});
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

}  // namespace quorate
