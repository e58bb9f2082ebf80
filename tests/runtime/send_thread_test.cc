// Tests the send thread through the client streams of a saturated loop, its only user.

#include <gmock/gmock.h>

#include <array>

#include "runtime/fiber.h"
#include "runtime/tcp.h"
#include "tests/runtime/real_loop.h"
#include "tests/support/port_range.h"
#include "tests/support/result_assertions.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;

class SendThreadTest : public testing::Test {
 protected:
  void SetUp() override {
    listener_ = create_tcp_listener(loop_, ports_.get_address(1), nullptr, PeerKind::kClient);
    ASSERT_TRUE(is_success(
        listener_->open([&](std::unique_ptr<Stream> stream) { server_ = std::move(stream); })));
    loop_.run_on_fiber(
        [&] { client_ = connect_tcp(loop_, ports_.get_address(1), nullptr, 60s).value(); });
    saturate_loop(loop_);
    ASSERT_TRUE(
        run_with_timeout(loop_, [&] { return server_ != nullptr && loop_.is_saturated(); }));
  }

  void TearDown() override {
    if (server_ != nullptr) server_->close();
    ASSERT_TRUE(run_with_timeout(loop_, [&] { return !is_writing_; }));
  }

  // Writes until a write fails, and returns once the socket buffers are full.
  void fill_socket_buffers() {
    is_writing_ = true;
    fibers_.spawn([&] {
      for (int index = 0;; ++index) {
        const std::string chunk(16'001, static_cast<char>(index));
        if (!server_->write(chunk)) break;
        written_ += chunk;
      }
      is_writing_ = false;
    });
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

  PortRange ports_;
  AsioEventLoop loop_;
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Stream> client_;
  std::unique_ptr<Stream> server_;
  std::array<char, 65536> buffer_{};
  // The data of the writes that succeeded.
  std::string written_;
  bool is_writing_ = false;
  FiberGroup fibers_{loop_, std::size_t{1} << 20U};
};

TEST_F(SendThreadTest, OffloadedAndDirectWritesStayInOrderUpToClose) {
  loop_.run_on_fiber([&] {
    char content = 'a';
    for (const std::size_t size : {1, 100, 17'000, 3, 17'000, 5, 7}) {
      const std::string chunk(size, content++);
      ASSERT_TRUE(is_success(server_->write(chunk)));
      written_ += chunk;
    }
    server_.reset();
  });
  EXPECT_TRUE(receive_bytes() == written_);
}

TEST_F(SendThreadTest, PartialSendSurvivesReadTimeout) {
  fill_socket_buffers();
  loop_.run_on_fiber([&] { EXPECT_EQ(server_->read(buffer_, 1ms).value(), 0U); });

  const std::size_t expected_size = written_.size() + 100'000;
  const std::string received = receive_bytes(expected_size);

  EXPECT_GE(received.size(), expected_size);
  EXPECT_TRUE(written_.starts_with(received));
}

TEST_F(SendThreadTest, CloseFailsWaitingWriteButDeliversPartialSend) {
  fill_socket_buffers();

  server_->close();

  ASSERT_TRUE(run_with_timeout(loop_, [&] { return !is_writing_; }));
  EXPECT_TRUE(receive_bytes() == written_);
}

TEST_F(SendThreadTest, ResetByPeerFailsWaitingWrite) {
  fill_socket_buffers();

  client_->close();

  EXPECT_TRUE(run_with_timeout(loop_, [&] { return !is_writing_; }));
}

TEST_F(SendThreadTest, ListenerAndStreamMayBeDestroyedWithSendQueued) {
  loop_.run_on_fiber([&] {
    ASSERT_TRUE(is_success(server_->write("last")));
    server_.reset();
    listener_.reset();
  });
  EXPECT_THAT(receive_bytes(), testing::AnyOf("", "last"));
}

}  // namespace
}  // namespace quorate
