// A disk whose last epoch is older than those that the other replicas retain (E4).

#include "tests/simulation/scenarios/log_scenario.h"

namespace quorate::simulation {
namespace {

constexpr NodeId kOldNode = get_storage_id(5);
constexpr std::size_t kEpochCount = 16'400;

class ForgottenEpochsTest : public LogScenario {
 protected:
  // Appends the markers of log 0 directly, because their elections would take minutes.
  void append_close_markers() {
    const StorageNode& node = get_cluster().find_storage(get_storage_id(0))->storage_node;
    EntryHeader marker = node.get_logs().find_entries(0)->get_last_header();
    marker.kind = EntryKind::kCloseMarker;
    CopyLogReply reply{.previous = marker};
    for (std::size_t count = 0; count < kEpochCount; ++count) {
      const LogPosition previous = marker.position;
      marker.position = {previous.epoch + 1, previous.index + 1};
      marker.dependencies[0] = previous.index;
      reply.entries.push_back({.header = marker});
    }
    reply.last = marker.position;
    reply.history.chosen_index = marker.position.index;
    const std::string packet = encode(Packet{node.get_placement().get_id(), reply});
    for (const NodeId replica : get_other_storage({kOldNode})) {
      get_cluster().get_network().inject(get_storage_id(0), replica, packet, 1ms);
    }
    run_for(1s);
  }
};

TEST_F(ForgottenEpochsTest, DiskIsRefusedAndStopsNoOtherNode) {
  commit(kWriterA, plan_increment({kX}));
  crash(get_cluster().get_writers());
  run_for(3s);
  crash({kOldNode});
  disable_history_checks();
  append_close_markers();
  restart({kWriterA});
  wait_until_ready({kWriterA});

  restart({kOldNode});
  for (int commit_count = 0; commit_count < 3; ++commit_count) {
    commit(kWriterA, plan_increment({kX}));
    run_for(1s);
  }

  EXPECT_FALSE(get_storage_status(kOldNode).is_serving_pages);
  EXPECT_FALSE(get_storage_status(kOldNode).is_ready);
  EXPECT_EQ(read_number(kWriterA, kX), 4);
  wipe({kOldNode});
}

}  // namespace
}  // namespace quorate::simulation
