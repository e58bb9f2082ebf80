#include "pgwire/authenticator.h"

#include <absl/strings/escaping.h>

#include <cstdint>
#include <utility>

#include "pgwire/field_reader.h"
#include "pgwire/scram_exchange.h"
#include "runtime/crypto.h"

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

}  // namespace

Authenticator::Authenticator(std::string superuser_name, std::string_view superuser_password)
    : salt_key_(generate_secret_bytes(kScramKeyBytes)),
      superuser_name_(std::move(superuser_name)),
      superuser_verifier_(derive_scram_verifier(superuser_password, derive_salt(superuser_name_))) {
}

Result<void> Authenticator::authenticate(std::string_view user_name, MessageReader& reader,
                                         MessageWriter& writer) const {
  ScramExchange exchange(TRY(find_verifier(user_name)),
                         absl::Base64Escape(generate_secret_bytes(kNonceBytes)));
  const std::string server_first =
      TRY(exchange.answer_client_first(TRY(negotiate_mechanism(reader, writer))));
  const std::string_view client_final =
      TRY(exchange_messages(AuthenticationCode::kSaslContinue, server_first, reader, writer));
  const std::optional<std::string> server_final = TRY(exchange.answer_client_final(client_final));
  if (!server_final) {
    return make_error(ErrorCode::kInvalidPassword, "password authentication failed for user \"{}\"",
                      user_name);
  }
  add_authentication(writer, AuthenticationCode::kSaslFinal, *server_final);
  add_authentication(writer, AuthenticationCode::kOk, {});
  return {};
}

Result<ScramVerifier> Authenticator::find_verifier(std::string_view user_name) const {
  if (user_name == superuser_name_) return superuser_verifier_;
  // No password matches random keys, and the salt is as stable as a real one.
  return ScramVerifier{.salt = derive_salt(user_name),
                       .stored_key = generate_secret_bytes(kScramKeyBytes),
                       .server_key = generate_secret_bytes(kScramKeyBytes)};
}

std::string Authenticator::derive_salt(std::string_view user_name) const {
  return compute_hmac_sha256(salt_key_, user_name).substr(0, kScramSaltBytes);
}

}  // namespace quorate::pgwire
