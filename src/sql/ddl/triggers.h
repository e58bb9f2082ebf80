#pragma once

#include <vector>

#include "sql/ddl/catalog_editor.h"

namespace quorate {

// A trigger is a part of its table's definition. So no write that lacks a new trigger can commit
// after it (see Transaction::mark_schema_change).

Result<void> create_trigger(CatalogEditor& editor, const ast::CreateTrigger& statement);
Result<void> change_trigger(CatalogEditor& editor, const ast::ChangeTrigger& statement);
Result<void> enable_triggers(CatalogEditor& editor, TableSchema table,
                             const ast::EnableTriggers& action);

// Returns the triggers that name a column in UPDATE OF or WHEN.
Result<std::vector<const TriggerSchema*>> list_column_triggers(const TableSchema& table,
                                                               std::uint16_t column_index);

}  // namespace quorate
