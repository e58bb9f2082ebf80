#pragma once

#include <absl/functional/any_invocable.h>

#include <cstddef>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"
#include "runtime/event_loop.h"

namespace quorate {

struct TlsChannel {
  // The common name in the peer's certificate.
  std::string peer_name;
  // Equal at both ends of one TLS connection, and different for any other (RFC 9266).
  std::string binding;
};

// A client's byte stream. read and write suspend the calling fiber.
class Stream {
 public:
  virtual ~Stream() = default;

  // Waits for at least one byte and returns the byte count. Fails with kConnectionFailure at the
  // end of the stream. Returns 0 if timeout elapses first.
  virtual Result<std::size_t> read(std::span<char> buffer, std::optional<Duration> timeout) = 0;

  // Runs task, possibly at once, when the next read should start. Unlike a read, this waits without
  // a fiber. task must neither suspend nor destroy the stream.
  virtual void call_when_readable(Task&& task) { task(); }

  // Writes all of data.
  virtual Result<void> write(std::string_view data) = 0;

  // Makes pending and later calls fail. Callable from any fiber or task on the loop.
  virtual void close() = 0;

  // Like close, but writes still succeed. Data that has already arrived may still be read.
  virtual void close_input() { close(); }

  // Makes the loop call handler once when the peer closes its side or the connection fails, even if
  // no read is pending. handler must not suspend.
  virtual void set_hang_up_handler(Task&& /*handler*/) {}

  // Returns how long the latest input has waited behind the requests of other clients. Call it
  // right after the read; further calls return zero.
  [[nodiscard]] virtual Duration take_queue_delay() { return {}; }

  [[nodiscard]] virtual bool supports_tls() const { return false; }

  // Performs the TLS handshake, after which all data is encrypted. Requires supports_tls().
  virtual Result<void> start_tls(Duration /*timeout*/) {
    return make_error(ErrorCode::kFeatureNotSupported, "TLS is not configured");
  }

  // Present after start_tls on a connection between nodes.
  [[nodiscard]] virtual std::optional<TlsChannel> get_tls_channel() const { return std::nullopt; }

  // For log messages.
  [[nodiscard]] virtual std::string get_peer_host() const { return "an unknown host"; }
};

// A listening socket that can be closed and reopened on the same address.
class Listener {
 public:
  using AcceptHandler = absl::AnyInvocable<void(std::unique_ptr<Stream>)>;

  // Returns the stream of an accepted connection. Call it once, on the thread of its argument.
  using StreamFactory = absl::AnyInvocable<std::unique_ptr<Stream>(EventLoop&)>;
  using FactoryHandler = absl::AnyInvocable<void(StreamFactory)>;

  virtual ~Listener() = default;

  virtual Result<void> open(AcceptHandler handler) = 0;

  // Like open, but handler chooses the loop that serves each connection.
  virtual Result<void> open_for_any_loop(FactoryHandler handler) {
    return open([handler = std::move(handler)](std::unique_ptr<Stream> stream) mutable {
      handler([stream = std::move(stream)](EventLoop&) mutable { return std::move(stream); });
    });
  }

  // New connections are refused until the next open. Accepted streams are unaffected.
  virtual void close() = 0;
};

}  // namespace quorate
