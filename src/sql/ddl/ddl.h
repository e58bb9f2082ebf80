#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "sql/catalog/statement_context.h"
#include "sql/parser/ddl_ast.h"

namespace quorate {

// An index, CHECK constraint or foreign key.
struct ConstraintId {
  ObjectId table_id = 0;
  ObjectId id = 0;
};

// Work that starts when a schema change has committed, and so when every writer has applied it.
struct PostCommitTask {
  enum class Kind : std::uint8_t {
    // These two index or check the existing rows, and drop the new object if that fails.
    kBuildIndex,
    kBuildConstraint,
    // Like kBuildConstraint, but a failure leaves the constraint as it is.
    kValidateConstraint,
    kRebuildIndex,
    // Like kRebuildIndex, for a repeated CREATE INDEX. A duplicate key drops the incomplete index.
    kResumeIndex,
    kPropagateForeignKey,
    // Removes the schema proposals of writers that have died.
    kEraseProposals,
    // Removes the plans of index builds and validations that can no longer be resumed.
    kEraseScanPlans,
    kEraseSequenceCounter,
  };

  Kind kind;
  ConstraintId constraint;
  std::string counter_key;
};

// Only CREATE TABLE AS can use parameters.
struct DdlParameters {
  std::span<const Type> types;
  std::span<const Value> values;
};

struct DdlResult {
  // What the rest of the transaction sees.
  std::shared_ptr<const Catalog> catalog;
  std::vector<ErrorFields> notices;
  // Set by CREATE TABLE AS.
  std::optional<std::uint64_t> row_count;
  std::vector<PostCommitTask> tasks;
  // The tables that must be passed to cover_concurrent_writes before the commit.
  std::vector<ObjectId> unlocked_table_ids;
  // Set by CREATE FUNCTION and CREATE PROCEDURE, whose caller checks the body.
  ObjectId routine_id = 0;
};

// Returns whether PostgreSQL takes an ACCESS EXCLUSIVE lock on the table for action.
[[nodiscard]] bool is_access_exclusive(const ast::TableAction& action);

// Executes statement in context.transaction. catalog is the owner of context.catalog, which is
// unchanged on return. is_standalone says that the statement is the whole transaction, so that the
// scan of a large table may be left to a PostCommitTask.
Result<DdlResult> execute_ddl(const ast::DdlStatement& statement, const DdlParameters& parameters,
                              StatementContext& context, std::shared_ptr<const Catalog> catalog,
                              bool is_standalone);

}  // namespace quorate
