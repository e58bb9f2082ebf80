#include "types/evaluation_context.h"

#include <openssl/sha.h>

#include <array>
#include <bit>

namespace quorate {

std::uint64_t RandomGenerator::generate_bits() {
  const auto input =
      std::bit_cast<std::array<unsigned char, 24>>(std::array{seed_high, seed_low, counter++});
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(input.data(), input.size(), digest.data());
  return std::bit_cast<std::array<std::uint64_t, 4>>(digest).front();
}

}  // namespace quorate
