#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "types/bytes.h"
#include "types/type.h"
#include "types/value.h"

// Compact encoding of non-null values in stored rows. The row format records NULLs and carries the
// format version. The encoding depends on the typmod, so a value must already be cast to the exact
// Type, and must be read with the Type that wrote it.

namespace quorate {

// No SmallDecimal has this coefficient.
inline constexpr std::int64_t kNanCoefficient = std::numeric_limits<std::int64_t>::min();

// Returns the scale, if every number of the type is a SmallDecimal with that scale.
[[nodiscard]] std::optional<int> get_fixed_scale(Type type);

// Fixed-width types and numeric(p, s) with p <= 18 have no length prefix (docs/types.md).
void append_stored(Type type, const Value& value, std::string& row);

// Consumes one value from the front of row. Fails with kDataCorrupted on malformed bytes.
Result<Value> read_stored(Type type, std::string_view& row);

// Like read_stored, for scans: it examines the type once, and decodes the common types inline.
class StoredValueDecoder {
 public:
  explicit StoredValueDecoder(Type type);

  // encoding is exactly one value. Reuses the allocation of value.
  [[gnu::always_inline]] Result<void> decode_value(std::string_view encoding, Value& value) const {
    if (decode_common_value(encoding, value)) [[likely]] {
      return {};
    }
    return decode_any_value(encoding, value);
  }

 private:
  enum class Format : std::uint8_t { kInt32, kInt64, kCoefficient, kString, kOther };

  // Returns false for the other formats, for rare values, and for malformed bytes.
  [[gnu::always_inline]] bool decode_common_value(std::string_view encoding, Value& value) const {
    ByteReader reader(encoding);
    if (format_ == Format::kInt32) {
      value = Value::from_integer(reader.read_big_endian<std::int32_t>());
    } else if (format_ == Format::kInt64) {
      value = Value::from_integer(reader.read_big_endian<std::int64_t>());
    } else if (format_ == Format::kCoefficient) {
      const auto coefficient = reader.read_big_endian<std::int64_t>();
      if (coefficient == kNanCoefficient) return false;
      value = Value::from_small_decimal({.coefficient = coefficient, .scale = scale_});
    } else if (format_ == Format::kString) {
      value.assign_string(read_sized(reader));
    } else {
      return false;
    }
    return !reader.has_failed();
  }

  Result<void> decode_any_value(std::string_view encoding, Value& value) const;

  Type type_;
  Format format_ = Format::kOther;
  // For kCoefficient.
  std::int32_t scale_ = 0;
};

}  // namespace quorate
