#pragma once

#include <string_view>

namespace quorate {

// Returns the regproc value for a regprocedure value: the part before the parameter types.
[[nodiscard]] inline std::string_view get_signature_name(std::string_view signature) {
  bool is_quoted = false;
  for (std::size_t index = 0; index < signature.size(); ++index) {
    if (signature[index] == '"') is_quoted = !is_quoted;
    if (signature[index] == '(' && !is_quoted) return signature.substr(0, index);
  }
  return signature;
}

}  // namespace quorate
