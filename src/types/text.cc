#include "types/text.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <cstring>

#include "types/size_limits.h"

namespace quorate {

std::string_view trim_whitespace(std::string_view text) {
  while (!text.empty() && is_whitespace(text.front())) {
    text.remove_prefix(1);
  }
  while (!text.empty() && is_whitespace(text.back())) {
    text.remove_suffix(1);
  }
  return text;
}

std::string convert_to_lower(std::string_view text) {
  return absl::AsciiStrToLower({text.data(), text.size()});
}

std::string convert_to_upper(std::string_view text) {
  return absl::AsciiStrToUpper({text.data(), text.size()});
}

std::size_t find_substring(std::string_view text, std::string_view substring) {
  const void* match = memmem(text.data(), text.size(), substring.data(), substring.size());
  if (match == nullptr) return std::string_view::npos;
  return static_cast<std::size_t>(static_cast<const char*>(match) - text.data());
}

Result<std::vector<std::string_view>> split_string(std::string_view text,
                                                   std::string_view delimiter) {
  std::vector<std::string_view> parts;
  while (true) {
    const std::size_t offset = delimiter.empty() ? text.size() : find_substring(text, delimiter);
    parts.push_back(text.substr(0, offset));
    if (offset >= text.size()) return parts;
    TRY(check_array_size(parts.size()));
    text.remove_prefix(offset + delimiter.size());
  }
}

void append_integer(std::int64_t number, std::string& output, std::size_t minimum_width) {
  const fmt::format_int digits(number);
  if (digits.size() < minimum_width) output.append(minimum_width - digits.size(), '0');
  output.append(digits.data(), digits.size());
}

Failure make_syntax_error(TypeId type, std::string_view text) {
  const TypeInfo& info = get_type_info(type);
  const bool is_temporal =
      info.category == TypeCategory::kDatetime || info.category == TypeCategory::kTimespan;
  return make_error(
      is_temporal ? ErrorCode::kInvalidDatetimeFormat : ErrorCode::kInvalidTextRepresentation,
      "invalid input syntax for type {}: \"{}\"", info.sql_name, text);
}

}  // namespace quorate
