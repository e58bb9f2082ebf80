// Tests buffering, flow control and the choice of threads through the streams that use them.

#include "platform/tcp_stream.h"

#include "tests/platform/tcp_fixture.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kChunkBytes = 16'001;

class TcpStreamTest : public TcpFixture {
 protected:
  void TearDown() override {
    if (server_ != nullptr) server_->close();
    ASSERT_TRUE(run_with_timeout(loop_, [&] { return !is_writing_; }));
  }

  // Writes until a write fails.
  void start_writing() {
    is_writing_ = true;
    fibers_.spawn([&] {
      for (int index = 0;; ++index) {
        const std::string chunk(kChunkBytes, static_cast<char>(index));
        written_ += chunk;
        if (!server_->write(chunk)) break;
      }
      is_writing_ = false;
    });
  }

  void fill_socket_buffers() {
    start_writing();
    std::size_t previous_size = 0;
    do {
      previous_size = written_.size();
      std::ignore = run_with_timeout(loop_, [] { return false; }, 200ms);
    } while (written_.size() != previous_size);
  }

  // Reads from client_ until max_bytes have arrived or the stream ends.
  std::string receive_bytes(std::size_t max_bytes = std::string::npos) {
    std::string received;
    loop_.run_on_fiber([&] {
      while (received.size() < max_bytes) {
        const Result<std::size_t> byte_count = client_->read(buffer_, 60s);
        if (!byte_count) return;
        ASSERT_GT(*byte_count, 0U) << "the read timed out";
        received.append(buffer_.data(), *byte_count);
      }
    });
    return received;
  }

  // The data of all writes, including one that is waiting or has failed.
  std::string written_;
  bool is_writing_ = false;
  FiberGroup fibers_{loop_, std::size_t{1} << 20U};
};

TEST_P(TcpStreamTest, WritesStayInOrderUpToClose) {
  loop_.run_on_fiber([&] {
    char content = 'a';
    for (const std::size_t size : {1, 100, 170'000, 3, 17'000, 5, 7}) {
      const std::string chunk(size, content++);
      ASSERT_TRUE(is_success(server_->write(chunk)));
      written_ += chunk;
    }
    server_.reset();
  });
  EXPECT_TRUE(receive_bytes() == written_);
}

TEST_P(TcpStreamTest, PartialSendSurvivesReadTimeout) {
  fill_socket_buffers();
  loop_.run_on_fiber([&] { EXPECT_EQ(server_->read(buffer_, 1ms).value(), 0U); });

  const std::size_t expected_size = written_.size() + 100'000;
  const std::string received = receive_bytes(expected_size);

  EXPECT_GE(received.size(), expected_size);
  EXPECT_TRUE(written_.starts_with(received));
}

TEST_P(TcpStreamTest, CloseFailsWaitingWriteButDeliversPartialSend) {
  fill_socket_buffers();

  server_->close();

  ASSERT_TRUE(run_with_timeout(loop_, [&] { return !is_writing_; }));
  const std::string received = receive_bytes();
  EXPECT_GE(received.size(), written_.size() - kChunkBytes);
  EXPECT_TRUE(written_.starts_with(received));
}

TEST_P(TcpStreamTest, HangUpIsReportedWithoutARead) {
  bool has_hung_up = false;
  server_->set_hang_up_handler([&] { has_hung_up = true; });
  client_->close();
  EXPECT_TRUE(run_with_timeout(loop_, [&] { return has_hung_up; }));
}

TEST_P(TcpStreamTest, ResetByPeerFailsWaitingWrite) {
  fill_socket_buffers();

  client_->close();

  EXPECT_TRUE(run_with_timeout(loop_, [&] { return !is_writing_; }));
}

TEST_P(TcpStreamTest, ListenerAndStreamMayBeDestroyedWithSendQueued) {
  loop_.run_on_fiber([&] {
    ASSERT_TRUE(is_success(server_->write("last")));
    server_.reset();
    listener_.reset();
  });
  EXPECT_EQ(receive_bytes(), "last");
}

using SocketMigrationTest = TcpStreamTest;

TEST_P(SocketMigrationTest, DataStaysInOrderWhileSocketsChangeThreads) {
  start_writing();
  std::string received;
  for (int round = 0; round < 6; ++round) {
    set_busy(round % 2 == 1);
    received += receive_bytes(6'000'000);
  }
  EXPECT_GE(received.size(), 36'000'000U);
  EXPECT_TRUE(written_.starts_with(received));
}

INSTANTIATE_TEST_SUITE_P(Tls, SocketMigrationTest,
                         testing::Combine(testing::Bool(), testing::Values(true)));
INSTANTIATE_TEST_SUITE_P(TlsAndThreads, TcpStreamTest,
                         testing::Combine(testing::Bool(), testing::Bool()));

}  // namespace
}  // namespace quorate
