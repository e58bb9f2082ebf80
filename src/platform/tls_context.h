#pragma once

#include <openssl/types.h>

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>

#include "base/result.h"

namespace boost::asio::ssl {
class context;  // NOLINT(readability-identifier-naming)
}  // namespace boost::asio::ssl

namespace quorate {

// Null where TLS is not used.
using TlsContext = std::shared_ptr<boost::asio::ssl::context>;

// Paths of PEM files.
struct TlsFiles {
  std::filesystem::path ca_certificate;
  std::filesystem::path certificate;
  std::filesystem::path private_key;
};

enum class TlsPeerVerification {
  // For SQL clients, which authenticate with a password.
  kNone,
  // The peer must present a certificate issued by ca_certificate.
  kRequired,
};

Result<TlsContext> load_tls_context(const TlsFiles& files, TlsPeerVerification verification);

// Fails unless the certificate of context, which requires peer verification, is currently valid
// under the CA of context.
Result<void> verify_own_certificate(const TlsContext& context);

// Makes all holders of context use replacement for new sessions. Open sessions are unaffected.
void replace_tls_context(const TlsContext& context, const TlsContext& replacement);

// Returns a connection that the caller owns. Thread-safe, also against replace_tls_context.
[[nodiscard]] SSL* create_tls_connection(const TlsContext& context);

// Returns the subject's common name, or an empty string if certificate is null or has none.
[[nodiscard]] std::string get_common_name(const X509* certificate);
[[nodiscard]] std::string get_common_name(const TlsContext& context);

// Returns when context's own certificate or one of its issuers expires, in seconds since 1970.
[[nodiscard]] std::uint64_t get_certificate_expiry(const TlsContext& context);

}  // namespace quorate
