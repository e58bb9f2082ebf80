#include "protocol/piggyback_queue.h"

#include <gtest/gtest.h>

#include "tests/support/manual_event_loop.h"

namespace quorate {
namespace {

using std::chrono_literals::operator""ms;

constexpr NodeId kNode{1};
constexpr NodeId kOtherNode{2};

class PiggybackQueueTest : public testing::Test, private Network {
 protected:
  ManualEventLoop loop_;
  PiggybackQueue queue_{loop_, *this};
  // The concatenated packets per destination.
  std::map<NodeId, std::string> sent_;

 private:
  void set_receiver(MessageReceiver& /*receiver*/) override {}
  void send(NodeId destination, std::string_view packet) override { sent_[destination] += packet; }
};

TEST_F(PiggybackQueueTest, UrgentPacketFlushesOnlyItsDestinationInOrder) {
  queue_.send(kNode, "a", 5ms);
  queue_.send(kOtherNode, "b", 5ms);
  queue_.send(kNode, "c");
  EXPECT_EQ(sent_[kNode], "ac");
  EXPECT_EQ(sent_[kOtherNode], "");
  loop_.advance(5ms);
  EXPECT_EQ(sent_[kNode], "ac");
  EXPECT_EQ(sent_[kOtherNode], "b");
}

TEST_F(PiggybackQueueTest, EachDestinationIsFlushedAtItsEarliestDeadline) {
  queue_.send(kNode, "a", 100ms);
  queue_.send(kOtherNode, "b", 100ms);
  queue_.send(kNode, "c", 5ms);
  loop_.advance(4ms);
  queue_.send(kNode, "d", 5ms);
  EXPECT_EQ(sent_[kNode], "");
  loop_.advance(1ms);
  EXPECT_EQ(sent_[kNode], "acd");
  loop_.advance(94ms);
  EXPECT_EQ(sent_[kOtherNode], "");
  loop_.advance(1ms);
  EXPECT_EQ(sent_[kOtherNode], "b");
}

}  // namespace
}  // namespace quorate
