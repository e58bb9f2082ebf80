#pragma once

#include <cstdint>
#include <span>

namespace quorate {

enum class ValueFormat : std::uint8_t { kText = 0, kBinary = 1 };

// As on the wire: no element means all text, and one element applies to every value.
using FormatList = std::span<const ValueFormat>;

inline ValueFormat get_format(FormatList formats, std::size_t index) {
  if (formats.empty()) return ValueFormat::kText;
  return formats[formats.size() == 1 ? 0 : index];
}

}  // namespace quorate
