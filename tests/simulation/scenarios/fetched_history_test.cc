// E2 in the LogFetcher alone. In a cluster, E4 mostly halts a node before such a reply reaches it.

#include <gtest/gtest.h>

#include "protocol/log_fetcher.h"
#include "tests/support/manual_event_loop.h"
#include "tests/support/null_network.h"

namespace quorate {
namespace {

constexpr LogPosition kReceived{.epoch = 2, .index = 10};
constexpr std::uint64_t kOwnEpochId = 1;
constexpr std::uint64_t kOtherEpochId = UINT64_MAX;

class RecordingConsumer final : public LogConsumer {
 public:
  [[nodiscard]] LogPosition get_received(Slot /*slot*/) const override { return received_; }
  [[nodiscard]] LowWaterMark get_low_water_mark(Slot /*slot*/) const override {
    return make_first_sequence(kOwnEpochId);
  }
  [[nodiscard]] bool needs_history() const override { return true; }
  void receive_entry(Slot slot, LogEntry entry) override { skip_through(slot, entry.header); }
  void skip_through(Slot /*slot*/, const EntryHeader& header) override {
    received_ = header.position;
  }

 private:
  LogPosition received_ = kReceived;
};

EntryHeader make_header(LogIndex index, std::uint64_t epoch_id) {
  return {.position = {.epoch = kReceived.epoch, .index = index},
          .kind = EntryKind::kCommit,
          .low_water_mark = make_first_sequence(epoch_id)};
}

// Returns the consumer's last index after reply, and whether its node has halted.
std::pair<LogIndex, bool> handle_reply(FetchReply reply) {
  Topology topology{.segment_count = 1};
  for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
    topology.nodes.push_back(
        {.id = NodeId{index}, .zone = static_cast<std::uint8_t>(index % kZoneCount)});
  }
  ManualEventLoop loop;
  NullNetwork network;
  NodeContext context(topology, NodeId(), loop, network, [] {});
  context.adopt_membership(create_initial_membership(topology));
  const ReplicaRanking ranking(context);
  RecordingConsumer consumer;
  LogFetcher fetcher(context, ranking, consumer);
  fetcher.handle(std::move(reply));
  return {consumer.get_received(0).index,
          context.get_history_guard().is_halted_by(HaltCause::kLostEntry)};
}

TEST(FetchedHistoryTest, EntryOfAnotherHistoryHaltsTheNode) {
  const auto make_reply = [](std::uint64_t epoch_id) {
    return FetchReply{.entries = {{.header = make_header(kReceived.index + 1, epoch_id)}}};
  };
  EXPECT_EQ(handle_reply(make_reply(kOwnEpochId)), std::pair(kReceived.index + 1, false));
  EXPECT_EQ(handle_reply(make_reply(kOtherEpochId)), std::pair(kReceived.index, true));
}

TEST(FetchedHistoryTest, SkipToAnotherHistoryHaltsTheNode) {
  const auto make_reply = [](std::uint64_t epoch_id) {
    const EntryHeader header = make_header(kReceived.index + 5, epoch_id);
    return FetchReply{.skipped_through = header,
                      .history = make_entry_history(header.position, header.low_water_mark)};
  };
  EXPECT_EQ(handle_reply(make_reply(kOwnEpochId)), std::pair(kReceived.index + 5, false));
  EXPECT_EQ(handle_reply(make_reply(kOtherEpochId)), std::pair(kReceived.index, true));
}

}  // namespace
}  // namespace quorate
