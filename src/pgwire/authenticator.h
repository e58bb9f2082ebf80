#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "pgwire/message_reader.h"
#include "pgwire/message_writer.h"
#include "sql/catalog/role.h"
#include "sql/session/session.h"

namespace quorate::pgwire {

// Checks passwords for all connections of a server.
class Authenticator {
 public:
  Authenticator(Database& database, const std::string& superuser_name,
                std::string_view superuser_password, std::string_view cluster_secret);

  // Runs the SASL exchange for options.user_name, and sets the role in options. The caller adds
  // AuthenticationOk. An unknown user and a wrong password look alike to the client.
  Result<void> authenticate(SessionOptions& options, MessageReader& reader,
                            MessageWriter& writer) const;

 private:
  // The result always has a verifier.
  [[nodiscard]] Result<RoleSchema> find_role(const std::string& user_name) const;
  [[nodiscard]] std::string derive_salt(std::string_view user_name) const;

  Database* database_;
  std::string salt_key_;
  RoleSchema superuser_;
};

void add_authentication_ok(MessageWriter& writer);

}  // namespace quorate::pgwire
