#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "pgwire/message_reader.h"
#include "pgwire/message_writer.h"
#include "sql/system/scram_verifier.h"

namespace quorate::pgwire {

// Checks passwords for all connections of a server.
class Authenticator {
 public:
  Authenticator(std::string superuser_name, std::string_view superuser_password);

  // Runs the SASL exchange, and leaves AuthenticationOk in writer. An unknown user_name and a
  // wrong password are indistinguishable to the client.
  Result<void> authenticate(std::string_view user_name, MessageReader& reader,
                            MessageWriter& writer) const;

 private:
  [[nodiscard]] Result<ScramVerifier> find_verifier(std::string_view user_name) const;
  [[nodiscard]] std::string derive_salt(std::string_view user_name) const;

  std::string salt_key_;
  std::string superuser_name_;
  ScramVerifier superuser_verifier_;
};

}  // namespace quorate::pgwire
