#pragma once

#include <gmock/gmock.h>

#include <array>
#include <tuple>

#include "platform/certificates.h"
#include "platform/io_scheduler.h"
#include "platform/tcp.h"
#include "runtime/fiber.h"
#include "tests/platform/real_loop.h"
#include "tests/support/port_range.h"
#include "tests/support/result_assertions.h"
#include "tests/support/temporary_directory.h"

namespace quorate {

// Both ends of a SQL client's connection. The parameters select TLS and I/O threads.
class TcpFixture : public testing::TestWithParam<std::tuple<bool, bool>> {
 protected:
  static constexpr Duration kTimeout = std::chrono::seconds(60);

  void SetUp() override {
    const auto [uses_tls, uses_threads] = GetParam();
    if (uses_tls) {
      ASSERT_TRUE(is_success(create_certificates(directory_.get_path(), {{.name = "node"}})));
      tls_ = load_tls_context(get_tls_files(directory_.get_path(), "node"),
                              TlsPeerVerification::kRequired)
                 .value();
    }
    if (uses_threads) set_busy(true);
    listener_ = create_tcp_listener(loop_, ports_.get_address(1), tls_, PeerKind::kClient);
    ASSERT_TRUE(is_success(open_listener()));
    reconnect();
    if (uses_tls) {
      run_concurrently([&] { ASSERT_TRUE(is_success(client_->start_tls(kTimeout))); },
                       [&] { ASSERT_TRUE(is_success(server_->start_tls(kTimeout))); });
    }
  }

  // Keeps the loop busy or idle, and returns once the I/O scheduler has reacted.
  void set_busy(bool is_busy) {
    if (!std::exchange(is_busy_, is_busy) && is_busy) occupy_loop();
    ASSERT_TRUE(run_with_timeout(loop_, [&] {
      if (!is_busy) loop_.schedule(std::chrono::milliseconds(30), [] {});
      return loop_.get_io_scheduler().is_offloading() == is_busy;
    }));
  }

  Result<void> open_listener() {
    return listener_->open([&](std::unique_ptr<Stream> stream) { server_ = std::move(stream); });
  }

  Result<std::unique_ptr<Stream>> connect() {
    return connect_tcp(loop_, ports_.get_address(1), tls_, kTimeout);
  }

  // Replaces the streams with ones that have not started TLS.
  void reconnect() {
    server_.reset();
    loop_.run_on_fiber([&] { client_ = connect().value(); });
    ASSERT_TRUE(run_with_timeout(loop_, [&] { return server_ != nullptr; }));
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
  EpollEventLoop loop_{std::get<1>(GetParam()) ? 8U : 1U};
  TlsContext tls_;
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Stream> client_;
  std::unique_ptr<Stream> server_;
  std::array<char, 65536> buffer_{};

 private:
  void occupy_loop() {
    loop_.post_request([this] {
      if (is_busy_) occupy_loop();
    });
  }

  bool is_busy_ = false;
};

}  // namespace quorate
