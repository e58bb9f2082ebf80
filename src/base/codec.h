#pragma once

// The binary encoding of messages and stored records, derived from their type definitions:
//
//   integer, enum, bool    LEB128 (signed integers are zigzag-encoded first)
//   WideInteger            LEB128
//   string, string_view    size, bytes
//   vector                 size, elements
//   array, aggregate       elements or fields in declaration order
//   optional               bool, value if present
//   variant                alternative index, value
//
// A stored record that has gained an optional field defines encode_fields and decode_fields.

#include <array>
#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>
#include <concepts>
#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>
#include <variant>
#include <vector>

#include "base/result.h"

namespace quorate {

template <typename T, template <typename...> typename Template>
inline constexpr bool kIsInstanceOf = false;
template <template <typename...> typename Template, typename... Arguments>
inline constexpr bool kIsInstanceOf<Template<Arguments...>, Template> = true;

template <typename T>
concept ByteString = std::same_as<T, std::string> || std::same_as<T, std::string_view>;

inline constexpr std::size_t kMaxIntegerBytes = 10;

// An unsigned integer of 128 bits. It can replace a stored one of 64 bits, whose encoding it
// extends.
struct WideInteger {
  std::uint64_t low = 0;
  std::uint64_t high = 0;
};

// Writes consecutive values. It collects small ones in a buffer, because every append to a string
// checks and updates its size.
class Encoder {
 public:
  // NOLINTNEXTLINE(*-member-init): buffer_ needs no initialization.
  explicit Encoder(std::string& output) : output_(output) {}
  Encoder(const Encoder&) = delete;
  Encoder& operator=(const Encoder&) = delete;
  ~Encoder() { flush(); }

  template <typename T>
  void write(const T& value) {
    if constexpr (std::is_enum_v<T>) {
      write(static_cast<std::underlying_type_t<T>>(value));
    } else if constexpr (std::signed_integral<T>) {
      const auto shifted = static_cast<std::uint64_t>(value) << 1U;
      write_integer(value < 0 ? ~shifted : shifted);
    } else if constexpr (std::unsigned_integral<T>) {
      write_integer(value);
    } else if constexpr (std::derived_from<T, WideInteger>) {
      write_wide_integer(value);
    } else if constexpr (requires { value.encode_fields(*this); }) {
      value.encode_fields(*this);
    } else if constexpr (ByteString<T>) {
      write_integer(value.size());
      write_bytes(value);
    } else if constexpr (kIsInstanceOf<T, std::optional>) {
      write(value.has_value());
      if (value) write(*value);
    } else if constexpr (kIsInstanceOf<T, std::variant>) {
      write(value.index());
      std::visit([&](const auto& alternative) { this->write(alternative); }, value);
    } else if constexpr (requires { value.begin(); }) {
      if constexpr (!requires { std::tuple_size<T>::value; }) write(value.size());
      for (const auto& element : value) {
        write(element);
      }
    } else {
      boost::pfr::for_each_field(value, [&](const auto& field) { this->write(field); });
    }
  }

 private:
  void write_integer(std::uint64_t number) {
    if (size_ > buffer_.size() - kMaxIntegerBytes) flush();
    char* end = buffer_.data() + size_;
    for (; number >= 0x80; number >>= 7U) {
      *end++ = static_cast<char>(number | 0x80U);
    }
    *end++ = static_cast<char>(number);
    size_ = end - buffer_.data();
  }

  void write_wide_integer(const WideInteger& number) {
    auto [low, high] = number;
    for (; high != 0; high >>= 7U) {
      const auto byte = static_cast<char>(low | 0x80U);
      write_bytes({&byte, 1});
      low = (low >> 7U) | (high << 57U);
    }
    write_integer(low);
  }

  void write_bytes(std::string_view bytes) {
    if (bytes.size() <= buffer_.size() - size_) {
      size_ += bytes.copy(buffer_.data() + size_, bytes.size());
    } else {
      flush();
      output_.append(bytes);
    }
  }

  void flush() { output_.append(buffer_.data(), std::exchange(size_, 0)); }

  std::string& output_;
  std::size_t size_ = 0;
  std::array<char, 512> buffer_;
};

// Appends the encoding of value to output.
template <typename T>
void encode_to(std::string& output, const T& value) {
  Encoder(output).write(value);
}

template <typename T>
[[nodiscard]] std::string encode(const T& value) {
  std::string output;
  encode_to(output, value);
  return output;
}

// Reads consecutive values. A decoded string_view points into the input.
class Decoder {
 public:
  explicit Decoder(std::string_view input) : input_(input) {}

  // Returns false if the input is malformed or truncated; value is then unspecified.
  template <typename T>
  [[nodiscard]] bool read(T& value) {
    if constexpr (std::is_enum_v<T>) {
      std::underlying_type_t<T> number{};
      const bool is_valid = read(number);
      value = static_cast<T>(number);
      return is_valid;
    } else if constexpr (std::integral<T>) {
      return read_integer(value);
    } else if constexpr (std::derived_from<T, WideInteger>) {
      return read_wide_integer(value);
    } else if constexpr (requires { value.decode_fields(*this); }) {
      return value.decode_fields(*this);
    } else if constexpr (ByteString<T>) {
      std::size_t size = 0;
      if (!read_size(size)) return false;
      value = input_.substr(0, size);
      input_.remove_prefix(size);
      return true;
    } else if constexpr (kIsInstanceOf<T, std::optional>) {
      bool is_present = false;
      value.reset();
      return read(is_present) && (!is_present || read(value.emplace()));
    } else if constexpr (kIsInstanceOf<T, std::variant>) {
      std::size_t index = 0;
      if (!read(index) || index >= std::variant_size_v<T>) return false;
      return boost::mp11::mp_with_index<std::variant_size_v<T>>(
          index, [&](auto constant) { return this->read(value.template emplace<constant>()); });
    } else if constexpr (requires { value.begin(); }) {
      return read_elements(value);
    } else {
      bool is_valid = true;
      boost::pfr::for_each_field(value,
                                 [&](auto& field) { is_valid = is_valid && this->read(field); });
      return is_valid;
    }
  }

  [[nodiscard]] std::string_view get_remainder() const { return input_; }
  [[nodiscard]] bool is_at_end() const { return input_.empty(); }

 private:
  template <std::integral T>
  bool read_integer(T& value) {
    std::uint64_t number = 0;
    std::size_t size = 0;
    for (std::uint8_t byte = 0x80; byte >= 0x80; ++size) {
      if (size == input_.size() || size == kMaxIntegerBytes) return false;
      byte = static_cast<std::uint8_t>(input_[size]);
      number |= static_cast<std::uint64_t>(byte & 0x7FU) << (7 * size);
    }
    input_.remove_prefix(size);
    if constexpr (std::signed_integral<T>) {
      const auto decoded =
          static_cast<std::int64_t>((number & 1U) != 0 ? ~(number >> 1U) : number >> 1U);
      value = static_cast<T>(decoded);
      return value == decoded;
    } else {
      value = static_cast<T>(number);
      return number <= std::numeric_limits<T>::max();
    }
  }

  bool read_wide_integer(WideInteger& value) {
    value = {};
    for (unsigned shift = 0; shift < 128 && !input_.empty(); shift += 7) {
      const auto byte = static_cast<std::uint8_t>(input_.front());
      input_.remove_prefix(1);
      const std::uint64_t bits = byte & 0x7FU;
      if (shift < 64) value.low |= bits << shift;
      if (shift > 57) value.high |= shift < 64 ? bits >> (64 - shift) : bits << (shift - 64);
      if (byte < 0x80) return true;
    }
    return false;
  }

  // Every element takes at least one byte, which bounds allocation by the input size.
  bool read_size(std::size_t& size) { return read_integer(size) && size <= input_.size(); }

  template <typename Container>
  bool read_elements(Container& container) {
    if constexpr (!requires { std::tuple_size<Container>::value; }) {
      std::size_t size = 0;
      if (!read_size(size)) return false;
      container.resize(size);
    }
    for (auto& element : container) {
      if (!read(element)) return false;
    }
    return true;
  }

  std::string_view input_;
};

// Decodes one value that spans the whole input.
template <typename T>
Result<T> decode(std::string_view input) {
  Result<T> result;
  Decoder decoder(input);
  if (!decoder.read(*result) || !decoder.is_at_end()) {
    result = make_error(ErrorCode::kDataCorrupted, "malformed encoding at offset {} of {} bytes",
                        input.size() - decoder.get_remainder().size(), input.size());
  }
  return result;
}

}  // namespace quorate
