#include "platform/tls_context.h"

#include <algorithm>
#include <boost/asio/ssl/context.hpp>
#include <ctime>

#include "base/mutex.h"
#include "runtime/file.h"

namespace quorate {
namespace {

constinit Mutex replacement_mutex;

namespace ssl = boost::asio::ssl;

template <typename Function>
Result<void> load_pem_file(const std::filesystem::path& path, Function load) {
  const std::string contents = TRY(read_whole_file(path));
  try {
    load(boost::asio::buffer(contents));
  } catch (const boost::system::system_error& error) {
    return make_error(ErrorCode::kConfigFileError, "cannot load {}: {}", path.native(),
                      error.code().message());
  }
  return {};
}

using Verification = std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)>;

// Verifies the own certificate of context. The result holds the chain that was found, and any
// error.
Verification verify_chain(SSL_CTX* context) {
  STACK_OF(X509)* chain = nullptr;
  // Asio stores the intermediate certificates as extra ones.
  SSL_CTX_get_extra_chain_certs(context, static_cast<void*>(&chain));
  Verification verification(X509_STORE_CTX_new(), X509_STORE_CTX_free);
  if (X509_STORE_CTX_init(verification.get(), SSL_CTX_get_cert_store(context),
                          SSL_CTX_get0_certificate(context), chain) == 1) {
    X509_verify_cert(verification.get());
  } else {
    X509_STORE_CTX_set_error(verification.get(), X509_V_ERR_UNSPECIFIED);
  }
  return verification;
}

std::uint64_t get_expiry(const X509* certificate) {
  std::tm expiry{};
  if (ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &expiry) != 1) return 0;
  return std::max<std::time_t>(timegm(&expiry), 0);
}

}  // namespace

Result<TlsContext> load_tls_context(const TlsFiles& files, TlsPeerVerification verification) {
  auto context = std::make_shared<ssl::context>(ssl::context::tls);
  SSL_CTX* const handle = context->native_handle();
  SSL_CTX_set_min_proto_version(handle, TLS1_2_VERSION);
  SSL_CTX_set_options(handle, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(handle, SSL_SESS_CACHE_OFF);
  // Record buffers then come from the allocator's cache, and idle connections hold none.
  SSL_CTX_set_mode(handle, SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_num_tickets(handle, 0);
  TRY(load_pem_file(files.certificate, [&](auto pem) { context->use_certificate_chain(pem); }));
  TRY(check_secret_file_mode(files.private_key));
  TRY(load_pem_file(files.private_key,
                    [&](auto pem) { context->use_private_key(pem, ssl::context::pem); }));
  if (SSL_CTX_check_private_key(handle) != 1) {
    return make_error(ErrorCode::kConfigFileError, "{} is not the key of {}",
                      files.private_key.native(), files.certificate.native());
  }
  if (verification == TlsPeerVerification::kRequired) {
    // In earlier versions, two connections can have the same channel binding.
    SSL_CTX_set_min_proto_version(handle, TLS1_3_VERSION);
    TRY(load_pem_file(files.ca_certificate,
                      [&](auto pem) { context->add_certificate_authority(pem); }));
    context->set_verify_mode(ssl::verify_peer | ssl::verify_fail_if_no_peer_cert);
  }
  return context;
}

Result<void> verify_own_certificate(const TlsContext& context) {
  const int error = X509_STORE_CTX_get_error(verify_chain(context->native_handle()).get());
  if (error == X509_V_OK) return {};
  return make_error(ErrorCode::kConfigFileError, "the certificate is not valid under ca.crt: {}",
                    X509_verify_cert_error_string(error));
}

// A session holds its own reference to the SSL_CTX that created it.
void replace_tls_context(const TlsContext& context, const TlsContext& replacement) {
  const MutexLock lock(replacement_mutex);
  std::swap(*context, *replacement);
}

SSL* create_tls_connection(const TlsContext& context) {
  const MutexLock lock(replacement_mutex);
  return SSL_new(context->native_handle());
}

std::string get_common_name(const X509* certificate) {
  if (certificate == nullptr) return {};
  const X509_NAME* const subject = X509_get_subject_name(certificate);
  const int index = X509_NAME_get_index_by_NID(subject, NID_commonName, -1);
  if (index < 0) return {};
  const ASN1_STRING* const name = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  const unsigned char* const bytes = ASN1_STRING_get0_data(name);
  return {bytes, bytes + ASN1_STRING_length(name)};
}

std::string get_common_name(const TlsContext& context) {
  return get_common_name(SSL_CTX_get0_certificate(context->native_handle()));
}

std::uint64_t get_certificate_expiry(const TlsContext& context) {
  const MutexLock lock(replacement_mutex);
  std::uint64_t expiry = get_expiry(SSL_CTX_get0_certificate(context->native_handle()));
  const Verification verification = verify_chain(context->native_handle());
  const STACK_OF(X509)* const chain = X509_STORE_CTX_get0_chain(verification.get());
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    expiry = std::min(expiry, get_expiry(sk_X509_value(chain, index)));
  }
  return expiry;
}

}  // namespace quorate
