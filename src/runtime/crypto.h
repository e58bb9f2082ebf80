#pragma once

#include <cstddef>
#include <string>
#include <string_view>

namespace quorate {

[[nodiscard]] std::string compute_sha256(std::string_view data);
[[nodiscard]] std::string compute_hmac_sha256(std::string_view key, std::string_view data);

// Returns bytes from a cryptographic generator.
[[nodiscard]] std::string generate_secret_bytes(std::size_t size);

// The running time depends only on the sizes.
[[nodiscard]] bool are_secrets_equal(std::string_view left, std::string_view right);

}  // namespace quorate
