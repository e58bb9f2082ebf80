#pragma once

#include <memory>

#include "runtime/asio_event_loop.h"
#include "runtime/socket_address.h"
#include "runtime/stream.h"
#include "runtime/tls_context.h"

// TCP implementations of Stream and Listener. One fiber may read a stream while another writes
// it, except that a read that times out also fails the pending write. Streams start in plaintext
// and support TLS if tls is not null.

namespace quorate {

// Suspends the calling fiber.
Result<std::unique_ptr<Stream>> connect_tcp(AsioEventLoop& loop, const SocketAddress& address,
                                            TlsContext tls, Duration timeout);

class TcpListener : public Listener {
 public:
  [[nodiscard]] virtual bool is_open() const = 0;
};

// Input from clients waits behind input from nodes.
std::unique_ptr<TcpListener> create_tcp_listener(AsioEventLoop& loop, SocketAddress address,
                                                 TlsContext tls,
                                                 PeerKind peer_kind = PeerKind::kNode);

}  // namespace quorate
