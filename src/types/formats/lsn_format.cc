#include "types/formats/lsn_format.h"

#include <re2/re2.h>

namespace quorate {

Result<std::uint64_t> parse_lsn(std::string_view text) {
  static const RE2 kPattern("([0-9a-fA-F]{1,8})/([0-9a-fA-F]{1,8})");
  std::uint64_t high = 0;
  std::uint64_t low = 0;
  if (RE2::FullMatch(text, kPattern, RE2::Hex(&high), RE2::Hex(&low))) return (high << 32U) | low;
  return make_error(ErrorCode::kInvalidTextRepresentation,
                    R"(invalid input syntax for type pg_lsn: "{}")", text);
}

std::string format_lsn(std::uint64_t lsn) {
  return fmt::format("{:X}/{:X}", lsn >> 32U, static_cast<std::uint32_t>(lsn));
}

}  // namespace quorate
