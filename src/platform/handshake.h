#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <string>

#include "platform/epoll_event_loop.h"
#include "platform/framed_stream.h"
#include "platform/socket_address.h"
#include "platform/tls_context.h"
#include "runtime/network.h"

// Opens a connection to a node, with mutual proof of the cluster secret. After the TLS handshake,
// if any, the frames are:
//
//   initiator -> acceptor   hello: newest protocol version, fingerprint, sender, nonce
//   acceptor -> initiator   hello
//   initiator -> acceptor   proof: tzdata version, HMAC
//   acceptor -> initiator   proof, or empty as a rejection
//
// The connection uses the lower of the two protocol versions. An HMAC covers the sender's role and
// tzdata version, both hellos and the TLS channel binding, so it is valid on no other connection.

namespace quorate {

// The sender of control requests, which is not a member of the cluster.
inline constexpr NodeId kControlClientId{0xFFFF};
// The common name of its certificate.
inline constexpr std::string_view kControlClientName = "admin";

// Raise `newest` with every incompatible change to frames or messages. A rolling upgrade requires
// that `oldest` is at most the previous release's `newest`.
struct ProtocolVersions {
  std::uint32_t oldest = 8;
  std::uint32_t newest = 8;
};

struct Credentials {
  NodeId local_id{};
  std::string local_name;
  std::string secret;
  // Identifies the part of the configuration on which all nodes must agree.
  std::uint32_t fingerprint = 0;
  TlsContext tls;
  ProtocolVersions protocol_versions;
  // Empty unless the node evaluates SQL.
  std::string tzdata_version;
};

// An authenticated connection.
struct NodeConnection {
  FramedStream stream;
  NodeId peer{};
  std::uint32_t protocol_version = 0;
  std::string peer_tzdata_version;
};

// Suspends the calling fiber. Fails unless the node at address is peer and, with TLS, has the
// certificate of peer_name.
Result<NodeConnection> connect_to_node(EpollEventLoop& loop, const Credentials& credentials,
                                       NodeId peer, const std::string& peer_name,
                                       const SocketAddress& address);

// Returns whether node may present a certificate with common_name.
using CertificateCheck = absl::FunctionRef<bool(NodeId node, const std::string& common_name)>;

// Runs the acceptor's side on the calling fiber.
Result<NodeConnection> accept_node(const Credentials& credentials, FramedStream stream,
                                   CertificateCheck is_certificate_of);

}  // namespace quorate
