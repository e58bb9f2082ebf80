#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "runtime/epoll_event_loop.h"
#include "runtime/framed_stream.h"
#include "runtime/network.h"
#include "runtime/socket_address.h"
#include "runtime/tls_context.h"

// Opens a connection to a node, with mutual proof of the cluster secret. After the TLS handshake,
// if any, the frames are:
//
//   initiator -> acceptor   hello: protocol version, fingerprint, sender, nonce
//   acceptor -> initiator   hello
//   initiator -> acceptor   HMAC(secret, "initiator", both hellos)
//   acceptor -> initiator   HMAC(secret, "acceptor", both hellos), or empty as a rejection

namespace quorate {

// The sender of control requests, which is not a member of the cluster.
inline constexpr NodeId kControlClientId{0xFFFF};

struct Credentials {
  NodeId local_id{};
  std::string secret;
  // Identifies the part of the configuration on which all nodes must agree.
  std::uint32_t fingerprint = 0;
  TlsContext tls;
};

// Suspends the calling fiber. Fails unless the node at address is peer.
Result<FramedStream> connect_to_node(EpollEventLoop& loop, const Credentials& credentials,
                                     NodeId peer, const SocketAddress& address);

// Runs the acceptor's side on the calling fiber, and returns the initiator's identity.
Result<NodeId> authenticate_initiator(const Credentials& credentials, FramedStream& stream);

}  // namespace quorate
