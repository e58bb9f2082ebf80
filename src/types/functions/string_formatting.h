#pragma once

#include <string>
#include <string_view>

namespace quorate {

// Adds double quotes unless name is a lower-case identifier that is not a keyword.
[[nodiscard]] std::string quote_identifier(std::string_view name);

[[nodiscard]] std::string quote_literal(std::string_view text);

}  // namespace quorate
