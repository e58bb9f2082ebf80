#include "platform/tcp_network.h"

#include <gmock/gmock.h>

#include "base/codec.h"
#include "base/probe.h"
#include "platform/certificates.h"
#include "platform/tcp.h"
#include "tests/platform/real_loop.h"
#include "tests/runtime/recording_receiver.h"
#include "tests/support/port_range.h"
#include "tests/support/result_assertions.h"
#include "tests/support/temporary_directory.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr NodeId kFirst{1};
constexpr NodeId kSecond{2};

Credentials create_credentials(NodeId id) {
  return {.local_id = id, .secret = "the cluster secret", .fingerprint = 7};
}

// Stands for a process: it runs only while a test runs its loop.
struct TestNode {
  TestNode(const Credentials& credentials, const std::vector<NodeAddress>& nodes,
           const SocketAddress& address)
      : network(loop, credentials, nodes) {
    network.set_receiver(receiver);
    CHECK(network.start(address, [](auto request) { return "re: " + std::string(request); }));
  }

  EpollEventLoop loop;
  RecordingReceiver receiver;
  TcpNetwork network;
};

class TcpNetworkTest : public testing::Test {
 protected:
  // Runs the loops of the existing nodes in turn.
  [[nodiscard]] bool run_nodes_until(absl::FunctionRef<bool()> is_satisfied) {
    const auto deadline = std::chrono::steady_clock::now() + 60s;
    while (!is_satisfied() && std::chrono::steady_clock::now() < deadline) {
      for (std::optional<TestNode>* node : {&first_, &second_}) {
        if (*node) (void)run_with_timeout((*node)->loop, [] { return false; }, 500us);
      }
    }
    return is_satisfied();
  }

  // Repeats a message, because the network may drop it while there is no connection.
  void wait_for_connection() {
    second_->receiver.messages.clear();
    ASSERT_TRUE(run_nodes_until([&] {
      first_->network.send(kSecond, "probe");
      return !second_->receiver.messages.empty();
    }));
    first_->network.send(kSecond, "last");
    ASSERT_TRUE(run_nodes_until([&] { return second_->receiver.messages.back() == "1:last"; }));
    second_->receiver.messages.clear();
  }

  Result<std::string> call_second_node(const Credentials& credentials,
                                       NodeId expected_id = kSecond) {
    std::optional<Result<std::string>> reply;
    FiberGroup fibers(first_->loop, std::size_t{1} << 20U);
    fibers.spawn([&] {
      reply =
          connect_to_node(first_->loop, credentials, expected_id, nodes_[1].name, nodes_[1].address)
              .and_then([](NodeConnection connection) -> Result<std::string> {
                return std::string(TRY(
                    send_control_request(connection.stream, "status", std::chrono::seconds(5))));
              });
    });
    CHECK(run_nodes_until([&] { return reply.has_value(); }));
    return *reply;
  }

  PortRange ports_;
  std::vector<NodeAddress> nodes_ = {{kFirst, "first", ports_.get_address(1)},
                                     {kSecond, "second", ports_.get_address(2)}};
  std::optional<TestNode> first_{std::in_place, create_credentials(kFirst), nodes_,
                                 nodes_[0].address};
  std::optional<TestNode> second_{std::in_place, create_credentials(kSecond), nodes_,
                                  nodes_[1].address};
};

TEST_F(TcpNetworkTest, ReportsAFrameThatArrivesSlowly) {
  wait_for_connection();
  first_->network.send(kSecond, std::string(kMaxMessageBytes / 2, 'x'));
  // The sender runs rarely, and writes one socket buffer each time.
  while (second_->receiver.transferring_peers.empty() && second_->receiver.messages.empty()) {
    (void)run_with_timeout(first_->loop, [] { return false; }, 1us);
    (void)run_with_timeout(second_->loop, [] { return false; }, 200ms);
  }
  EXPECT_THAT(second_->receiver.transferring_peers, testing::Contains(kFirst));
}

TEST_F(TcpNetworkTest, DeliversInOrderInBothDirectionsAndToSelf) {
  wait_for_connection();
  first_->network.send(kSecond, "first");
  first_->network.send(kSecond, "");
  first_->network.send(kSecond, "last");
  second_->network.send(kFirst, "reply");
  first_->network.send(kFirst, "self");
  EXPECT_TRUE(first_->receiver.messages.empty());

  ASSERT_TRUE(run_nodes_until([&] {
    return first_->receiver.messages.size() == 2 && second_->receiver.messages.size() == 3;
  }));
  EXPECT_THAT(second_->receiver.messages, ElementsAre("1:first", "1:", "1:last"));
  EXPECT_THAT(first_->receiver.messages, testing::UnorderedElementsAre("1:self", "2:reply"));
}

TEST_F(TcpNetworkTest, ReportsDisconnectAndReconnectsToRestartedPeer) {
  wait_for_connection();
  second_.reset();
  ASSERT_TRUE(run_nodes_until([&] { return !first_->receiver.disconnected_peers.empty(); }));
  EXPECT_THAT(first_->receiver.disconnected_peers, ElementsAre(kSecond));
  second_.emplace(create_credentials(kSecond), nodes_, nodes_[1].address);
  wait_for_connection();
}

TEST_F(TcpNetworkTest, NewConnectionReplacesOneThatStillLooksOpen) {
  wait_for_connection();
  const std::uint64_t replaced_count = Probe::get_counts()["network.connection_replaced"];
  TestNode successor(create_credentials(kFirst), nodes_, ports_.get_address(3));
  const bool is_delivered = run_with_timeout(successor.loop, [&] {
    second_->network.send(kFirst, "hello");
    (void)run_with_timeout(second_->loop, [] { return false; }, 500us);
    successor.loop.post([] {});
    return !successor.receiver.messages.empty();
  });
  EXPECT_TRUE(is_delivered);
  EXPECT_EQ(Probe::get_counts()["network.connection_replaced"], replaced_count + 1);
}

TEST_F(TcpNetworkTest, RepliesToNodeWhoseAddressItDoesNotKnow) {
  for (std::optional<TestNode>* uninformed : {&first_, &second_}) {
    first_.emplace(create_credentials(kFirst), nodes_, nodes_[0].address);
    second_.emplace(create_credentials(kSecond), nodes_, nodes_[1].address);
    (*uninformed)->network.set_peers({});
    wait_for_connection();
    second_->network.send(kFirst, "reply");
    ASSERT_TRUE(run_nodes_until([&] { return !first_->receiver.messages.empty(); }));

    (*uninformed)->network.set_peers(nodes_);
    wait_for_connection();
    EXPECT_TRUE(first_->receiver.disconnected_peers.empty());
  }
}

TEST_F(TcpNetworkTest, SimultaneousConnectionsCauseNoDisconnect) {
  // Each node starts its handshake before the other one runs.
  for (std::optional<TestNode>* node : {&second_, &first_}) {
    (void)run_with_timeout((*node)->loop, [] { return false; }, node == &second_ ? 200ms : 0ms);
  }
  const MonotonicTime end = first_->loop.get_time() + 400ms;
  ASSERT_TRUE(run_nodes_until([&] { return first_->loop.get_time() > end; }));
  wait_for_connection();
  EXPECT_TRUE(first_->receiver.disconnected_peers.empty());
  EXPECT_TRUE(second_->receiver.disconnected_peers.empty());
}

TEST_F(TcpNetworkTest, SetPeersChangesAddressAndRemovesPeer) {
  wait_for_connection();
  nodes_[1].address = ports_.get_address(3);
  second_.emplace(create_credentials(kSecond), std::vector<NodeAddress>(), nodes_[1].address);
  first_->network.set_peers(nodes_);
  wait_for_connection();

  first_->network.set_peers({});
  ASSERT_TRUE(run_nodes_until([&] { return !second_->receiver.disconnected_peers.empty(); }));
  const MonotonicTime end = first_->loop.get_time() + 300ms;
  ASSERT_TRUE(run_nodes_until([&] {
    first_->network.send(kSecond, "dropped");
    return first_->loop.get_time() > end;
  }));
  EXPECT_TRUE(second_->receiver.messages.empty());

  first_->network.set_peers(nodes_);
  wait_for_connection();
}

TEST_F(TcpNetworkTest, AcceptsCertificateIssuedAfterStart) {
  const TemporaryDirectory directory;
  const auto start_node = [&](std::optional<TestNode>& node, const NodeAddress& address) {
    Credentials credentials = create_credentials(address.id);
    credentials.tls = load_tls_context(get_tls_files(directory.get_path(), address.name),
                                       TlsPeerVerification::kRequired)
                          .value();
    node.emplace(credentials, nodes_, address.address);
  };
  EXPECT_FALSE(issue_certificates(directory.get_path(), {{.name = "first"}}));
  ASSERT_TRUE(is_success(create_certificates(directory.get_path(), {{.name = "first"}})));
  start_node(first_, nodes_[0]);
  ASSERT_TRUE(is_success(issue_certificates(directory.get_path(), {{.name = "second"}})));
  start_node(second_, nodes_[1]);
  wait_for_connection();
}

TEST_F(TcpNetworkTest, PausedPeerGetsBoundedQueueAndIsDisconnected) {
  wait_for_connection();
  const std::uint64_t dropped_count = Probe::get_counts()["network.queue_full"];
  const std::string message(PeerLink::kMaxQueuedBytes / 4, 'x');
  for (int index = 0; index < 6; ++index) {
    first_->network.send(kSecond, message);
  }
  EXPECT_EQ(Probe::get_counts()["network.queue_full"], dropped_count + 2);

  ASSERT_TRUE(
      run_with_timeout(first_->loop, [&] { return !first_->receiver.disconnected_peers.empty(); }));
  wait_for_connection();
}

TEST_F(TcpNetworkTest, IdleConnectionStaysOpen) {
  wait_for_connection();
  const MonotonicTime end =
      first_->loop.get_time() + (PeerLink::kMaxSilentTicks + 2) * PeerLink::kTickInterval;
  ASSERT_TRUE(run_nodes_until([&] { return first_->loop.get_time() > end; }));
  EXPECT_TRUE(first_->receiver.disconnected_peers.empty());
}

TEST_F(TcpNetworkTest, HandshakeChecksSecretFingerprintAndIdentity) {
  const Credentials valid = create_credentials(kControlClientId);
  EXPECT_EQ(call_second_node(valid).value(), "re: status");
  EXPECT_THAT(call_second_node(valid, kFirst).error()->message, HasSubstr("node id 2, expected 1"));

  Credentials other_secret = valid;
  other_secret.secret += "!";
  EXPECT_EQ(get_result_sqlstate(call_second_node(other_secret)), "28000");

  Credentials other_topology = valid;
  ++other_topology.fingerprint;
  EXPECT_THAT(call_second_node(other_topology).error()->message, HasSubstr("cluster file"));
}

TEST_F(TcpNetworkTest, LateProofIsNotRejectedAsAWrongSecret) {
  const Credentials credentials = create_credentials(kControlClientId);
  std::string sqlstate;
  FiberGroup fibers(first_->loop, std::size_t{1} << 20U);
  fibers.spawn([&] {
    FramedStream stream(connect_tcp(first_->loop, nodes_[1].address, nullptr, 60s).value());
    EXPECT_TRUE(is_success(stream.write_frame(
        encode(credentials.protocol_versions.newest) + encode(credentials.fingerprint) +
        encode(credentials.local_id) + encode(std::string("nonce")))));
    EXPECT_TRUE(is_success(stream.read_frame(kMaxMessageBytes, 60s)));
    sqlstate = get_result_sqlstate(stream.read_frame(kMaxMessageBytes, 60s));
  });
  ASSERT_TRUE(run_nodes_until([&] { return !sqlstate.empty(); }));
  EXPECT_EQ(sqlstate, "08006");
}

TEST_F(TcpNetworkTest, NegotiatesTheProtocolVersion) {
  Credentials next_release = create_credentials(kControlClientId);
  ++next_release.protocol_versions.newest;
  EXPECT_TRUE(is_success(call_second_node(next_release)));
  next_release.protocol_versions.oldest = next_release.protocol_versions.newest;
  EXPECT_THAT(call_second_node(next_release).error()->message, HasSubstr("expected at least"));

  Credentials first_release = create_credentials(kSecond);
  first_release.protocol_versions = {.oldest = 1, .newest = 1};
  second_.emplace(first_release, nodes_, nodes_[1].address);
  EXPECT_THAT(call_second_node(create_credentials(kControlClientId)).error()->message,
              HasSubstr("node id 2 has protocol version 1"));
}

TEST_F(TcpNetworkTest, BothSidesReportDifferentTzdata) {
  for (const std::string version : {"2025a", "", "2025b"}) {
    const std::uint64_t old_count = Probe::get_counts()["network.tzdata_mismatch"];
    Credentials credentials = create_credentials(kFirst);
    credentials.tzdata_version = "2025a";
    first_.emplace(credentials, nodes_, nodes_[0].address);
    credentials.local_id = kSecond;
    credentials.tzdata_version = version;
    second_.emplace(credentials, nodes_, nodes_[1].address);
    wait_for_connection();
    EXPECT_EQ(Probe::get_counts()["network.tzdata_mismatch"] - old_count,
              version == "2025b" ? 2 : 0);
  }
}

class TlsNetworkTest : public TcpNetworkTest {
 protected:
  TlsNetworkTest() {
    first_.emplace(load_credentials(kFirst, "first"), nodes_, nodes_[0].address);
    second_.emplace(load_credentials(kSecond, "second"), nodes_, nodes_[1].address);
  }

  Credentials load_credentials(NodeId id, const std::string& name,
                               const std::string& authority = "cluster") {
    const std::filesystem::path path = directory_.get_path() / authority;
    CHECK(is_existing_path(path) || create_certificates(path, {}));
    CHECK(issue_certificates(path, {{.name = name}}));
    TlsFiles files = get_tls_files(path, name);
    files.ca_certificate = directory_.get_path() / "cluster" / "ca.crt";
    Credentials credentials = create_credentials(id);
    credentials.local_name = name;
    credentials.tls = load_tls_context(files, TlsPeerVerification::kRequired).value();
    return credentials;
  }

  // Returns the SQLSTATE of a handshake with the second node.
  std::string run_handshake(const Credentials& credentials, const SocketAddress& address) {
    std::string sqlstate;
    FiberGroup fibers(first_->loop, std::size_t{1} << 20U);
    fibers.spawn([&] {
      sqlstate = get_result_sqlstate(
          connect_to_node(first_->loop, credentials, kSecond, "second", address));
    });
    CHECK(run_nodes_until([&] { return !sqlstate.empty(); }));
    return sqlstate;
  }

  bool is_accepted(NodeId id, const std::string& name) {
    return run_handshake(load_credentials(id, name), nodes_[1].address) == "00000";
  }

  TemporaryDirectory directory_;
};

TEST_F(TlsNetworkTest, RequiresCertificateFromTheSameAuthority) {
  wait_for_connection();
  EXPECT_TRUE(is_success(call_second_node(load_credentials(kControlClientId, "admin"))));
  EXPECT_FALSE(call_second_node(load_credentials(kControlClientId, "admin", "other")));
  EXPECT_FALSE(call_second_node(create_credentials(kControlClientId)));
}

TEST_F(TlsNetworkTest, CertificateMustNameTheNodeThatPresentsIt) {
  constexpr NodeId kUnlisted{3};
  EXPECT_TRUE(is_accepted(kFirst, "first"));
  EXPECT_TRUE(is_accepted(kUnlisted, "third"));
  EXPECT_FALSE(is_accepted(kFirst, "third"));
  EXPECT_FALSE(is_accepted(kControlClientId, "first"));
  for (const char* name : {"first", "second", "admin"}) {
    EXPECT_FALSE(is_accepted(kUnlisted, name)) << name;
  }
  second_.emplace(load_credentials(kSecond, "third"), nodes_, nodes_[1].address);
  EXPECT_FALSE(is_accepted(kFirst, "first"));
}

TEST_F(TlsNetworkTest, HandshakeFailsThroughAProxyThatTerminatesTls) {
  const Credentials admin = load_credentials(kControlClientId, "admin");
  std::unique_ptr<Stream> downstream;
  std::unique_ptr<Stream> upstream;
  const auto forward_bytes = [](Stream& source, Stream& destination) {
    std::array<char, 1024> buffer{};
    while (const Result<std::size_t> size = source.read(buffer, std::nullopt)) {
      if (!destination.write({buffer.data(), *size})) return;
    }
  };
  FiberGroup fibers(first_->loop, std::size_t{1} << 20U);
  const auto proxy = create_tcp_listener(first_->loop, ports_.get_address(3),
                                         load_credentials(kSecond, "second").tls);
  ASSERT_TRUE(proxy->open([&](std::unique_ptr<Stream> stream) {
    downstream = std::move(stream);
    fibers.spawn([&] {
      upstream = connect_tcp(first_->loop, nodes_[1].address, admin.tls, 60s).value();
      CHECK(upstream->start_tls(60s) && downstream->start_tls(60s));
      fibers.spawn([&] { forward_bytes(*upstream, *downstream); });
      forward_bytes(*downstream, *upstream);
    });
  }));
  EXPECT_EQ(run_handshake(admin, ports_.get_address(3)), "28000");
}

}  // namespace
}  // namespace quorate
