#pragma once

// Adding indexes, CHECK constraints and foreign keys to a table that is in the catalog.

#include <span>

#include "sql/ddl/catalog_editor.h"

namespace quorate {

// How the rows that a table already has are checked or indexed.
enum class ExistingRows : std::uint8_t {
  // The statement created the table, or a column that is NULL in every row.
  kNone,
  // By an exclusive scan, which conflicts with every concurrent write.
  kLocked,
  // By a scan of the snapshot. The commit then accounts for concurrent writes (schema_proposal.h).
  kUnlocked,
  // By a PostCommitTask, while other transactions write the table.
  kOnline,
};

// Chooses kUnlocked inside a larger transaction, and otherwise kOnline if the table is too large to
// lock for a moment.
Result<ExistingRows> choose_existing_rows(CatalogEditor& editor, const TableSchema& table,
                                          bool is_standalone);

// Returns the mode for a scan of table in this transaction, which is unlocked unless kLocked.
ReadMode prepare_scan(CatalogEditor& editor, const TableSchema& table, ExistingRows existing_rows);

// Returns the index that definition describes, without a tree. For a primary key, also makes the
// columns of table NOT NULL.
Result<IndexSchema> define_index(CatalogEditor& editor, TableSchema& table,
                                 const ast::IndexDefinition& definition);

// A primary key always rewrites the table in this transaction.
Result<void> add_constraint(CatalogEditor& editor, ObjectId table_id,
                            const ast::ConstraintDefinition& definition,
                            ExistingRows existing_rows);

// As PostgreSQL does in CREATE TABLE and ADD COLUMN, keeps one of the UNIQUE and PRIMARY KEY
// constraints with equal columns.
[[nodiscard]] std::vector<ast::ConstraintDefinition> merge_equal_keys(
    std::span<const ast::ConstraintDefinition> definitions);

// Adds foreign keys last, because they can refer to the indexes.
Result<void> add_constraints(CatalogEditor& editor, ObjectId table_id,
                             std::span<const ast::ConstraintDefinition> definitions,
                             ExistingRows existing_rows);

// Turns a unique index into a constraint. A primary key rewrites the table in this transaction.
Result<void> add_index_constraint(CatalogEditor& editor, const TableSchema& old_table,
                                  const ast::AddIndexConstraint& action);

Result<void> create_index(CatalogEditor& editor, const ast::CreateIndex& statement,
                          bool is_standalone);

// Checks the existing rows against a CHECK constraint or foreign key that is not validated.
Result<void> validate_constraint(CatalogEditor& editor, ConstraintId constraint,
                                 ExistingRows existing_rows);

// Makes the commit wait until every writer enforces the foreign key on changes to parent, and then
// sets its is_propagated flag.
void propagate_foreign_key(CatalogEditor& editor, ConstraintId constraint,
                           const TableSchema& parent);

// Returns the is_readable or is_validated flag of a constraint, or nullptr if table lacks it.
bool* find_completion_flag(TableSchema& table, ObjectId constraint_id);

// Fails with kDuplicateObject if table has a constraint called name.
Result<void> check_constraint_name(const TableSchema& table, std::string_view name);

// Calls analyze_index_expressions, and fails unless every key of index has an ordering.
Result<void> resolve_key_types(StatementContext& context, const TableSchema& table,
                               IndexSchema& index);

// Fails unless the columns of a foreign key can be looked up in the parent index.
Result<void> check_key_types(const TableSchema& child, const ForeignKey& foreign_key,
                             IndexReference parent);

// Moves the foreign keys on or to the given columns to the end of the creation order, in which they
// are enforced. PostgreSQL recreates them when the type of such a column changes.
Result<void> renumber_foreign_keys(CatalogEditor& editor, ObjectId table_id,
                                   std::span<const std::uint16_t> column_indexes);
// Returns the current id of a constraint whose online validation is in progress.
[[nodiscard]] ObjectId resolve_renumbered_id(const Catalog& catalog, ConstraintId constraint);

}  // namespace quorate
