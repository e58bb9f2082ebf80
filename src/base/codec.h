#pragma once

// The binary encoding of messages and stored records, derived from their type definitions:
//
//   integer, enum, bool    LEB128 (signed integers are zigzag-encoded first)
//   string, string_view    size, bytes
//   vector                 size, elements
//   array, aggregate       elements or fields in declaration order
//   optional               bool, value if present
//   variant                alternative index, value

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

// Appends the encoding of value to output.
template <typename T>
void encode_to(std::string& output, const T& value) {
  if constexpr (std::is_enum_v<T>) {
    encode_to(output, static_cast<std::underlying_type_t<T>>(value));
  } else if constexpr (std::signed_integral<T>) {
    const auto shifted = static_cast<std::uint64_t>(value) << 1U;
    encode_to(output, value < 0 ? ~shifted : shifted);
  } else if constexpr (std::unsigned_integral<T>) {
    std::uint64_t remainder = value;
    for (; remainder >= 0x80; remainder >>= 7U) {
      output.push_back(static_cast<char>(remainder | 0x80U));
    }
    output.push_back(static_cast<char>(remainder));
  } else if constexpr (ByteString<T>) {
    encode_to(output, value.size());
    output.append(value);
  } else if constexpr (kIsInstanceOf<T, std::optional>) {
    encode_to(output, value.has_value());
    if (value) encode_to(output, *value);
  } else if constexpr (kIsInstanceOf<T, std::variant>) {
    encode_to(output, value.index());
    std::visit([&](const auto& alternative) { encode_to(output, alternative); }, value);
  } else if constexpr (requires { value.begin(); }) {
    if constexpr (!requires { std::tuple_size<T>::value; }) encode_to(output, value.size());
    for (const auto& element : value) {
      encode_to(output, element);
    }
  } else {
    boost::pfr::for_each_field(value, [&](const auto& field) { encode_to(output, field); });
  }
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
    for (unsigned shift = 0;; shift += 7) {
      if (input_.empty() || shift >= 64) return false;
      const auto byte = static_cast<std::uint8_t>(input_.front());
      input_.remove_prefix(1);
      number |= static_cast<std::uint64_t>(byte & 0x7FU) << shift;
      if (byte < 0x80) break;
    }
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
