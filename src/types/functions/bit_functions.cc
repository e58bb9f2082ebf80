#include <algorithm>
#include <bit>
#include <functional>

#include "types/formats/bit_format.h"
#include "types/functions/registry.h"

namespace quorate {
namespace {

using enum TypeId;
using std::string_view;

template <auto kCombine>
Result<std::string> combine_bits(string_view left, string_view right) {
  if (left.size() != right.size()) return make_bit_length_error(right.size(), left.size());
  std::string result(left);
  std::ranges::transform(left, right, result.begin(), [](char first, char second) {
    return kCombine(first == '1', second == '1') ? '1' : '0';
  });
  return result;
}

// A negative distance shifts to the right.
std::string shift_left(string_view bits, std::int64_t distance) {
  const std::string zeros(std::min<std::size_t>(std::abs(distance), bits.size()), '0');
  return distance < 0 ? zeros + std::string(bits.substr(0, bits.size() - zeros.size()))
                      : std::string(bits.substr(zeros.size())) + zeros;
}

// A byte of a bytea holds eight bits. One of a bit string, '0' or '1', holds one, as its lowest.
template <int kBitsPerByte>
Result<int> get_bit(string_view bytes, std::int64_t index) {
  const std::int64_t bit_count = std::ssize(bytes) * kBitsPerByte;
  if (index >= 0 && index < bit_count)
    return (bytes[index / kBitsPerByte] >> (index % kBitsPerByte)) & 1;
  return make_error(ErrorCode::kArraySubscriptError, "bit index {} out of valid range, 0..{}",
                    index, bit_count - 1);
}

template <int kBitsPerByte>
Result<std::string> set_bit(string_view bytes, std::int64_t index, std::int64_t bit) {
  const int old_bit = TRY(get_bit<kBitsPerByte>(bytes, index));
  if (bit != 0 && bit != 1)
    return make_error(ErrorCode::kInvalidParameterValue, "new bit must be 0 or 1, not {}", bit);
  std::string result(bytes);
  char& byte = result[index / kBitsPerByte];
  if (bit != old_bit) byte = static_cast<char>(byte ^ (1 << (index % kBitsPerByte)));
  return result;
}

std::int64_t count_byte_bits(string_view bytes) {
  std::int64_t count = 0;
  for (const char byte : bytes) {
    count += std::popcount(static_cast<std::uint8_t>(byte));
  }
  return count;
}

}  // namespace

void register_bit_functions(Registry& registry) {
  registry.add_operator("&", {kBit, kBit}, kBit, adapt<combine_bits<std::logical_and{}>>());
  registry.add_operator("|", {kBit, kBit}, kBit, adapt<combine_bits<std::logical_or{}>>());
  registry.add_operator("#", {kBit, kBit}, kBit, adapt<combine_bits<std::not_equal_to{}>>());
  registry.add_operator("~", {kBit}, kBit, adapt([](string_view bits) {
                          return combine_bits<std::not_equal_to{}>(bits,
                                                                   std::string(bits.size(), '1'));
                        }));
  registry.add_operator("<<", {kBit, kInt4}, kBit, adapt<shift_left>());
  registry.add_operator(
      ">>", {kBit, kInt4}, kBit,
      adapt([](string_view bits, std::int64_t distance) { return shift_left(bits, -distance); }));
  registry.add_operator("||", {kVarbit, kVarbit}, kVarbit,
                        adapt([](string_view left, string_view right) {
                          return std::string(left) + std::string(right);
                        }));
  for (const string_view name : {"length", "bit_length"}) {
    registry.add_function(name, {kBit}, kInt4, adapt([](string_view bits) { return bits.size(); }));
  }
  registry.add_function("octet_length", {kBit}, kInt4,
                        adapt([](string_view bits) { return (bits.size() + 7) / 8; }));
  registry.add_function("bit_count", {kBit}, kInt8,
                        adapt([](string_view bits) { return std::ranges::count(bits, '1'); }));
  registry.add_function("position", {kBit, kBit}, kInt4,
                        adapt([](string_view bits, string_view part) {
                          return bits.empty() ? 0 : bits.find(part) + 1;
                        }));
  registry.add_function("bit_count", {kBytea}, kInt8, adapt<count_byte_bits>());
  registry.add_function("get_bit", {kBit, kInt4}, kInt4, adapt<get_bit<1>>());
  registry.add_function("get_bit", {kBytea, kInt8}, kInt4, adapt<get_bit<8>>());
  registry.add_function("set_bit", {kBit, kInt4, kInt4}, kBit, adapt<set_bit<1>>());
  registry.add_function("set_bit", {kBytea, kInt8, kInt4}, kBytea, adapt<set_bit<8>>());
}

}  // namespace quorate
