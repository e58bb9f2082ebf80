#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace quorate {

struct SocketAddress {
  // An IPv4 address, an IPv6 address or a DNS name.
  std::string host;
  std::uint16_t port = 0;

  bool operator==(const SocketAddress&) const = default;
};

// Parses "host:port" or "[IPv6 address]:port".
Result<SocketAddress> parse_socket_address(std::string_view text);

// The inverse of parse_socket_address.
[[nodiscard]] std::string format_socket_address(const SocketAddress& address);

[[nodiscard]] bool is_ip_address(const std::string& host);

// Returns whether host is a loopback IP address or "localhost".
[[nodiscard]] bool is_loopback(const std::string& host);

}  // namespace quorate
