#include "platform/tls_session.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>
#include <boost/asio/ssl/context.hpp>

#include "base/check.h"

namespace quorate {

TlsSession::TlsSession(const TlsContext& context, TlsRole role)
    : ssl_(create_tls_connection(context)) {
  CHECK(ssl_ != nullptr);
  BIO* const bio = create_bio(this);
  SSL_set_bio(ssl_, bio, bio);
  (role == TlsRole::kClient ? SSL_set_connect_state : SSL_set_accept_state)(ssl_);
}

TlsSession::~TlsSession() {
  SSL_free(ssl_);
}

// A memory BIO would copy every byte once more, and keep its largest buffer for each connection.
BIO* TlsSession::create_bio(TlsSession* session) {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* const method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "bytes");
    BIO_meth_set_read_ex(method, [](BIO* bio, char* data, std::size_t size, std::size_t* count) {
      std::string_view& input = static_cast<TlsSession*>(BIO_get_data(bio))->wire_input_;
      *count = input.copy(data, size);
      input.remove_prefix(*count);
      BIO_clear_retry_flags(bio);
      if (*count == 0) BIO_set_retry_read(bio);
      return *count == 0 ? 0 : 1;
    });
    BIO_meth_set_write_ex(
        method, [](BIO* bio, const char* data, std::size_t size, std::size_t* count) {
          static_cast<TlsSession*>(BIO_get_data(bio))->wire_output_->append(data, size);
          *count = size;
          return 1;
        });
    BIO_meth_set_ctrl(
        method, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return method;
  }();
  BIO* const bio = BIO_new(kMethod);
  CHECK(bio != nullptr);
  BIO_set_data(bio, session);
  return bio;
}

Result<bool> TlsSession::continue_handshake(std::string_view& wire_input,
                                            std::string& wire_output) {
  begin_call(wire_input, wire_output);
  const int status = SSL_do_handshake(ssl_);
  wire_input = std::exchange(wire_input_, {});
  if (status != 1) TRY(check_status(status));
  return status == 1;
}

Result<void> TlsSession::decrypt(std::string_view wire_input, std::string& plaintext,
                                 std::string& wire_output) {
  begin_call(wire_input, wire_output);
  // Holds any record, so SSL_read retains no plaintext.
  thread_local std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record;
  while (!wire_input_.empty()) {
    const int byte_count = SSL_read(ssl_, record.data(), record.size());
    if (byte_count > 0) {
      plaintext.append(record.data(), byte_count);
    } else {
      TRY(check_status(byte_count));
    }
  }
  return {};
}

Result<void> TlsSession::encrypt(std::string_view plaintext, std::string& wire_output) {
  begin_call({}, wire_output);
  std::size_t byte_count = 0;
  if (SSL_write_ex(ssl_, plaintext.data(), plaintext.size(), &byte_count) == 1) return {};
  TRY(check_status(0));
  return make_error(ErrorCode::kConnectionFailure, "TLS: the peer started another handshake");
}

void TlsSession::close(std::string& wire_output) {
  if (has_failed_ || (SSL_get_shutdown(ssl_) & SSL_SENT_SHUTDOWN) != 0) return;
  begin_call({}, wire_output);
  SSL_shutdown(ssl_);
}

Result<TlsChannel> TlsSession::get_channel() const {
  constexpr std::string_view kLabel = "EXPORTER-Channel-Binding";
  std::array<unsigned char, 32> binding{};
  if (SSL_export_keying_material(ssl_, binding.data(), binding.size(), kLabel.data(), kLabel.size(),
                                 nullptr, 0, 0) != 1) {
    return make_error(ErrorCode::kConnectionFailure, "TLS: cannot export the channel binding");
  }
  return TlsChannel{.peer_name = get_common_name(SSL_get0_peer_certificate(ssl_)),
                    .binding = {binding.begin(), binding.end()}};
}

void TlsSession::begin_call(std::string_view wire_input, std::string& wire_output) {
  wire_input_ = wire_input;
  wire_output_ = &wire_output;
  // SSL_get_error requires that the thread has no earlier errors.
  if (ERR_peek_error() != 0) ERR_clear_error();
}

Result<void> TlsSession::check_status(int status) {
  const int error = SSL_get_error(ssl_, status);
  if (error == SSL_ERROR_WANT_READ) return {};
  const char* const reason = ERR_reason_error_string(ERR_peek_last_error());
  if (error == SSL_ERROR_ZERO_RETURN) {
    return make_error(ErrorCode::kConnectionFailure, "connection closed by peer");
  }
  has_failed_ = true;
  return make_error(ErrorCode::kConnectionFailure, "TLS: {}",
                    reason != nullptr ? reason : "unknown error");
}

}  // namespace quorate
