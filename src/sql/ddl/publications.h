#pragma once

#include <span>

#include "sql/ddl/catalog_editor.h"

namespace quorate {

Result<void> define_publication(CatalogEditor& editor, const ast::DefinePublication& statement);
Result<void> drop_publications(CatalogEditor& editor, const ast::DropPublications& statement);

// Returns nullptr unless every table records all its changes, whatever the publications include.
[[nodiscard]] const ObjectOption* find_full_recording(const Catalog& catalog);
Result<void> set_full_recording(CatalogEditor& editor, bool is_enabled);

Result<void> set_replica_identity(CatalogEditor& editor, TableSchema table,
                                  const ast::SetReplicaIdentity& action);

// Sets the fields of table, which is about to be stored, that follow from the publications, and
// stores a new PublishedTable if the last one is outdated. Returns whether it has changed them.
Result<bool> update_published_table(CatalogEditor& editor, TableSchema& table);

// Applies update_published_table to every table.
Result<void> update_published_tables(CatalogEditor& editor);

// Returns whether the statement has changed more of a partitioned table than its list of
// partitions. The descriptions of its partitions can then be outdated.
[[nodiscard]] bool has_changed_partitioned_table(CatalogEditor& editor, const Catalog& old_catalog);

// Fails if the WHERE clause of a publication reads the column. A conversion of its values would
// move rows out of that condition, and no consumer would be told.
Result<void> check_not_filtered(StatementContext& context, const TableSchema& table,
                                std::uint16_t column_index);

// Removes the object id from every publication. Only an id that can be reused needs that.
Result<void> remove_publication_member(CatalogEditor& editor, ObjectId id);

// Call before the table with the renamed column is stored.
Result<void> rename_filtered_column(CatalogEditor& editor, ObjectId table_id,
                                    std::string_view old_name, std::string_view new_name);

// Adds the truncation of those of tables that are published to the changes of the transaction.
Result<void> record_truncation(StatementContext& context,
                               std::span<const TableSchema* const> tables,
                               const ast::Truncate& statement);

}  // namespace quorate
