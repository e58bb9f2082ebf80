#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace quorate {

inline constexpr std::size_t kScramSaltBytes = 16;
inline constexpr std::size_t kScramKeyBytes = 32;
inline constexpr std::uint32_t kScramIterationCount = 4096;

// What a server stores to check a password with SCRAM-SHA-256 (RFC 5802, RFC 7677). All strings
// are raw bytes.
struct ScramVerifier {
  std::uint32_t iteration_count = kScramIterationCount;
  std::string salt;
  std::string stored_key;
  std::string server_key;
};

// Takes about a millisecond, so it must not run for each connection.
[[nodiscard]] ScramVerifier derive_scram_verifier(std::string_view password, std::string salt);

// Parses "SCRAM-SHA-256$<iteration count>:<salt>$<stored key>:<server key>", the form in which
// psql's \password sends a password.
[[nodiscard]] std::optional<ScramVerifier> parse_scram_verifier(std::string_view text);

// The inverse of parse_scram_verifier.
[[nodiscard]] std::string format_scram_verifier(const ScramVerifier& verifier);

}  // namespace quorate
