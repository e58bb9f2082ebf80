#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/result.h"
#include "sql/catalog/scram_verifier.h"

namespace quorate::pgwire {

inline constexpr std::string_view kScramMechanism = "SCRAM-SHA-256";

// The server's side of one SCRAM-SHA-256 exchange (RFC 5802) without channel binding. Performs no
// I/O. A malformed message fails with kProtocolViolation.
class ScramExchange {
 public:
  // server_nonce is unpredictable printable text without a comma.
  ScramExchange(ScramVerifier verifier, std::string server_nonce)
      : verifier_(std::move(verifier)), nonce_(std::move(server_nonce)) {}

  // Returns the server-first-message.
  Result<std::string> answer_client_first(std::string_view message);

  // Returns the server-final-message, or nullopt if the client does not know the password.
  [[nodiscard]] Result<std::optional<std::string>> answer_client_final(
      std::string_view message) const;

 private:
  ScramVerifier verifier_;
  // After the first message: the client's nonce, followed by the server's.
  std::string nonce_;
  std::string gs2_header_;
  // The part of RFC 5802's AuthMessage that precedes the client-final-message.
  std::string transcript_;
};

}  // namespace quorate::pgwire
