#include "protocol/legacy_log_check.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

LogHistories make_histories(LogIndex last_index, bool is_lost) {
  LogHistories histories(kSlotCount);
  histories.front() = make_entry_history({.epoch = 1, .index = last_index}, /*low_water_mark=*/0);
  histories.front().is_lost = is_lost;
  return histories;
}

Placement make_placement() {
  Topology topology{.segment_count = 1};
  for (std::size_t index = 0; index < kReplicaCount; ++index) {
    topology.nodes.push_back({.id = static_cast<NodeId>(kSlotCount + index),
                              .zone = static_cast<std::uint8_t>(index % kZoneCount)});
  }
  return Placement(create_initial_membership(topology));
}

TEST(LegacyLogCheckTest, HighestEpochMustFollowEveryChosenEntry) {
  const Placement placement = make_placement();
  const ReplicaSet& nodes = placement.get_log_replicas(0);
  LegacyLogCheck check;
  for (const NodeId node : nodes) {
    check.record_histories(node, make_histories(200, /*is_lost=*/false));
  }
  const auto record_marker = [&](NodeId node, LogPosition marker) {
    LogHistories histories = make_histories(marker.index - 1, /*is_lost=*/false);
    histories.front().append_entry({.position = marker});
    check.record_histories(node, histories);
  };
  record_marker(nodes[0], {.epoch = 2, .index = 10});
  EXPECT_TRUE(check.has_unconfirmed_entry(nodes[0], nodes[1], placement));
  EXPECT_TRUE(check.has_unconfirmed_entry(nodes[1], nodes[0], placement));
  record_marker(nodes[2], {.epoch = 3, .index = 201});
  EXPECT_FALSE(check.has_unconfirmed_entry(nodes[0], nodes[1], placement));
  EXPECT_FALSE(check.has_unconfirmed_entry(nodes[2], nodes[1], placement));
}

TEST(LegacyLogCheckTest, EntryOfAnotherEpochAtTheSameIndexIsNoHolder) {
  const Placement placement = make_placement();
  const ReplicaSet& nodes = placement.get_log_replicas(0);
  LegacyLogCheck check;
  LogHistories histories = make_histories(3, /*is_lost=*/false);
  histories.front().append_entry({.position = {.epoch = 1, .index = 4}});
  for (const NodeId node : nodes) {
    check.record_histories(node, histories);
  }
  histories.front() = make_entry_history({.epoch = 2, .index = 4}, /*low_water_mark=*/0);
  check.record_histories(nodes[0], histories);
  EXPECT_TRUE(check.has_unconfirmed_entry(nodes[0], nodes[1], placement));
}

TEST(LegacyLogCheckTest, DamagedLogCountsAsAPossibleHolder) {
  const Placement placement = make_placement();
  const ReplicaSet& nodes = placement.get_log_replicas(0);
  LegacyLogCheck check;
  for (std::size_t index = 0; index < kReplicaCount; ++index) {
    check.record_histories(nodes.at(index),
                           make_histories(index < 2 ? 200 : 100, /*is_lost=*/false));
  }
  EXPECT_TRUE(check.has_unconfirmed_entry(nodes.front(), nodes.back(), placement));
  check.record_histories(nodes.at(2), make_histories(100, /*is_lost=*/true));
  EXPECT_FALSE(check.has_unconfirmed_entry(nodes.front(), nodes.back(), placement));
}

TEST(LegacyLogCheckTest, ReplicaWithTheSameCommitSupportsOnlyEntriesOfItsEpoch) {
  const Placement placement = make_placement();
  const ReplicaSet& nodes = placement.get_log_replicas(0);
  for (const Epoch epoch : {1, 2}) {
    LegacyLogCheck check;
    LogHistories longer = make_histories(100, /*is_lost=*/false);
    longer.front().append_entry({.position = {.epoch = epoch, .index = 101}});
    longer.front().chosen_index = 101;
    longer.front().matching_nodes.assign(nodes.begin(), nodes.end());
    for (std::size_t index = 0; index < kReplicaCount; ++index) {
      check.record_histories(nodes.at(index),
                             index < 2 ? longer : make_histories(100, /*is_lost=*/false));
    }
    EXPECT_EQ(check.has_unconfirmed_entry(nodes.front(), nodes.back(), placement), epoch == 2);
  }
}

}  // namespace
}  // namespace quorate
