#include "sql/catalog/scram_verifier.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <openssl/evp.h>
#include <stringprep.h>

#include <bit>
#include <cstdlib>
#include <memory>
#include <utility>
#include <vector>

#include "base/check.h"
#include "runtime/crypto.h"
#include "types/utf8.h"

namespace quorate {
namespace {

unsigned char* get_bytes(std::string& buffer) {
  return std::bit_cast<unsigned char*>(buffer.data());
}

// Applies SASLprep (RFC 4013). As in PostgreSQL and its clients, a password that the profile
// rejects is used unchanged.
std::string normalize_password(std::string_view password) {
  std::string original(password);
  char* normalized = nullptr;
  if (!validate_utf8(original) || stringprep_profile(original.c_str(), &normalized, "SASLprep",
                                                     STRINGPREP_NO_UNASSIGNED) != STRINGPREP_OK) {
    return original;
  }
  const std::unique_ptr<char, decltype(&std::free)> owner(normalized, &std::free);
  return *normalized == '\0' ? original : normalized;
}

}  // namespace

ScramVerifier derive_scram_verifier(std::string_view password, std::string salt) {
  const std::string normalized = normalize_password(password);
  std::string salted_password(kScramKeyBytes, '\0');
  CHECK(PKCS5_PBKDF2_HMAC(normalized.data(), static_cast<int>(normalized.size()), get_bytes(salt),
                          static_cast<int>(salt.size()), kScramIterationCount, EVP_sha256(),
                          kScramKeyBytes, get_bytes(salted_password)) == 1);
  return {.salt = std::move(salt),
          .stored_key = compute_sha256(compute_hmac_sha256(salted_password, "Client Key")),
          .server_key = compute_hmac_sha256(salted_password, "Server Key")};
}

std::optional<ScramVerifier> parse_scram_verifier(std::string_view text) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), absl::ByAnyChar("$:"));
  ScramVerifier verifier;
  const bool is_valid = parts.size() == 5 && parts[0] == "SCRAM-SHA-256" &&
                        absl::SimpleAtoi(parts[1], &verifier.iteration_count) &&
                        absl::Base64Unescape(parts[2], &verifier.salt) &&
                        absl::Base64Unescape(parts[3], &verifier.stored_key) &&
                        absl::Base64Unescape(parts[4], &verifier.server_key) &&
                        verifier.stored_key.size() == kScramKeyBytes &&
                        verifier.server_key.size() == kScramKeyBytes;
  if (!is_valid) return std::nullopt;
  return verifier;
}

std::string format_scram_verifier(const ScramVerifier& verifier) {
  return fmt::format("SCRAM-SHA-256${}:{}${}:{}", verifier.iteration_count,
                     absl::Base64Escape(verifier.salt), absl::Base64Escape(verifier.stored_key),
                     absl::Base64Escape(verifier.server_key));
}

}  // namespace quorate
