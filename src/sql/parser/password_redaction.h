#pragma once

#include <string>

namespace quorate {

// Replaces everything from the first password in sql by "<redacted>". sql need not be valid or
// complete, because the text of a failed statement is shown too.
[[nodiscard]] std::string redact_password(std::string sql);

}  // namespace quorate
