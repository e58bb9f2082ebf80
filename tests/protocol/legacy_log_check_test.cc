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

TEST(LegacyLogCheckTest, DamagedLogCountsAsAPossibleHolder) {
  Topology topology{.segment_count = 1};
  for (std::size_t index = 0; index < kReplicaCount; ++index) {
    topology.nodes.push_back({.id = static_cast<NodeId>(kSlotCount + index),
                              .zone = static_cast<std::uint8_t>(index % kZoneCount)});
  }
  const Placement placement(create_initial_membership(topology));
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

}  // namespace
}  // namespace quorate
