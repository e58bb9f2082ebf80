#include "platform/socket_address.h"

#include <absl/strings/numbers.h>

#include <boost/asio/ip/address.hpp>
#include <limits>
#include <regex>

namespace quorate {

Result<SocketAddress> parse_socket_address(std::string_view text) {
  constexpr std::size_t kMaxLength = 300;
  static const std::regex pattern(R"((?:([\w.-]+)|\[([[:xdigit:]:.]+)\]):(\d+))");
  std::cmatch match;
  std::uint32_t port = 0;
  if (text.size() > kMaxLength || !std::regex_match(text.begin(), text.end(), match, pattern) ||
      !absl::SimpleAtoi(match.str(3), &port) || port == 0 ||
      port > std::numeric_limits<std::uint16_t>::max()) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "invalid address \"{}\": expected host:port, with a port from 1 to 65535",
                      text);
  }
  return SocketAddress{match.str(match[1].matched ? 1 : 2), static_cast<std::uint16_t>(port)};
}

std::string format_socket_address(const SocketAddress& address) {
  const bool is_ipv6 = address.host.find(':') != std::string::npos;
  return is_ipv6 ? fmt::format("[{}]:{}", address.host, address.port)
                 : fmt::format("{}:{}", address.host, address.port);
}

bool is_ip_address(const std::string& host) {
  boost::system::error_code error;
  boost::asio::ip::make_address(host, error);
  return !error;
}

bool is_loopback(const std::string& host) {
  return host == "localhost" ||
         (is_ip_address(host) && boost::asio::ip::make_address(host).is_loopback());
}

}  // namespace quorate
