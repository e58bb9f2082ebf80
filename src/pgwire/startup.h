#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/result.h"
#include "pgwire/message_reader.h"
#include "pgwire/message_writer.h"
#include "runtime/stream.h"
#include "sql/session/session.h"

namespace quorate::pgwire {

// Authorizes the cancellation of one connection's statements.
struct CancelKey {
  static constexpr std::size_t kSecretBytes = 4;

  std::int32_t process_id = 0;
  std::string secret;
};

// A client connects to start a session, or to cancel a statement of another connection.
using StartupRequest = std::variant<SessionOptions, CancelKey>;

// Negotiates encryption and the protocol version, and returns the client's request. A
// cancellation is accepted without encryption, because libpq sends it that way.
Result<StartupRequest> read_startup_request(Stream& stream, bool requires_tls,
                                            MessageReader& reader, MessageWriter& writer);

// Parses the startup parameter "options": words of the form "-c name=value", "-cname=value" or
// "--name=value", in which a backslash escapes the next character.
Result<std::vector<SettingValue>> parse_command_line_options(std::string_view options);

}  // namespace quorate::pgwire
