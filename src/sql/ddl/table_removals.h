#pragma once

// Finds what a transaction removes from a committed table.

#include <vector>

#include "sql/catalog/catalog.h"

namespace quorate {

struct TableRemovals {
  // Those of the clustered index and of the maintained secondary ones.
  std::vector<TreeId> dropped_trees;
  // The stored rows, or one of their columns, are no longer part of any table.
  bool discards_data = false;
  // The name of the table, or of one of its columns, now refers to other stored data.
  bool reuses_name = false;
  // A partitioned table that remains has lost these rows. That counts as both of the above.
  bool leaves_partitioned_table = false;
};

// old_table is in old_catalog, and catalog has the changes of the transaction.
[[nodiscard]] TableRemovals find_removals(const Catalog& old_catalog, const TableSchema& old_table,
                                          const Catalog& catalog);

// Returns the sequences that the defaults of table name.
Result<std::vector<const SequenceSchema*>> list_default_sequences(const Catalog& catalog,
                                                                  const TableSchema& table);

// Returns whether a column of old_table, or of the table that has taken its name, now takes its
// default from a new or restarted sequence.
Result<bool> has_replaced_counter(const Catalog& old_catalog, const TableSchema& old_table,
                                  const Catalog& catalog);

}  // namespace quorate
