#pragma once

#include <openssl/evp.h>

#include <array>
#include <string>
#include <string_view>

#include "base/result.h"

namespace quorate {

inline Result<std::string> compute_digest_with(const EVP_MD* algorithm, std::string_view bytes) {
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  unsigned size = 0;
  if (EVP_Digest(bytes.data(), bytes.size(), digest.data(), &size, algorithm, nullptr) != 1) {
    return make_error(ErrorCode::kInternalError, "OpenSSL could not compute a digest");
  }
  return std::string(digest.begin(), digest.begin() + size);
}

}  // namespace quorate
