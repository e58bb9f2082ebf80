#pragma once

#include <absl/functional/function_ref.h>

#include "sql/ddl/catalog_editor.h"

namespace quorate {

// Applies an action of ALTER TABLE to one table.
using ActionApplier = absl::FunctionRef<Result<void>(ObjectId table_id, const ast::TableAction&)>;

// Applies action to a table that is partitioned or is a partition, and unless is_only to the
// partitions below it. Fails if the tables would no longer agree.
Result<void> alter_hierarchy(CatalogEditor& editor, const TableSchema& table,
                             const ast::TableAction& action, bool is_only,
                             ActionApplier apply_action);

}  // namespace quorate
