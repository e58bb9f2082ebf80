#include "platform/tcp.h"

#include <dlfcn.h>
#include <netdb.h>

#include <thread>

#include "platform/framed_stream.h"
#include "tests/platform/tcp_fixture.h"

// Replaces the C library's function, to resolve one name to two loopback addresses.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints,
                           addrinfo** results) {
  static const auto resolve =
      reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  if (name == nullptr || std::string_view(name) != "two-addresses.localhost") {
    return resolve(name, service, hints, results);
  }
  const int status = resolve("127.0.0.2", service, hints, results);
  return status != 0 ? status : resolve("127.0.0.1", service, hints, &(*results)->ai_next);
}

namespace quorate {
namespace {

using namespace std::chrono_literals;

using TcpTest = TcpFixture;

TEST_P(TcpTest, ReadTimeoutLeavesStreamUsable) {
  loop_.run_on_fiber([&] {
    EXPECT_EQ(server_->read(buffer_, 0ms).value(), 0U);
    EXPECT_EQ(server_->read(buffer_, 2ms).value(), 0U);
    ASSERT_TRUE(is_success(client_->write("ping")));
    EXPECT_EQ(std::string_view(buffer_.data(), server_->read(buffer_, 60s).value()), "ping");
  });
}

TEST_P(TcpTest, PollReportsEndOfStream) {
  loop_.run_on_fiber([&] {
    client_->close();
    EXPECT_EQ(get_result_sqlstate(server_->read(buffer_, std::nullopt)), "08006");
    EXPECT_EQ(get_result_sqlstate(server_->read(buffer_, 0ms)), "08006");
  });
}

TEST_P(TcpTest, CloseFailsPendingReadAndLaterWrite) {
  run_concurrently([&] { EXPECT_FALSE(server_->read(buffer_, 60s)); }, [&] { server_->close(); });
  loop_.run_on_fiber([&] { EXPECT_FALSE(server_->write("late")); });
}

TEST_P(TcpTest, CloseInputFailsPendingReadButPermitsWrite) {
  run_concurrently([&] { EXPECT_FALSE(server_->read(buffer_, std::nullopt)); },
                   [&] { server_->close_input(); });
  loop_.run_on_fiber([&] {
    ASSERT_TRUE(is_success(server_->write("goodbye")));
    EXPECT_EQ(client_->read(buffer_, 60s).value(), 7U);
  });
}

TEST_P(TcpTest, ListenerRefusesWhileClosedAndReopens) {
  loop_.run_on_fiber([&] {
    listener_->close();
    EXPECT_FALSE(connect());
    ASSERT_TRUE(is_success(open_listener()));
    EXPECT_TRUE(is_success(connect()));
  });
}

TEST_P(TcpTest, ConnectsByName) {
  loop_.run_on_fiber([&] {
    const SocketAddress address{"localhost", ports_.get_address(2).port};
    listener_ = create_tcp_listener(loop_, address, nullptr);
    ASSERT_TRUE(is_success(open_listener()));
    EXPECT_TRUE(is_success(connect_tcp(loop_, address, nullptr, 60s)));
  });
}

TEST_P(TcpTest, ConnectsToALaterAddressOfAName) {
  loop_.run_on_fiber([&] {
    listener_ = create_tcp_listener(loop_, ports_.get_address(2), nullptr);
    ASSERT_TRUE(is_success(open_listener()));
    const SocketAddress address{"two-addresses.localhost", ports_.get_address(2).port};
    EXPECT_TRUE(is_success(connect_tcp(loop_, address, nullptr, 60s)));
  });
}

TEST_P(TcpTest, FramesOfAnySizeArriveIntact) {
  FramedStream sender(std::move(client_));
  FramedStream receiver(std::move(server_));
  std::vector<std::string> payloads;
  for (const std::size_t size : {0, 1, 20'000'000, 3, 1'048'569, 70'000, 0}) {
    std::ranges::generate(payloads.emplace_back(size, '\0'),
                          [&] { return loop_.generate_random(); });
  }
  run_concurrently(
      [&] {
        for (const std::string& payload : payloads) {
          ASSERT_TRUE(is_success(sender.write_frame(payload)));
        }
      },
      [&] {
        for (const std::string& payload : payloads) {
          ASSERT_TRUE(receiver.read_frame(payload.size(), std::nullopt).value() == payload);
        }
      });
}

TEST_P(TcpTest, DamagedAndOversizedFramesAreRejected) {
  FramedStream receiver(std::move(server_));
  FrameBuilder builder;
  builder.append_bytes("payload");
  std::string frame(builder.finish());
  frame.back() ^= 1;
  loop_.run_on_fiber([&] {
    ASSERT_TRUE(is_success(client_->write(frame)));
    EXPECT_EQ(get_result_sqlstate(receiver.read_frame(6, 60s)), "08P01");
    EXPECT_EQ(get_result_sqlstate(receiver.read_frame(7, 60s)), "XX001");
  });
}

INSTANTIATE_TEST_SUITE_P(TlsAndThreads, TcpTest,
                         testing::Combine(testing::Bool(), testing::Bool()));

class TlsHandshakeTest : public TcpFixture {
 protected:
  void SetUp() override {
    TcpFixture::SetUp();
    reconnect();
  }
};

TEST_P(TlsHandshakeTest, ClientHandshakeWaitsBehindQueuedRequests) {
  // Each request exceeds the budget of one loop iteration.
  int queued_request_count = 50;
  for (int index = 0; index < queued_request_count; ++index) {
    loop_.post_request([&] {
      std::this_thread::sleep_for(1ms);
      --queued_request_count;
    });
  }
  run_concurrently([&] { EXPECT_TRUE(is_success(server_->start_tls(60s))); },
                   [&] {
                     EXPECT_TRUE(is_success(client_->start_tls(60s)));
                     EXPECT_EQ(queued_request_count, 0);
                   });
}

TEST_P(TlsHandshakeTest, HandshakeWithSilentPeerTimesOut) {
  loop_.run_on_fiber([&] { EXPECT_EQ(get_result_sqlstate(server_->start_tls(2ms)), "08006"); });
}

TEST_P(TlsHandshakeTest, PlaintextBeforeAndDataAfterHandshakeArrive) {
  const auto exchange = [&](Stream& stream, std::string_view sent, std::string_view expected) {
    ASSERT_TRUE(is_success(stream.write(sent)));
    EXPECT_EQ(std::string_view(buffer_.data(), stream.read(buffer_, 60s).value()), expected);
  };
  run_concurrently(
      [&] {
        ASSERT_EQ(server_->read(buffer_, 60s).value(), 7U);
        ASSERT_TRUE(is_success(server_->write("S")));
        ASSERT_TRUE(is_success(server_->start_tls(60s)));
        exchange(*server_, "from server", "from client");
      },
      [&] {
        exchange(*client_, "request", "S");
        ASSERT_TRUE(is_success(client_->start_tls(60s)));
        exchange(*client_, "from client", "from server");
      });
}

TEST_P(TlsHandshakeTest, DataArrivesFromPeerThatClosesRightAfterHandshake) {
  run_concurrently(
      [&] {
        ASSERT_TRUE(is_success(server_->start_tls(60s)));
        EXPECT_EQ(server_->read(buffer_, 60s).value_or(0), 4U);
        EXPECT_FALSE(server_->read(buffer_, 60s));
      },
      [&] {
        ASSERT_TRUE(is_success(client_->start_tls(60s)));
        ASSERT_TRUE(is_success(client_->write("last")));
        client_->close();
      });
}

TEST_P(TlsHandshakeTest, PlaintextInsteadOfHandshakeFails) {
  loop_.run_on_fiber([&] {
    ASSERT_TRUE(is_success(client_->write("this is not a TLS record")));
    EXPECT_THAT(server_->start_tls(60s).error()->message, testing::StartsWith("TLS: "));
  });
}

INSTANTIATE_TEST_SUITE_P(Threads, TlsHandshakeTest,
                         testing::Combine(testing::Values(true), testing::Bool()));

TEST(SocketAddressTest, ParsesWhatItFormats) {
  for (const char* text : {"127.0.0.1:1", "db-1.example.test:65535", "[::1]:5432"}) {
    EXPECT_EQ(format_socket_address(parse_socket_address(text).value()), text);
  }
  for (const char* text : {"", "host", ":1", "host:0", "host:65536", "::1:5", "a b:1", "a:1x"}) {
    EXPECT_FALSE(parse_socket_address(text)) << text;
  }
}

}  // namespace
}  // namespace quorate
