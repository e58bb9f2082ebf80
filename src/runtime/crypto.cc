#include "runtime/crypto.h"

#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include "base/check.h"

namespace quorate {
namespace {

unsigned char* get_output_bytes(std::string& buffer) {
  return reinterpret_cast<unsigned char*>(buffer.data());
}

const unsigned char* get_input_bytes(std::string_view data) {
  return reinterpret_cast<const unsigned char*>(data.data());
}

}  // namespace

std::string compute_sha256(std::string_view data) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  CHECK(SHA256(get_input_bytes(data), data.size(), get_output_bytes(digest)) != nullptr);
  return digest;
}

std::string compute_hmac_sha256(std::string_view key, std::string_view data) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), get_input_bytes(data),
             data.size(), get_output_bytes(digest), nullptr) != nullptr);
  return digest;
}

std::string generate_secret_bytes(std::size_t size) {
  std::string bytes(size, '\0');
  CHECK(RAND_bytes(get_output_bytes(bytes), static_cast<int>(size)) == 1);
  return bytes;
}

bool are_secrets_equal(std::string_view left, std::string_view right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

}  // namespace quorate
