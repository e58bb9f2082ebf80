#include "runtime/faulty_network.h"

#include <gmock/gmock.h>

#include "tests/runtime/recording_receiver.h"
#include "tests/support/manual_event_loop.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr NodeId kFaultyPeer{1};
constexpr NodeId kHealthyPeer{2};

// Returns every message at once, as if its destination had sent it.
struct EchoNetwork final : Network {
  void set_receiver(MessageReceiver& new_receiver) override { receiver = &new_receiver; }
  void send(NodeId destination, std::string_view message) override {
    receiver->handle_message(destination, message);
  }

  MessageReceiver* receiver = nullptr;
};

class FaultyNetworkTest : public testing::Test {
 protected:
  FaultyNetworkTest() { network_.set_receiver(receiver_); }

  ManualEventLoop loop_;
  EchoNetwork echo_;
  RecordingReceiver receiver_;
  FaultyNetwork network_{loop_, echo_};
};

TEST_F(FaultyNetworkTest, DelayAppliesToOnePeerAndKeepsOrder) {
  network_.get_faults(kFaultyPeer).send_delay = 10ms;
  network_.send(kFaultyPeer, "a");
  network_.send(kFaultyPeer, "b");
  network_.send(kHealthyPeer, "c");
  loop_.advance(9ms);
  network_.send(kFaultyPeer, "d");
  EXPECT_THAT(receiver_.messages, ElementsAre("2:c"));
  loop_.advance(9ms);
  EXPECT_THAT(receiver_.messages, ElementsAre("2:c", "1:a", "1:b"));
  loop_.advance(1ms);
  EXPECT_THAT(receiver_.messages, ElementsAre("2:c", "1:a", "1:b", "1:d"));
}

TEST_F(FaultyNetworkTest, DropsEachDirectionSeparately) {
  network_.get_faults(kFaultyPeer) = {.drops_outgoing = true};
  network_.send(kFaultyPeer, "outgoing");
  echo_.send(kFaultyPeer, "first incoming");
  network_.get_faults(kFaultyPeer) = {.drops_incoming = true};
  echo_.send(kFaultyPeer, "second incoming");
  echo_.receiver->handle_disconnect(kFaultyPeer);
  EXPECT_THAT(receiver_.messages, ElementsAre("1:first incoming"));
  EXPECT_TRUE(receiver_.disconnected_peers.empty());
}

}  // namespace
}  // namespace quorate
