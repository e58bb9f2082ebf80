#include "types/formats/network_format.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <arpa/inet.h>

#include <algorithm>
#include <array>
#include <bit>

#include "types/text.h"

namespace quorate {
namespace {

constexpr std::size_t kIpv4Bytes = NetworkAddress::kIpv4Bytes;
constexpr std::size_t kIpv6Bytes = 16;
constexpr std::uint8_t kWireIpv4Family = 2;
constexpr std::uint8_t kWireIpv6Family = 3;

// Returns one to four bytes, or none if text is malformed.
std::string parse_ipv4_bytes(std::string_view text) {
  TextScanner scanner(text);
  std::string bytes;
  do {
    const auto byte = parse_number<std::uint8_t>(scanner.take_while(is_digit));
    if (!byte || bytes.size() == kIpv4Bytes) return {};
    bytes += static_cast<char>(*byte);
  } while (scanner.consume_character('.'));
  return scanner.is_at_end() ? bytes : "";
}

// A last single digit is the high half of its byte.
std::string parse_hexadecimal_bytes(std::string_view digits) {
  if (digits.size() > 2 * kIpv4Bytes || !std::ranges::all_of(digits, absl::ascii_isxdigit))
    return {};
  return absl::HexStringToBytes(std::string(digits) + (digits.size() % 2 == 0 ? "" : "0"));
}

// An embedded IPv4 address can lack its last bytes.
std::string parse_ipv6_bytes(std::string_view text) {
  std::string address(text);
  for (auto dot_count = std::ranges::count(text, '.'); dot_count > 0 && dot_count < 3;
       ++dot_count) {
    address += ".0";
  }
  std::string bytes(kIpv6Bytes, '\0');
  return inet_pton(AF_INET6, address.c_str(), bytes.data()) == 1 ? bytes : "";
}

std::string parse_address_bytes(TypeId type, std::string_view text) {
  if (text.find(':') != std::string_view::npos) return parse_ipv6_bytes(text);
  if (type == TypeId::kCidr && (text.starts_with("0x") || text.starts_with("0X")))
    return parse_hexadecimal_bytes(text.substr(2));
  if (type == TypeId::kInet && text.ends_with('.')) text.remove_suffix(1);
  return parse_ipv4_bytes(text);
}

// A cidr without a prefix length has that of its address class, or that of the bytes it was given.
std::size_t infer_prefix_length(std::string_view bytes) {
  const auto first = static_cast<std::uint8_t>(bytes.front());
  if (first == 224 && bytes.size() == 1) return 4;
  // By the number of leading ones: the classes A to E.
  constexpr std::array<std::size_t, 5> kClassLengths = {8, 16, 24, 8, 32};
  return std::max(kClassLengths.at(std::min(std::countl_one(first), 4)), 8 * bytes.size());
}

bool has_host_bits(const NetworkAddress& address) {
  return address.fill_host_bits(false).bytes != address.bytes;
}

}  // namespace

NetworkAddress NetworkAddress::decode(std::string_view value) {
  ByteReader reader(value);
  NetworkAddress address{.bytes = std::string(read_sized(reader))};
  address.prefix_length = reader.read_big_endian<std::uint8_t>();
  if (!reader.get_remainder().empty()) address.bytes = reader.get_remainder();
  // A damaged value must not make inet_ntop read past the end.
  if (address.bytes.size() != kIpv4Bytes) address.bytes.resize(kIpv6Bytes);
  return address;
}

std::string NetworkAddress::encode() const {
  std::string value;
  append_sized(fill_host_bits(false).bytes, value);
  value += static_cast<char>(prefix_length);
  return has_host_bits(*this) ? value + bytes : value;
}

NetworkAddress NetworkAddress::fill_host_bits(bool bit) const {
  NetworkAddress result = *this;
  for (std::size_t index = prefix_length / 8; index < bytes.size(); ++index) {
    const unsigned host_mask = 0xFFU >> (index == prefix_length / 8 ? prefix_length % 8 : 0);
    const unsigned byte = static_cast<std::uint8_t>(bytes[index]);
    result.bytes[index] = static_cast<char>(bit ? byte | host_mask : byte & ~host_mask);
  }
  return result;
}

std::string NetworkAddress::format_host() const {
  std::array<char, INET6_ADDRSTRLEN> text{};
  return inet_ntop(bytes.size() == kIpv4Bytes ? AF_INET : AF_INET6, bytes.data(), text.data(),
                   text.size());
}

std::string NetworkAddress::format_with_prefix() const {
  return fmt::format("{}/{}", format_host(), prefix_length);
}

Result<std::string> parse_network(TypeId type, std::string_view text) {
  const std::size_t slash = text.find('/');
  NetworkAddress address{.bytes = parse_address_bytes(type, text.substr(0, slash))};
  const std::size_t given_size = address.bytes.size();
  if (given_size == 0) return make_syntax_error(type, text);
  const std::size_t size = std::max(given_size, kIpv4Bytes);
  std::optional<std::size_t> length =
      type == TypeId::kCidr ? infer_prefix_length(address.bytes) : 8 * size;
  if (slash != std::string_view::npos) {
    const std::string_view digits = text.substr(slash + 1);
    length = parse_number<std::size_t>(digits);
    if (size == kIpv6Bytes && digits.starts_with('0') && digits != "0") length.reset();
  }
  if (!length || *length > 8 * size || (type == TypeId::kInet && *length / 8 > given_size)) {
    return make_syntax_error(type, text);
  }
  address.bytes.resize(size);
  address.prefix_length = *length;
  if (type == TypeId::kInet || !has_host_bits(address)) return address.encode();
  return make_error(ErrorCode::kInvalidTextRepresentation,
                    R"(cidr value "{}" has bits set after its prefix)", text);
}

std::string format_network(TypeId type, std::string_view value) {
  const NetworkAddress address = NetworkAddress::decode(value);
  return type == TypeId::kInet && address.prefix_length == address.get_bit_count()
             ? address.format_host()
             : address.format_with_prefix();
}

// The format is the family, the prefix length, a flag for cidr, the size and the address.
Result<std::string> read_binary_network(TypeId type, ByteReader& reader) {
  const auto family = reader.read_big_endian<std::uint8_t>();
  NetworkAddress address{.prefix_length = reader.read_big_endian<std::uint8_t>()};
  reader.read_bytes(1);
  address.bytes = read_sized(reader);
  const bool has_valid_size = (family == kWireIpv4Family && address.bytes.size() == kIpv4Bytes) ||
                              (family == kWireIpv6Family && address.bytes.size() == kIpv6Bytes);
  if (!has_valid_size || address.prefix_length > address.get_bit_count() ||
      (type == TypeId::kCidr && has_host_bits(address))) {
    return make_error(ErrorCode::kInvalidBinaryRepresentation, "invalid binary {} value",
                      format_type({type}));
  }
  return address.encode();
}

void append_binary_network(TypeId type, std::string_view value, std::string& output) {
  const NetworkAddress address = NetworkAddress::decode(value);
  append_big_endian(address.bytes.size() == kIpv4Bytes ? kWireIpv4Family : kWireIpv6Family, output);
  output += static_cast<char>(address.prefix_length);
  output += static_cast<char>(type == TypeId::kCidr);
  append_sized(address.bytes, output);
}

}  // namespace quorate
