#pragma once

// The settings that ALTER ROLE and ALTER DATABASE store for later sessions.

#include <vector>

#include "sql/context/session_context.h"

namespace quorate {

// Executes statement in context.transaction.
Result<DdlResult> set_initial_setting(const ast::SetInitialSetting& statement,
                                      SessionContext& context);

// Returns the settings for a new session of role_id, from the lowest precedence to the highest.
[[nodiscard]] std::vector<SettingValue> list_initial_settings(const Catalog& catalog,
                                                              ObjectId role_id);

}  // namespace quorate
