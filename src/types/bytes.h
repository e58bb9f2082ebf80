#pragma once

#include <array>
#include <bit>
#include <boost/endian/conversion.hpp>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>

namespace quorate {

// Appends the low byte_count bytes of bits, most significant first. Requires byte_count <= 8.
inline void append_low_bytes(std::uint64_t bits, std::size_t byte_count, std::string& output) {
  const auto bytes = std::bit_cast<std::array<char, 8>>(boost::endian::native_to_big(bits));
  output.append(std::string_view(bytes.data(), bytes.size()).substr(bytes.size() - byte_count));
}

template <typename T>
void append_big_endian(T number, std::string& output) {
  std::array<unsigned char, sizeof(T)> bytes{};
  boost::endian::endian_store<T, sizeof(T), boost::endian::order::big>(bytes.data(), number);
  output.append(std::bit_cast<std::array<char, sizeof(T)>>(bytes).data(), sizeof(T));
}

// Returns the first 8 bytes, padded with zeros, as a number. Of two strings whose numbers differ,
// the one with the lower number is first in memcmp order.
[[nodiscard]] inline std::uint64_t load_sort_prefix(std::string_view bytes) {
  std::uint64_t prefix = 0;
  if (bytes.size() >= sizeof(prefix)) {
    std::memcpy(&prefix, bytes.data(), sizeof(prefix));
    return boost::endian::big_to_native(prefix);
  }
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    prefix |= std::uint64_t{static_cast<std::uint8_t>(bytes[index])} << (56 - 8 * index);
  }
  return prefix;
}

// Reads fields from the front of a byte string. Reading beyond the end yields zeros and marks the
// reader as failed, so that a decoder checks once, after its last field.
class ByteReader {
 public:
  explicit ByteReader(std::string_view bytes) : remainder_(bytes) {}

  std::string_view read_bytes(std::size_t count) {
    if (count > remainder_.size()) mark_failed();
    const std::string_view bytes = remainder_.substr(0, count);
    remainder_.remove_prefix(bytes.size());
    return bytes;
  }

  template <typename T>
  T read_big_endian() {
    if (remainder_.size() < sizeof(T)) [[unlikely]] {
      mark_failed();
      return {};
    }
    std::array<unsigned char, sizeof(T)> bytes{};
    std::memcpy(bytes.data(), &remainder_.front(), sizeof(T));
    remainder_.remove_prefix(sizeof(T));
    return boost::endian::endian_load<T, sizeof(T), boost::endian::order::big>(bytes.data());
  }

  void mark_failed() {
    has_failed_ = true;
    remainder_ = {};
  }

  [[nodiscard]] bool has_failed() const { return has_failed_; }
  [[nodiscard]] std::string_view get_remainder() const { return remainder_; }

 private:
  std::string_view remainder_;
  bool has_failed_ = false;
};

// Appends the size of bytes as a varint, then bytes.
inline void append_sized(std::string_view bytes, std::string& output) {
  std::size_t size = bytes.size();
  for (; size >= 0x80; size >>= 7U) {
    output += static_cast<char>(size | 0x80U);
  }
  output += static_cast<char>(size);
  output += bytes;
}

inline std::string_view read_sized(ByteReader& reader) {
  std::size_t size = 0;
  for (unsigned shift = 0; shift < 35; shift += 7) {
    const std::size_t byte = reader.read_big_endian<std::uint8_t>();
    size |= (byte & 0x7FU) << shift;
    if (byte < 0x80) return reader.read_bytes(size);
  }
  reader.mark_failed();
  return {};
}

}  // namespace quorate
