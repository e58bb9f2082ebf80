#include "sql/parser/password_redaction.h"

#include <re2/re2.h>

namespace quorate {

std::string redact_password(std::string sql) {
  // In a role command, whatever follows the keyword.
  static const RE2 role_option(
      R"((?is)(\b(?:create|alter)\b.*?\b(?:role|user|group)\b.*?password\b).+)", RE2::Latin1);
  // Elsewhere a string, as after a mistyped command.
  static const RE2 string_value(R"((?is)([^']password)(?:\s+[en]|\s+u&|\s*=?\s*)'.*)", RE2::Latin1);
  for (const RE2* pattern : {&string_value, &role_option}) {
    RE2::Replace(&sql, *pattern, R"(\1 <redacted>)");
  }
  return sql;
}

}  // namespace quorate
