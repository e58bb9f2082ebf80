#include "node/fault_controller.h"

#include <gmock/gmock.h>

#include "tests/node/example_cluster.h"
#include "tests/support/manual_event_loop.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;

struct CountingNetwork final : Network {
  void set_receiver(MessageReceiver& /*receiver*/) override {}
  void send(NodeId /*destination*/, std::string_view /*message*/) override { ++sent_count; }

  int sent_count = 0;
};

class FaultControllerTest : public testing::Test {
 protected:
  NodeId get_id(const char* name) { return find_node(config_, name).value().id; }

  // Returns nullopt for a dropped message.
  std::optional<Duration> measure_delay(const char* destination) {
    const MonotonicTime start_time = loop_.get_time();
    network_.sent_count = 0;
    controller_.get_network().send(get_id(destination), "message");
    if (!loop_.run_until([&] { return network_.sent_count > 0; })) return std::nullopt;
    return loop_.get_time() - start_time;
  }

  ClusterConfig config_ = get_example_cluster();
  ManualEventLoop loop_;
  CountingNetwork network_;
  FaultController controller_{
      loop_, network_, config_, config_.nodes[0], {.zone_round_trip = 1ms, .cache_lag = 50ms}};
};

TEST_F(FaultControllerTest, SimulatedDelaysDependOnZoneAndRole) {
  EXPECT_EQ(measure_delay("s0"), 0us);
  EXPECT_EQ(measure_delay("s1"), 500us);
  EXPECT_EQ(measure_delay("w1"), 50'500us);
}

TEST_F(FaultControllerTest, HealRestoresSimulatedDelays) {
  controller_.apply_fault({FaultKind::kDelay, {get_id("s1")}, 7});
  controller_.apply_fault({FaultKind::kDropOutgoing, {get_id("s2")}});
  EXPECT_EQ(measure_delay("s1"), 7500us);
  EXPECT_EQ(measure_delay("s2"), std::nullopt);

  controller_.apply_fault({.kind = FaultKind::kHeal});
  EXPECT_EQ(measure_delay("s1"), 500us);
  EXPECT_EQ(measure_delay("s2"), 500us);
}

}  // namespace
}  // namespace quorate
