#include "node/control_client.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <csignal>
#include <latch>

#include "platform/tcp_network.h"
#include "tests/support/port_range.h"
#include "tests/support/result_assertions.h"
#include "tests/support/wait.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;

TEST(ControlClientTest, RecoversAfterATimeoutAndAfterALongPause) {
  const PortRange ports;
  const NodeConfig node{.id = NodeId{1}, .address = ports.get_address(1)};
  std::latch is_listening(1);
  std::latch may_answer(1);
  const std::jthread server([&](const std::stop_token& stop) {
    EpollEventLoop loop;
    TcpNetwork network(loop, {.local_id = node.id, .secret = "secret"}, {});
    CHECK(network.start(node.address, [](std::string_view) { return encode(ControlReply()); }));
    is_listening.count_down();
    may_answer.wait();
    loop.run_on_fiber([&] {
      while (!stop.stop_requested()) {
        sleep_fiber(1ms);
      }
    });
  });
  is_listening.wait();

  ControlClient client({.local_id = kControlClientId, .secret = "secret"});
  EXPECT_FALSE(client.call_nodes({{.node = node}}, 10ms).front());
  may_answer.count_down();
  EXPECT_TRUE(is_success(retry_until_success(30s, [&]() -> Result<void> {
    TRY(client.call_nodes({{.node = node}}, 30s).front());
    return {};
  })));

  // The node closes the idle connection meanwhile.
  client.sleep_for(kControlIdleTimeout + 2s);
  EXPECT_TRUE(is_success(client.call_nodes({{.node = node}}, 30s).front()));
}

TEST(ControlClientTest, StallOfTheClientDoesNotCountAgainstTheNode) {
  static constexpr Duration kTimeout = 3s;
  const PortRange ports;
  const NodeConfig node{.id = NodeId{1}, .address = ports.get_address(1)};
  const auto previous_handler = std::signal(SIGUSR1, [](int) { poll(nullptr, 0, kTimeout / 1ms); });
  std::latch is_listening(1);
  const std::jthread server([&, client_thread = pthread_self()](const std::stop_token& stop) {
    EpollEventLoop loop;
    TcpNetwork network(loop, {.local_id = node.id, .secret = "secret"}, {});
    CHECK(network.start(node.address, [&](std::string_view) {
      pthread_kill(client_thread, SIGUSR1);
      std::this_thread::sleep_for(kTimeout + 200ms);
      return encode(ControlReply());
    }));
    is_listening.count_down();
    loop.run_on_fiber([&] {
      while (!stop.stop_requested()) {
        sleep_fiber(1ms);
      }
    });
  });
  is_listening.wait();

  ControlClient client({.local_id = kControlClientId, .secret = "secret"});
  EXPECT_TRUE(is_success(client.call_nodes({{.node = node}}, kTimeout).front()));
  std::signal(SIGUSR1, previous_handler);
}

}  // namespace
}  // namespace quorate
