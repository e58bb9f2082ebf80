#include "runtime/handshake.h"

#include "base/codec.h"
#include "runtime/crypto.h"
#include "runtime/tcp.h"

namespace quorate {
namespace {

// Raise this with every incompatible change to frames or messages.
constexpr std::uint32_t kProtocolVersion = 1;
constexpr std::size_t kNonceBytes = 16;
constexpr std::size_t kMaxHandshakeFrameBytes = 256;
// A new attempt starts sooner than TCP's exponential backoff would retransmit a SYN.
constexpr Duration kConnectTimeout = std::chrono::seconds(1);
constexpr Duration kHandshakeTimeout = std::chrono::seconds(5);

struct Hello {
  std::uint32_t protocol_version = 0;
  std::uint32_t fingerprint = 0;
  NodeId sender{};
  std::string nonce;
};

Result<std::string_view> read_handshake_frame(FramedStream& stream) {
  return stream.read_frame(kMaxHandshakeFrameBytes, kHandshakeTimeout);
}

Hello create_hello(const Credentials& credentials) {
  return {kProtocolVersion, credentials.fingerprint, credentials.local_id,
          generate_secret_bytes(kNonceBytes)};
}

Result<Hello> read_hello(FramedStream& stream) {
  return decode<Hello>(TRY(read_handshake_frame(stream)));
}

Result<void> check_compatibility(const Hello& local, const Hello& remote) {
  if (remote.protocol_version != local.protocol_version) {
    return make_error(ErrorCode::kProtocolViolation, "peer has protocol version {}, expected {}",
                      remote.protocol_version, local.protocol_version);
  }
  if (remote.fingerprint != local.fingerprint) {
    return make_error(ErrorCode::kConfigFileError,
                      "peer's cluster file has another cluster_id or segment count");
  }
  return {};
}

std::string compute_proof(const Credentials& credentials, std::string_view role,
                          const Hello& initiator, const Hello& acceptor) {
  return compute_hmac_sha256(credentials.secret,
                             encode(role) + encode(initiator) + encode(acceptor));
}

Result<void> verify_proof(FramedStream& stream, std::string_view expected_proof) {
  if (are_secrets_equal(TRY(read_handshake_frame(stream)), expected_proof)) return {};
  return make_error(ErrorCode::kInvalidAuthorization, "peer has a different cluster secret");
}

Result<void> start_tls_if_configured(Stream& stream) {
  return stream.supports_tls() ? stream.start_tls(kHandshakeTimeout) : Result<void>();
}

}  // namespace

Result<FramedStream> connect_to_node(EpollEventLoop& loop, const Credentials& credentials,
                                     NodeId peer, const SocketAddress& address) {
  FramedStream stream(TRY(connect_tcp(loop, address, credentials.tls, kConnectTimeout)));
  TRY(start_tls_if_configured(stream.get_stream()));
  const Hello local = create_hello(credentials);
  TRY(stream.write_frame(encode(local)));
  const Hello remote = TRY(read_hello(stream));
  TRY(check_compatibility(local, remote));
  if (remote.sender != peer) {
    return make_error(ErrorCode::kConfigFileError, "peer has node id {}, expected {}",
                      static_cast<int>(remote.sender), static_cast<int>(peer));
  }
  TRY(stream.write_frame(compute_proof(credentials, "initiator", local, remote)));
  TRY(verify_proof(stream, compute_proof(credentials, "acceptor", local, remote)));
  return stream;
}

Result<NodeId> authenticate_initiator(const Credentials& credentials, FramedStream& stream) {
  TRY(start_tls_if_configured(stream.get_stream()));
  const Hello remote = TRY(read_hello(stream));
  const Hello local = create_hello(credentials);
  TRY(stream.write_frame(encode(local)));
  TRY(check_compatibility(local, remote));
  const Result<void> verdict =
      verify_proof(stream, compute_proof(credentials, "initiator", remote, local));
  const Result<void> reply =
      stream.write_frame(verdict ? compute_proof(credentials, "acceptor", remote, local) : "");
  TRY(verdict);
  TRY(reply);
  return remote.sender;
}

}  // namespace quorate
