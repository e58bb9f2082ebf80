#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "types/type.h"
#include "types/value.h"

// Compact encoding of non-null values in stored rows. The row format records NULLs and carries the
// format version. The encoding depends on the typmod, so a value must already be cast to the exact
// Type, and must be read with the Type that wrote it.

namespace quorate {

// Returns the size that every value of the type has, if there is one. numeric(p, s) with p <= 18
// takes 8 bytes. Other values are a varint length followed by that many bytes.
[[nodiscard]] std::optional<std::size_t> get_fixed_stored_size(Type type);

void append_stored(Type type, const Value& value, std::string& row);

// Both consume one value from the front of row, and fail with kDataCorrupted on malformed bytes.
Result<Value> read_stored(Type type, std::string_view& row);
Result<void> skip_stored(Type type, std::string_view& row);

// Like read_stored, for scans: the caller has delimited the encoding, and value is reused.
Result<void> decode_stored(Type type, std::string_view encoding, Value& value);

}  // namespace quorate
