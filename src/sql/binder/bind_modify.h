#pragma once

#include "sql/binder/bind_query.h"

namespace quorate::binder {

Result<BoundQuery> bind_insert(StatementState& state, const Scope& outer,
                               const ast::Insert& insert);
Result<BoundQuery> bind_update(StatementState& state, const Scope& outer,
                               const ast::Update& update);
Result<BoundQuery> bind_delete(StatementState& state, const Scope& outer,
                               const ast::Delete& deletion);

}  // namespace quorate::binder
