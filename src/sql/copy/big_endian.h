#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <boost/endian/conversion.hpp>
#include <concepts>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

// Network byte order, as used by the binary COPY format and the protocol around it.

namespace quorate {

// Reads the start of bytes, which must be long enough.
template <std::integral Integer>
[[nodiscard]] Integer load_big_endian(std::string_view bytes) {
  Integer value = 0;
  std::copy_n(bytes.begin(), sizeof(value), std::bit_cast<char*>(&value));
  return boost::endian::big_to_native(value);
}

template <std::integral Integer>
void store_big_endian(Integer value, char* bytes) {
  boost::endian::native_to_big_inplace(value);
  std::memcpy(bytes, &value, sizeof(value));
}

template <std::integral Integer>
void append_big_endian(Integer value, std::string& output) {
  std::array<char, sizeof(value)> bytes{};
  store_big_endian(value, bytes.data());
  output.append(bytes.data(), bytes.size());
}

// Appends what append_content appends to output, preceded by its size as a 32-bit integer.
template <std::invocable AppendContent>
void append_with_length(std::string& output, AppendContent append_content) {
  append_big_endian<std::int32_t>(0, output);
  const std::size_t start = output.size();
  append_content();
  store_big_endian(static_cast<std::int32_t>(output.size() - start),
                   &output[start - sizeof(std::int32_t)]);
}

// Stands for NULL where the length of a value is expected.
inline constexpr std::int32_t kNullLength = -1;

}  // namespace quorate
