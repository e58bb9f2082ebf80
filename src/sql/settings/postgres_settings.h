#pragma once

#include <string_view>

namespace quorate {

// Returns whether PostgreSQL 15 has a built-in setting called name, ignoring case.
[[nodiscard]] bool is_postgres_setting(std::string_view name);

}  // namespace quorate
