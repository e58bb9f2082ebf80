#pragma once

// Finds what a transaction removes from a committed table.

#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/catalog/used_trees.h"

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

// Returns table, the partitioned tables above it and the partitions below it: every table through
// which a statement can reach a row of table.
[[nodiscard]] std::vector<const TableSchema*> list_overlapping_tables(const Catalog& catalog,
                                                                      const TableSchema& table);

// Returns whether uses has a read of one of those.
[[nodiscard]] bool has_read_overlapping_table(const UsedTrees& uses, const Catalog& catalog,
                                              const TableSchema& table);

// Returns the sequences from which the effective defaults of table, or of a partitioned table above
// it, can take values. A nextval whose argument is no regclass literal counts for every sequence.
Result<std::vector<const SequenceSchema*>> list_default_sequences(const Catalog& catalog,
                                                                  const TableSchema& table);

// Returns the sequence that the users of old_sequence get from catalog, by name or else by id, or
// nullptr.
[[nodiscard]] const SequenceSchema* find_successor_sequence(const Catalog& old_catalog,
                                                            const SequenceSchema& old_sequence,
                                                            const Catalog& catalog);

// Returns whether the rows of old_table, or of the table that has taken its name, can now get their
// values from a new or restarted sequence.
Result<bool> has_replaced_counter(const Catalog& old_catalog, const TableSchema& old_table,
                                  const Catalog& catalog);

// Returns whether the change from old_table to table drops a column, and with it a constraint that
// committed_table lacks.
[[nodiscard]] bool drops_newly_constrained_column(const TableSchema& committed_table,
                                                  const TableSchema& old_table,
                                                  const TableSchema& table);

}  // namespace quorate
