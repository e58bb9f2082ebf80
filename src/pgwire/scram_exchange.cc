#include "pgwire/scram_exchange.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <functional>

#include "runtime/crypto.h"

namespace quorate::pgwire {
namespace {

Failure make_malformed_error(std::string_view reason) {
  return make_error(ErrorCode::kProtocolViolation, "malformed SCRAM message: {}", reason);
}

// Removes "<name>=<value>" and the following comma from message, and returns the value.
Result<std::string_view> take_attribute(std::string_view& message, char name) {
  if (message.size() < 2 || message[0] != name || message[1] != '=') {
    return make_malformed_error(fmt::format("expected attribute \"{}\"", name));
  }
  const std::size_t end = std::min(message.find(','), message.size());
  const std::string_view value = message.substr(2, end - 2);
  message.remove_prefix(std::min(end + 1, message.size()));
  return value;
}

bool is_valid_nonce(std::string_view nonce) {
  return !nonce.empty() &&
         std::ranges::all_of(nonce, [](char byte) { return byte > ' ' && byte <= '~'; });
}

}  // namespace

Result<std::string> ScramExchange::answer_client_first(std::string_view message) {
  // "y" declares that the client supports channel binding and saw no offer of it, which is true.
  if (!message.starts_with("n,,") && !message.starts_with("y,,")) {
    return make_malformed_error("channel binding and authorization identities are not offered");
  }
  gs2_header_ = message.substr(0, 3);
  const std::string_view bare_message = message.substr(gs2_header_.size());

  std::string_view attributes = bare_message;
  TRY(take_attribute(attributes, 'n'));  // The user name comes from the startup packet instead.
  const std::string_view client_nonce = TRY(take_attribute(attributes, 'r'));
  if (!is_valid_nonce(client_nonce)) return make_malformed_error("nonce is not printable text");
  nonce_.insert(0, client_nonce);

  std::string answer = fmt::format("r={},s={},i={}", nonce_, absl::Base64Escape(verifier_.salt),
                                   verifier_.iteration_count);
  transcript_ = fmt::format("{},{},", bare_message, answer);
  return answer;
}

Result<std::optional<std::string>> ScramExchange::answer_client_final(
    std::string_view message) const {
  std::string_view attributes = message;
  if (TRY(take_attribute(attributes, 'c')) != absl::Base64Escape(gs2_header_)) {
    return make_malformed_error("channel binding differs from the first message");
  }
  if (TRY(take_attribute(attributes, 'r')) != nonce_) {
    return make_malformed_error("nonce does not match");
  }
  // The proof is the last attribute, and the only one that is not signed.
  const std::string_view signed_part = message.substr(0, message.rfind(','));
  attributes = message.substr(signed_part.size() + 1);
  std::string proof;
  if (!absl::Base64Unescape(std::string(TRY(take_attribute(attributes, 'p'))), &proof) ||
      proof.size() != kScramKeyBytes) {
    return make_malformed_error("proof is not a base64 SHA-256 digest");
  }

  const std::string transcript = transcript_ + std::string(signed_part);
  std::string client_key = compute_hmac_sha256(verifier_.stored_key, transcript);
  std::ranges::transform(client_key, proof, client_key.begin(), std::bit_xor<char>());
  if (!are_secrets_equal(compute_sha256(client_key), verifier_.stored_key)) return std::nullopt;
  return "v=" + absl::Base64Escape(compute_hmac_sha256(verifier_.server_key, transcript));
}

}  // namespace quorate::pgwire
