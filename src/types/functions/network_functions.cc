#include <algorithm>
#include <functional>
#include <ranges>

#include "types/formats/network_format.h"
#include "types/functions/registry.h"

namespace quorate {
namespace {

using enum TypeId;
using std::string_view;

// Returns whether the shorter prefix is one of both addresses, and kCompare holds for the lengths.
template <auto kCompare>
bool test_overlap(string_view left_value, string_view right_value) {
  NetworkAddress left = NetworkAddress::decode(left_value);
  NetworkAddress right = NetworkAddress::decode(right_value);
  if (!kCompare(left.prefix_length, right.prefix_length)) return false;
  left.prefix_length = right.prefix_length = std::min(left.prefix_length, right.prefix_length);
  return left.fill_host_bits(false).bytes == right.fill_host_bits(false).bytes;
}

template <bool kHostBit>
std::string fill_host_bits(string_view value) {
  return NetworkAddress::decode(value).fill_host_bits(kHostBit).encode();
}

template <bool kIsHostMask>
std::string make_mask(string_view value) {
  NetworkAddress address = NetworkAddress::decode(value);
  std::ranges::fill(address.bytes, kIsHostMask ? '\0' : '\xFF');
  return NetworkAddress{address.fill_host_bits(kIsHostMask).bytes, address.get_bit_count()}
      .encode();
}

// A length of -1 stands for the whole address.
Result<std::string> set_prefix_length(string_view value, std::int64_t length, const Call& call) {
  NetworkAddress address = NetworkAddress::decode(value);
  if (length < -1 || std::cmp_greater(length, address.get_bit_count())) {
    return make_error(ErrorCode::kInvalidParameterValue, "invalid mask length: {}", length);
  }
  address.prefix_length = length == -1 ? address.get_bit_count() : length;
  return (call.signature.result_type.id == kCidr ? address.fill_host_bits(false) : address)
      .encode();
}

Result<void> check_same_family(const NetworkAddress& left, const NetworkAddress& right) {
  if (left.bytes.size() == right.bytes.size()) return {};
  return make_error(ErrorCode::kInvalidParameterValue,
                    "addresses {} and {} are of different families", left.format_host(),
                    right.format_host());
}

template <auto kCombine>
Result<std::string> combine_addresses(string_view left_value, string_view right_value) {
  NetworkAddress left = NetworkAddress::decode(left_value);
  const NetworkAddress right = NetworkAddress::decode(right_value);
  TRY(check_same_family(left, right));
  std::ranges::transform(left.bytes, right.bytes, left.bytes.begin(), kCombine);
  left.prefix_length = std::max(left.prefix_length, right.prefix_length);
  return left.encode();
}

std::string invert_address(string_view value) {
  NetworkAddress address = NetworkAddress::decode(value);
  std::ranges::transform(address.bytes, address.bytes.begin(), std::bit_not<char>());
  return address.encode();
}

template <int kSign>
Result<std::string> add_offset(string_view value, std::int64_t offset) {
  NetworkAddress address = NetworkAddress::decode(value);
  // As in PostgreSQL, negating the smallest bigint wraps around.
  __int128 carry = static_cast<std::int64_t>(__int128{offset} * kSign);
  for (char& byte : std::views::reverse(address.bytes)) {
    carry += static_cast<std::uint8_t>(byte);
    byte = static_cast<char>(carry);
    carry >>= 8;
  }
  if (carry == 0) return address.encode();
  return make_error(ErrorCode::kNumericValueOutOfRange, "offset {} takes the address out of range",
                    offset);
}

Result<std::int64_t> subtract_addresses(string_view left_value, string_view right_value) {
  const NetworkAddress left = NetworkAddress::decode(left_value);
  const NetworkAddress right = NetworkAddress::decode(right_value);
  TRY(check_same_family(left, right));
  __int128 difference = 0;
  for (std::size_t index = 0; index < left.bytes.size(); ++index) {
    difference = (difference * 256) + static_cast<std::uint8_t>(left.bytes[index]) -
                 static_cast<std::uint8_t>(right.bytes[index]);
    if (difference != static_cast<std::int64_t>(difference)) {
      return make_error(ErrorCode::kNumericValueOutOfRange,
                        "{} - {} is out of range for type bigint", left.format_host(),
                        right.format_host());
    }
  }
  return static_cast<std::int64_t>(difference);
}

void add_arithmetic_operators(Registry& registry) {
  registry.add_operator("&", {kInet, kInet}, kInet,
                        adapt<combine_addresses<std::bit_and<char>{}>>());
  registry.add_operator("|", {kInet, kInet}, kInet,
                        adapt<combine_addresses<std::bit_or<char>{}>>());
  registry.add_operator("~", {kInet}, kInet, adapt<invert_address>());
  registry.add_operator("+", {kInet, kInt8}, kInet, adapt<add_offset<1>>());
  registry.add_operator(
      "+", {kInt8, kInet}, kInet,
      adapt([](std::int64_t offset, string_view value) { return add_offset<1>(value, offset); }));
  registry.add_operator("-", {kInet, kInt8}, kInet, adapt<add_offset<-1>>());
  registry.add_operator("-", {kInet, kInet}, kInt8, adapt<subtract_addresses>());
}

}  // namespace

void register_network_functions(Registry& registry) {
  add_arithmetic_operators(registry);
  const auto add_test = [&](string_view name, FunctionPointer implementation) {
    registry.add_operator(name, {kInet, kInet}, kBool, implementation);
  };
  add_test("<<", adapt<test_overlap<std::greater{}>>());
  add_test("<<=", adapt<test_overlap<std::greater_equal{}>>());
  add_test(">>", adapt<test_overlap<std::less{}>>());
  add_test(">>=", adapt<test_overlap<std::less_equal{}>>());
  add_test("&&", adapt([](string_view left, string_view right) {
             return test_overlap<std::less{}>(left, right) ||
                    test_overlap<std::greater_equal{}>(left, right);
           }));

  registry.add_function("host", {kInet}, kText, adapt([](string_view value) {
                          return NetworkAddress::decode(value).format_host();
                        }));
  registry.add_function("masklen", {kInet}, kInt4, adapt([](string_view value) {
                          return NetworkAddress::decode(value).prefix_length;
                        }));
  registry.add_function(
      "family", {kInet}, kInt4, adapt([](string_view value) {
        return NetworkAddress::decode(value).bytes.size() == NetworkAddress::kIpv4Bytes ? 4 : 6;
      }));
  registry.add_function("network", {kInet}, kCidr, adapt<fill_host_bits<false>>());
  registry.add_function("broadcast", {kInet}, kInet, adapt<fill_host_bits<true>>());
  registry.add_function("netmask", {kInet}, kInet, adapt<make_mask<false>>());
  registry.add_function("hostmask", {kInet}, kInet, adapt<make_mask<true>>());
  for (const TypeId type : {kInet, kCidr}) {
    registry.add_function("set_masklen", {type, kInt4}, type, adapt<set_prefix_length>());
  }
}

}  // namespace quorate
