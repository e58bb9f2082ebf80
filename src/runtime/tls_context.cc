#include "runtime/tls_context.h"

#include <boost/asio/ssl/context.hpp>

#include "runtime/file.h"

namespace quorate {
namespace {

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
  TRY(load_pem_file(files.private_key,
                    [&](auto pem) { context->use_private_key(pem, ssl::context::pem); }));
  if (verification == TlsPeerVerification::kRequired) {
    TRY(load_pem_file(files.ca_certificate,
                      [&](auto pem) { context->add_certificate_authority(pem); }));
    context->set_verify_mode(ssl::verify_peer | ssl::verify_fail_if_no_peer_cert);
  }
  return context;
}

}  // namespace quorate
