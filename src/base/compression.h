#pragma once

#include <string>
#include <string_view>

#include "base/codec.h"

namespace quorate {

// Returns one Zstandard frame, with a checksum of data.
[[nodiscard]] std::string compress_bytes(std::string_view data);

// Fails with kDataCorrupted unless frame is a result of compress_bytes for at most 1 GiB.
Result<std::string> decompress_bytes(std::string_view frame);

// The compressed encoding of a T, which must own its strings.
template <typename T>
struct Compressed {
  std::string frame;

  static Compressed compress_value(const T& value) { return {compress_bytes(encode(value))}; }
  [[nodiscard]] Result<T> decompress_value() const {
    return decode<T>(TRY(decompress_bytes(frame)));
  }
};

}  // namespace quorate
