#pragma once

#include <string>
#include <string_view>

#include "types/bytes.h"
#include "types/type.h"

// inet and cidr. A value is a string whose bytes sort in PostgreSQL's order: the size of the
// address, the address without its host bits, the prefix length, and then the whole address if it
// has a host bit.

namespace quorate {

struct NetworkAddress {
  static constexpr std::size_t kIpv4Bytes = 4;

  // 4 or 16.
  std::string bytes;
  std::size_t prefix_length = 0;

  static NetworkAddress decode(std::string_view value);
  [[nodiscard]] std::string encode() const;

  [[nodiscard]] std::size_t get_bit_count() const { return 8 * bytes.size(); }
  // Returns a copy in which each bit after the prefix is bit.
  [[nodiscard]] NetworkAddress fill_host_bits(bool bit) const;
  [[nodiscard]] std::string format_host() const;
  [[nodiscard]] std::string format_with_prefix() const;
};

// Each type is kInet or kCidr.
Result<std::string> parse_network(TypeId type, std::string_view text);
[[nodiscard]] std::string format_network(TypeId type, std::string_view value);
Result<std::string> read_binary_network(TypeId type, ByteReader& reader);
void append_binary_network(TypeId type, std::string_view value, std::string& output);

}  // namespace quorate
