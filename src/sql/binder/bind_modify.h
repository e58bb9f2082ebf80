#pragma once

#include "sql/binder/bind_query.h"

namespace quorate::binder {

// Records that the statement changes the table with command. MERGE passes kSelect for its search.
Result<const TableSchema*> resolve_target(StatementState& state, const ast::QualifiedName& name,
                                          QueryCommand command);
[[nodiscard]] const std::string& get_target_name(const ast::TargetTable& target);

Result<BoundQuery> bind_insert(StatementState& state, const Scope& outer,
                               const ast::Insert& insert);
Result<BoundQuery> bind_update(StatementState& state, const Scope& outer,
                               const ast::Update& update);
Result<BoundQuery> bind_delete(StatementState& state, const Scope& outer,
                               const ast::Delete& deletion);

}  // namespace quorate::binder
