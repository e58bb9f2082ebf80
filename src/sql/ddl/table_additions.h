#pragma once

// Compares a table that a transaction has changed with its committed definition.

#include <vector>

#include "sql/catalog/catalog.h"

namespace quorate {

struct TableAdditions {
  // In the form of SchemaProposal::catalog.
  TableSchema table;
  // New foreign keys that are not in table, because one of their columns is NULL in every row that
  // another transaction can write.
  std::vector<ForeignKey> keys_on_new_columns;
};

// Returns the committed definition of table, or nullptr if it has none with the same rows.
[[nodiscard]] const TableSchema* find_committed_table(const Catalog& old_catalog,
                                                      const TableSchema& table);

// Returns whether old_catalog has the tree of index.
[[nodiscard]] bool is_index_committed(const Catalog& old_catalog, IndexReference index);

// Returns a key of old_catalog that requires the same as constraint, or nullptr.
[[nodiscard]] const ForeignKey* find_equivalent_key(const Catalog& old_catalog,
                                                    const Catalog& catalog,
                                                    ForeignKeyReference constraint);

// Returns table with only its committed indexes, and without other constraints.
[[nodiscard]] TableSchema remove_additions(const Catalog& old_catalog, const TableSchema& table);

// Omits incomplete indexes and constraints.
[[nodiscard]] TableAdditions find_additions(const Catalog& old_catalog, const TableSchema& table);

}  // namespace quorate
