#pragma once

#include <memory>

#include "platform/epoll_event_loop.h"
#include "platform/socket_address.h"
#include "platform/tls_context.h"
#include "runtime/stream.h"

// Opens the TCP connections whose streams platform/tcp_stream.h describes.

namespace quorate {

// Tries each address of the host in turn, for up to timeout. Suspends the calling fiber.
Result<std::unique_ptr<Stream>> connect_tcp(EpollEventLoop& loop, const SocketAddress& address,
                                            TlsContext tls, Duration timeout);

class TcpListener : public Listener {
 public:
  [[nodiscard]] virtual bool is_open() const = 0;
};

// Input from clients waits behind input from nodes.
std::unique_ptr<TcpListener> create_tcp_listener(EpollEventLoop& loop, SocketAddress address,
                                                 TlsContext tls,
                                                 PeerKind peer_kind = PeerKind::kNode);

}  // namespace quorate
