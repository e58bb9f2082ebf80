#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>
#include <string_view>

#include "platform/tls_context.h"
#include "runtime/stream.h"

namespace quorate {

enum class TlsRole : std::uint8_t { kClient, kServer };

// One TLS connection as a transformation of bytes. It performs no I/O, so any thread may use it,
// one at a time. Each function appends the records that the peer must receive to wire_output.
class TlsSession {
 public:
  TlsSession(const TlsContext& context, TlsRole role);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession();

  // Consumes wire_input up to the end of the handshake. Returns whether the handshake is complete.
  Result<bool> continue_handshake(std::string_view& wire_input, std::string& wire_output);

  // Appends the contents of complete records to plaintext, and retains an incomplete one. Fails at
  // the end of the session.
  Result<void> decrypt(std::string_view wire_input, std::string& plaintext,
                       std::string& wire_output);

  Result<void> encrypt(std::string_view plaintext, std::string& wire_output);

  // Appends close_notify, unless the session has failed. No encrypt may follow.
  void close(std::string& wire_output);

  // Fails unless the handshake is complete.
  [[nodiscard]] Result<TlsChannel> get_channel() const;

 private:
  static BIO* create_bio(TlsSession* session);

  void begin_call(std::string_view wire_input, std::string& wire_output);

  // Fails unless the OpenSSL call that returned status only needs more input.
  Result<void> check_status(int status);

  SSL* ssl_;
  // OpenSSL forbids SSL_shutdown after a fatal error.
  bool has_failed_ = false;
  // What OpenSSL reads and writes during the current call.
  std::string_view wire_input_;
  std::string* wire_output_ = nullptr;
};

}  // namespace quorate
