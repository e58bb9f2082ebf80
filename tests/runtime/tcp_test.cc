#include "runtime/tcp.h"

#include <gmock/gmock.h>

#include <array>
#include <thread>

#include "runtime/certificates.h"
#include "runtime/fiber.h"
#include "runtime/framed_stream.h"
#include "tests/runtime/real_loop.h"
#include "tests/support/port_range.h"
#include "tests/support/result_assertions.h"
#include "tests/support/temporary_directory.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;

// The parameter selects TLS.
class TcpTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    if (GetParam()) {
      ASSERT_TRUE(is_success(create_certificates(directory_.get_path(), {{.name = "node"}})));
      tls_ = load_tls_context(get_tls_files(directory_.get_path(), "node"),
                              TlsPeerVerification::kRequired)
                 .value();
    }
    listener_ = create_tcp_listener(loop_, ports_.get_address(1), tls_);
    ASSERT_TRUE(is_success(open_listener()));
    loop_.run_on_fiber([&] { client_ = connect().value(); });
    ASSERT_TRUE(run_with_timeout(loop_, [&] { return server_ != nullptr; }));
    if (GetParam()) {
      run_concurrently([&] { ASSERT_TRUE(is_success(client_->start_tls(60s))); },
                       [&] { ASSERT_TRUE(is_success(server_->start_tls(60s))); });
    }
  }

  Result<void> open_listener() {
    return listener_->open([&](std::unique_ptr<Stream> stream) { server_ = std::move(stream); });
  }

  Result<std::unique_ptr<Stream>> connect() {
    return connect_tcp(loop_, ports_.get_address(1), tls_, 60s);
  }

  void run_concurrently(Task first, Task second) {
    FiberGroup fibers(loop_, std::size_t{1} << 20U);
    int finished_count = 0;
    for (Task* task : {&first, &second}) {
      fibers.spawn([&, task] {
        (*task)();
        ++finished_count;
      });
    }
    ASSERT_TRUE(run_with_timeout(loop_, [&] { return finished_count == 2; }));
  }

  TemporaryDirectory directory_;
  PortRange ports_;
  AsioEventLoop loop_;
  TlsContext tls_;
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Stream> client_;
  std::unique_ptr<Stream> server_;
  std::array<char, 16> buffer_{};
};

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

INSTANTIATE_TEST_SUITE_P(Tls, TcpTest, testing::Bool());

class TlsHandshakeTest : public TcpTest {
 protected:
  // Replaces the streams with a SQL client's connection that has not started TLS.
  void SetUp() override {
    TcpTest::SetUp();
    server_.reset();
    listener_ = create_tcp_listener(loop_, ports_.get_address(1), tls_, PeerKind::kClient);
    ASSERT_TRUE(is_success(open_listener()));
    loop_.run_on_fiber([&] { client_ = connect().value(); });
    ASSERT_TRUE(run_with_timeout(loop_, [&] { return server_ != nullptr; }));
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

INSTANTIATE_TEST_SUITE_P(Tls, TlsHandshakeTest, testing::Values(true));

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
