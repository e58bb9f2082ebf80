#include "platform/handshake.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "base/codec.h"
#include "platform/tcp.h"
#include "runtime/crypto.h"

namespace quorate {
namespace {

constexpr std::size_t kNonceBytes = 16;
constexpr std::size_t kMaxHandshakeFrameBytes = 256;
// A new attempt starts sooner than TCP's exponential backoff would retransmit a SYN.
constexpr Duration kConnectTimeout = std::chrono::seconds(1);
constexpr Duration kHandshakeTimeout = std::chrono::seconds(5);

// These fields are the same in every protocol version, so that any two releases can name each
// other's version.
struct Hello {
  std::uint32_t newest_protocol_version = 0;
  std::uint32_t fingerprint = 0;
  NodeId sender{};
  std::string nonce;
};

struct Proof {
  std::string tzdata_version;
  std::string hmac;
};

// One side of one handshake.
class Handshake {
 public:
  Handshake(const Credentials& credentials, FramedStream stream)
      : credentials_(credentials),
        connection_{.stream = std::move(stream)},
        local_{credentials.protocol_versions.newest, credentials.fingerprint, credentials.local_id,
               generate_secret_bytes(kNonceBytes)} {}

  Result<NodeConnection> run_as_initiator(NodeId peer, const std::string& peer_name) {
    TRY(start_tls_if_configured());
    TRY(connection_.stream.write_frame(encode(local_)));
    remote_ = TRY(decode<Hello>(TRY(read_frame())));
    TRY(negotiate_version());
    if (remote_.sender != peer) {
      return make_error(ErrorCode::kConfigFileError, "peer has node id {}, expected {}",
                        static_cast<int>(remote_.sender), static_cast<int>(peer));
    }
    TRY(check_identity([&](NodeId, const std::string& name) { return name == peer_name; }));
    TRY(connection_.stream.write_frame(create_proof("initiator")));
    TRY(verify_proof("acceptor", TRY(read_frame())));
    return std::move(connection_);
  }

  Result<NodeConnection> run_as_acceptor(CertificateCheck is_certificate_of) {
    TRY(start_tls_if_configured());
    remote_ = TRY(decode<Hello>(TRY(read_frame())));
    TRY(connection_.stream.write_frame(encode(local_)));
    TRY(negotiate_version());
    TRY(check_identity(is_certificate_of));
    // An empty frame reports a wrong secret, so a failed read must not send one.
    const Result<void> verdict = verify_proof("initiator", TRY(read_frame()));
    const Result<void> reply =
        connection_.stream.write_frame(verdict ? create_proof("acceptor") : "");
    TRY(verdict);
    TRY(reply);
    return std::move(connection_);
  }

 private:
  Result<void> start_tls_if_configured() {
    Stream& stream = connection_.stream.get_stream();
    if (stream.supports_tls()) TRY(stream.start_tls(kHandshakeTimeout));
    channel_ = stream.get_tls_channel();
    return {};
  }

  Result<std::string_view> read_frame() {
    return connection_.stream.read_frame(kMaxHandshakeFrameBytes, kHandshakeTimeout);
  }

  Result<void> negotiate_version() {
    const auto [oldest, newest] = credentials_.protocol_versions;
    connection_.protocol_version = std::min(newest, remote_.newest_protocol_version);
    if (connection_.protocol_version >= oldest) return {};
    return make_error(ErrorCode::kProtocolViolation,
                      "peer with node id {} has protocol version {}, expected at least {}: upgrade "
                      "it as upgrading.md describes",
                      static_cast<int>(remote_.sender), remote_.newest_protocol_version, oldest);
  }

  Result<void> check_identity(CertificateCheck is_certificate_of) {
    if (remote_.fingerprint != local_.fingerprint) {
      return make_error(ErrorCode::kConfigFileError,
                        "peer's cluster file has another cluster_id or segment count");
    }
    if (channel_ && !is_certificate_of(remote_.sender, channel_->peer_name)) {
      return make_error(ErrorCode::kInvalidAuthorization,
                        R"(peer with node id {} presents the certificate of "{}")",
                        static_cast<int>(remote_.sender), absl::CHexEscape(channel_->peer_name));
    }
    connection_.peer = remote_.sender;
    return {};
  }

  [[nodiscard]] std::string compute_hmac(std::string_view role, const Hello& prover,
                                         const Hello& verifier,
                                         std::string_view tzdata_version) const {
    return compute_hmac_sha256(credentials_.secret, encode(role) + encode(prover) +
                                                        encode(verifier) + encode(tzdata_version) +
                                                        (channel_ ? channel_->binding : ""));
  }

  [[nodiscard]] std::string create_proof(std::string_view role) const {
    return encode(Proof{credentials_.tzdata_version,
                        compute_hmac(role, local_, remote_, credentials_.tzdata_version)});
  }

  Result<void> verify_proof(std::string_view role, std::string_view frame) {
    const Proof proof = decode<Proof>(frame).value_or(Proof());
    if (!are_secrets_equal(proof.hmac, compute_hmac(role, remote_, local_, proof.tzdata_version))) {
      return make_error(ErrorCode::kInvalidAuthorization, "peer has a different cluster secret{}",
                        channel_ ? ", or a proxy terminates TLS between the nodes" : "");
    }
    connection_.peer_tzdata_version = proof.tzdata_version;
    return {};
  }

  const Credentials& credentials_;
  NodeConnection connection_;
  std::optional<TlsChannel> channel_;
  Hello local_;
  Hello remote_;
};

}  // namespace

Result<NodeConnection> connect_to_node(EpollEventLoop& loop, const Credentials& credentials,
                                       NodeId peer, const std::string& peer_name,
                                       const SocketAddress& address) {
  FramedStream stream(TRY(connect_tcp(loop, address, credentials.tls, kConnectTimeout)));
  return Handshake(credentials, std::move(stream)).run_as_initiator(peer, peer_name);
}

Result<NodeConnection> accept_node(const Credentials& credentials, FramedStream stream,
                                   CertificateCheck is_certificate_of) {
  return Handshake(credentials, std::move(stream)).run_as_acceptor(is_certificate_of);
}

}  // namespace quorate
