#include <crypt.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include <bit>
#include <memory>

#include "runtime/background.h"
#include "types/functions/digest.h"
#include "types/functions/registry.h"
#include "types/text.h"

// The functions of the extension pgcrypto.

namespace quorate {
namespace {

using enum TypeId;
using std::string_view;

constexpr string_view kBcryptPrefix = "$2a$";
constexpr string_view kMd5Prefix = "$1$";
constexpr std::int64_t kMinBcryptCost = 4;
constexpr std::int64_t kDefaultBcryptCost = 6;
// A hash of this cost takes seconds, and cannot be canceled.
constexpr std::int64_t kMaxBcryptCost = 16;

Result<const EVP_MD*> resolve_algorithm(string_view name) {
  std::string lower_name = convert_to_lower(name);
  // These are OpenSSL's other spellings of the same algorithms.
  if (lower_name.starts_with("sha2-") && lower_name != "sha2-1")
    lower_name.erase(3, 2);
  else if (lower_name.starts_with("sha-"))
    lower_name.erase(3, 1);
  for (const char* candidate : {"md5", "sha1", "sha224", "sha256", "sha384", "sha512"}) {
    if (lower_name == candidate) return EVP_get_digestbyname(candidate);
  }
  return make_error(ErrorCode::kInvalidParameterValue, R"(hash algorithm "{}" does not exist)",
                    name);
}

Result<std::string> compute_named_digest(string_view bytes, string_view algorithm) {
  return compute_digest_with(TRY(resolve_algorithm(algorithm)), bytes);
}

Result<std::string> compute_hmac(string_view bytes, string_view key, string_view algorithm) {
  std::array<unsigned char, EVP_MAX_MD_SIZE> code{};
  unsigned size = 0;
  if (HMAC(TRY(resolve_algorithm(algorithm)), key.data(), static_cast<int>(key.size()),
           std::bit_cast<const unsigned char*>(bytes.data()), bytes.size(), code.data(),
           &size) == nullptr) {
    return make_error(ErrorCode::kInternalError, "OpenSSL could not compute an HMAC");
  }
  return std::string(code.begin(), code.begin() + size);
}

// The bytes can become a key, so they do not derive from the seed of a RandomGenerator.
Result<std::string> generate_random_bytes(std::int64_t count) {
  constexpr std::int64_t kMaxCount = 1024;
  if (count < 1 || count > kMaxCount) {
    return make_error(ErrorCode::kInvalidParameterValue, "byte count {} must be between 1 and {}",
                      count, kMaxCount);
  }
  std::vector<unsigned char> bytes(count);
  if (RAND_bytes(bytes.data(), static_cast<int>(count)) == 1)
    return std::string(bytes.begin(), bytes.end());
  return make_error(ErrorCode::kInternalError, "OpenSSL could not generate random bytes");
}

Result<void> check_bcrypt_cost(std::int64_t cost) {
  if (cost >= kMinBcryptCost && cost <= kMaxBcryptCost) return {};
  return make_error(ErrorCode::kInvalidParameterValue, "bf cost {} must be between {} and {}", cost,
                    kMinBcryptCost, kMaxBcryptCost);
}

Failure make_password_algorithm_error() {
  return make_error(ErrorCode::kFeatureNotSupported,
                    "a password algorithm other than bf and md5 is not supported");
}

Result<std::string> generate_salt(string_view name, std::optional<std::int64_t> given_cost) {
  const std::string algorithm = convert_to_lower(name);
  if (algorithm != "bf" && algorithm != "md5") return make_password_algorithm_error();
  if (given_cost == 0) given_cost.reset();
  const std::int64_t cost = algorithm == "bf" ? given_cost.value_or(kDefaultBcryptCost) : 0;
  if (algorithm == "bf") TRY(check_bcrypt_cost(cost));
  const std::string prefix(algorithm == "bf" ? kBcryptPrefix : kMd5Prefix);
  const std::string entropy = TRY(generate_random_bytes(16));
  std::array<char, CRYPT_GENSALT_OUTPUT_SIZE> salt{};
  if (crypt_gensalt_rn(prefix.c_str(), cost, entropy.data(), static_cast<int>(entropy.size()),
                       salt.data(), salt.size()) == nullptr) {
    return make_error(ErrorCode::kInternalError, "libcrypt could not generate a salt for {}",
                      algorithm);
  }
  return std::string(salt.data());
}

Result<std::string> hash_password(string_view password, string_view salt) {
  const bool is_bcrypt = salt.starts_with(kBcryptPrefix);
  if (!is_bcrypt && !salt.starts_with(kMd5Prefix)) return make_password_algorithm_error();
  if (is_bcrypt)
    TRY(check_bcrypt_cost(parse_number<int>(salt.substr(kBcryptPrefix.size(), 2)).value_or(0)));
  // PostgreSQL ignores what follows the salt, but libcrypt checks its characters too.
  constexpr std::size_t kBcryptSettingBytes = 29;
  constexpr std::size_t kMd5SettingBytes = 11;
  salt = salt.substr(0, is_bcrypt ? kBcryptSettingBytes
                                  : std::min(kMd5SettingBytes, salt.find('$', kMd5Prefix.size())));
  if (!is_bcrypt && crypt_checksalt(std::string(salt).c_str()) == CRYPT_SALT_INVALID) {
    return make_error(
        ErrorCode::kFeatureNotSupported,
        "an md5 salt with a space, one of !*:;\\ or a non-ASCII character is not supported");
  }
  const auto state = std::make_unique<crypt_data>();
  const char* hash = nullptr;
  call_in_background_if(is_bcrypt, [&] {
    hash = crypt_rn(std::string(password).c_str(), std::string(salt).c_str(), state.get(),
                    sizeof(crypt_data));
  });
  if (hash != nullptr) return std::string(hash);
  return make_error(ErrorCode::kInvalidParameterValue,
                    "the salt is invalid, or the password has {} bytes or more",
                    CRYPT_MAX_PASSPHRASE_SIZE);
}

}  // namespace

void register_crypto_functions(Registry& registry) {
  for (const TypeId type : {kText, kBytea}) {
    registry.add_function("digest", {type, kText}, kBytea, adapt<compute_named_digest>());
    registry.add_function("hmac", {type, type, kText}, kBytea, adapt<compute_hmac>());
  }
  registry.add_function("gen_random_bytes", {kInt4}, kBytea, adapt<generate_random_bytes>(),
                        kVolatileFunction);
  registry.add_function("gen_salt", {kText}, kText, adapt<generate_salt>(), kVolatileFunction);
  registry.add_function("gen_salt", {kText, kInt4}, kText, adapt<generate_salt>(),
                        kVolatileFunction);
  registry.add_function("crypt", {kText, kText}, kText, adapt<hash_password>());
}

}  // namespace quorate
