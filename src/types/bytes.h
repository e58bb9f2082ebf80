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

}  // namespace quorate
