#include "cli/client/retry.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <future>

#include "runtime/file.h"

namespace quorate::client {
namespace {

using namespace std::string_literals;

// A loopback server that fails the handshake of one connection.
class ConnectionRetryTest : public testing::Test {
 protected:
  void SetUp() override {
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    auto* const generic_address = reinterpret_cast<sockaddr*>(&address);
    socklen_t address_size = sizeof address;
    ASSERT_EQ(bind(listener_.get_number(), generic_address, address_size), 0);
    ASSERT_EQ(listen(listener_.get_number(), 1), 0);
    ASSERT_EQ(getsockname(listener_.get_number(), generic_address, &address_size), 0);
    dsn_ = fmt::format("host=127.0.0.1 port={} user=test sslmode=disable gssencmode=disable",
                       ntohs(address.sin_port));
  }

  // Returns whether a second attempt follows a first one that fail_handshake has served.
  bool is_repeated_after(absl::FunctionRef<void()> fail_handshake) {
    const std::future<void> server = std::async(std::launch::async, fail_handshake);
    int attempt_count = 0;
    const Result<Connection> connection = retry_refused_connection([&]() -> Result<Connection> {
      if (++attempt_count > 1) return make_error(ErrorCode::kInternalError, "the second attempt");
      return Connection::open(dsn_, std::chrono::minutes(1));
    });
    server.wait();
    EXPECT_FALSE(connection);
    return attempt_count > 1;
  }

  void send_fatal_error(const std::string& sqlstate) {
    const FileDescriptor connection(accept(listener_.get_number(), nullptr, nullptr));
    const std::string fields = "SFATAL\0VFATAL\0C"s + sqlstate + "\0Mfailure\0\0"s;
    const std::string message = "E\0\0\0"s + static_cast<char>(fields.size() + 4) + fields;
    std::array<char, 1024> input{};
    ASSERT_GT(recv(connection.get_number(), input.data(), input.size(), 0), 0);
    ASSERT_EQ(send(connection.get_number(), message.data(), message.size(), MSG_NOSIGNAL),
              std::ssize(message));
  }

  FileDescriptor listener_{socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  std::string dsn_;
};

TEST_F(ConnectionRetryTest, RepeatsRefusedConnection) {
  listener_ = FileDescriptor();

  EXPECT_TRUE(is_repeated_after([] {}));
}

TEST_F(ConnectionRetryTest, RepeatsConnectionThatClosedListenerResets) {
  EXPECT_TRUE(is_repeated_after([&] {
    pollfd request{.fd = listener_.get_number(), .events = POLLIN};
    ASSERT_EQ(poll(&request, 1, /*timeout=*/-1), 1);
    listener_ = FileDescriptor();
  }));
}

TEST_F(ConnectionRetryTest, RepeatsHandshakeOfWriterWithoutQuorum) {
  EXPECT_TRUE(is_repeated_after([&] { send_fatal_error("57P03"); }));
}

TEST_F(ConnectionRetryTest, DoesNotRepeatFailedAuthentication) {
  EXPECT_FALSE(is_repeated_after([&] { send_fatal_error("28P01"); }));
}

}  // namespace
}  // namespace quorate::client
