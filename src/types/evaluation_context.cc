#include "types/evaluation_context.h"

#include <openssl/evp.h>
#include <openssl/sha.h>

#include <array>
#include <bit>

#include "base/check.h"

namespace quorate {

std::uint64_t RandomGenerator::generate_bits() {
  const auto input =
      std::bit_cast<std::array<unsigned char, 24>>(std::array{seed_high, seed_low, counter++});
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  // SHA256() looks up the algorithm under a global lock, which takes longer than the digest.
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  CHECK(EVP_Digest(input.data(), input.size(), digest.data(), nullptr, algorithm, nullptr) == 1);
  return std::bit_cast<std::array<std::uint64_t, 4>>(digest).front();
}

}  // namespace quorate
