#include "pgwire/authenticator.h"

#include <absl/strings/escaping.h>

#include <cstdint>
#include <utility>

#include "pgwire/field_reader.h"
#include "pgwire/scram_exchange.h"
#include "runtime/crypto.h"
#include "sql/session/database.h"

namespace quorate::pgwire {
namespace {

constexpr std::size_t kNonceBytes = 18;

enum class AuthenticationCode : std::uint8_t {
  kOk = 0,
  kSasl = 10,
  kSaslContinue = 11,
  kSaslFinal = 12,
};

void add_authentication(MessageWriter& writer, AuthenticationCode code, std::string_view data) {
  writer.add_message(BackendType::kAuthentication, [&](std::string& output) {
    append_big_endian(static_cast<std::int32_t>(code), output);
    output.append(data);
  });
}

// Sends a challenge and returns the body of the response.
Result<std::string_view> exchange_messages(AuthenticationCode code, std::string_view data,
                                           MessageReader& reader, MessageWriter& writer) {
  add_authentication(writer, code, data);
  TRY(writer.flush());
  const Message response = TRY(reader.read_message());
  if (response.type != FrontendType::kSaslResponse) {
    return make_error(ErrorCode::kProtocolViolation,
                      "expected a SASL response, got message type '{}'",
                      static_cast<char>(response.type));
  }
  return response.body;
}

// Offers the mechanism and returns the client-first-message.
Result<std::string_view> negotiate_mechanism(MessageReader& reader, MessageWriter& writer) {
  std::string mechanisms;
  append_string(kScramMechanism, mechanisms);
  mechanisms.push_back('\0');
  FieldReader fields(TRY(exchange_messages(AuthenticationCode::kSasl, mechanisms, reader, writer)));
  const std::string_view mechanism = fields.read_string();
  const std::string_view message = fields.read_bytes(fields.read_integer<std::uint32_t>());
  TRY(fields.finish("SASLInitialResponse"));
  if (mechanism != kScramMechanism) {
    return make_error(ErrorCode::kProtocolViolation, "the SASL mechanism must be {}",
                      kScramMechanism);
  }
  return message;
}

// Returns whether the client has proved that it knows the password.
Result<bool> verify_password(const ScramVerifier& verifier, MessageReader& reader,
                             MessageWriter& writer) {
  ScramExchange exchange(verifier, absl::Base64Escape(generate_secret_bytes(kNonceBytes)));
  const std::string server_first =
      TRY(exchange.answer_client_first(TRY(negotiate_mechanism(reader, writer))));
  const std::string_view client_final =
      TRY(exchange_messages(AuthenticationCode::kSaslContinue, server_first, reader, writer));
  const std::optional<std::string> server_final = TRY(exchange.answer_client_final(client_final));
  if (server_final) add_authentication(writer, AuthenticationCode::kSaslFinal, *server_final);
  return server_final.has_value();
}

}  // namespace

Authenticator::Authenticator(Database& database, const std::string& superuser_name,
                             std::string_view superuser_password, std::string_view cluster_secret)
    : database_(&database),
      salt_key_(compute_hmac_sha256(cluster_secret, "SCRAM salt key")),
      superuser_{
          .id = kSuperuserId,
          .name = superuser_name,
          .can_log_in = true,
          .is_superuser = true,
          .verifier = derive_scram_verifier(superuser_password, derive_salt(superuser_name))} {}

Result<void> Authenticator::authenticate(SessionOptions& options, MessageReader& reader,
                                         MessageWriter& writer) const {
  const RoleSchema role = TRY(find_role(options.user_name));
  if (!TRY(verify_password(*role.verifier, reader, writer))) {
    return make_error(ErrorCode::kInvalidPassword,
                      R"(password authentication failed for user "{}")", options.user_name);
  }
  if (!role.can_log_in) {
    return make_error(ErrorCode::kInvalidAuthorization, R"(role "{}" is not permitted to log in)",
                      role.name);
  }
  options.role_id = role.id;
  options.is_superuser = role.is_superuser;
  options.superuser_name = superuser_.name;
  return {};
}

void add_authentication_ok(MessageWriter& writer) {
  add_authentication(writer, AuthenticationCode::kOk, {});
}

Result<RoleSchema> Authenticator::find_role(const std::string& user_name) const {
  if (user_name == superuser_.name) return superuser_;
  std::optional<RoleSchema> role = TRY(database_->find_role(user_name));
  if (role && role->verifier) return std::move(*role);
  // No password matches random keys, and the salt does not change between attempts.
  return RoleSchema{.verifier = ScramVerifier{.salt = derive_salt(user_name),
                                              .stored_key = generate_secret_bytes(kScramKeyBytes),
                                              .server_key = generate_secret_bytes(kScramKeyBytes)}};
}

std::string Authenticator::derive_salt(std::string_view user_name) const {
  return compute_hmac_sha256(salt_key_, user_name).substr(0, kScramSaltBytes);
}

}  // namespace quorate::pgwire
