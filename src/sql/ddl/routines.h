#pragma once

#include "sql/ddl/catalog_editor.h"

namespace quorate {

Result<void> create_routine(CatalogEditor& editor, const ast::CreateRoutine& statement);
Result<void> alter_routine(CatalogEditor& editor, const ast::AlterRoutine& statement);
Result<void> drop_routines(CatalogEditor& editor, const ast::DropRoutines& statement);

// Fails with kUndefinedFunction, kAmbiguousFunction or kWrongObjectType.
Result<const RoutineSchema*> resolve_routine(const StatementContext& context,
                                             const ast::RoutineName& name);

}  // namespace quorate
