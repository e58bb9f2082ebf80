// No backlog of log entries may make a message outgrow a frame.

#include "base/probe.h"
#include "tests/simulation/scenarios/scenario.h"

namespace quorate::simulation {
namespace {

class MessageSizeTest : public Scenario {
 protected:
  // Returns once writer A has sent each of kBacklogCount entries.
  void append_backlog() {
    for (std::size_t count = 0; count < kBacklogCount; ++count) {
      start(kWriterA, plan_increment({kX}));
      run_for(10ms);
    }
  }

  void record_copy_sizes() {
    add_rule<CopyLogReply>(kAnyNode, kAnyNode, [this](const Envelope& envelope) {
      max_entry_count_ =
          std::max(max_entry_count_, envelope.get_if<CopyLogReply>()->entries.size());
      return true;
    });
  }

  static constexpr std::size_t kBacklogCount = 4;
  std::size_t max_entry_count_ = 0;

 private:
  // Every entry exceeds transfer_bytes.
  void adjust_options(ClusterOptions& options) override {
    options.storage.transfer_bytes = sizeof(LogEntry);
  }
};

TEST_F(MessageSizeTest, UnchosenEntriesAreCopiedOneReplyAtATime) {
  record_copy_sizes();
  drop<AppendRequest>({kWriterA}, select_storage({3, 4, 5}));
  const RuleId no_copies = drop<CopyLogRequest>(kAnyNode, kAnyNode);
  append_backlog();
  remove_rule(no_copies);
  run_for(1s);

  EXPECT_EQ(read_number(kWriterB, kX), kBacklogCount);
  EXPECT_EQ(max_entry_count_, 1);
}

// Node 5 holds a marker that ranks above every entry of the backlog, and below only the last entry
// of its peers' logs. It is the fourth replica that this entry needs.
TEST_F(MessageSizeTest, LogThatIsHigherOnlyAtItsEndIsCopiedInParts) {
  record_copy_sizes();
  const Nodes holders = select_storage({0, 1});
  const Nodes others = get_other_storage(holders);
  const std::vector<RuleId> first_phase = {drop(holders, others), drop(others, holders),
                                           drop<AppendRequest>({kWriterA}, others),
                                           drop<AppendRequest>(others, select_storage({2, 3, 4})),
                                           drop<CopyLogRequest>(kAnyNode, kAnyNode)};
  append_backlog();
  crash({kWriterA});
  wait_for_message<AppendRequest>(others);
  run_for(10ms);

  const NodeId marker_holder = get_storage_id(5);
  const std::vector<RuleId> second_phase = {drop({marker_holder}, kAnyNode),
                                            drop(kAnyNode, {marker_holder})};
  drop<AppendRequest>(get_other_storage({}), select_storage({3, 4, 5}));
  drop<AppendRequest>(others, kAnyNode);
  drop<EpochRequest>(others, kAnyNode);
  drop<CopyLogRequest>(select_storage({3, 4}), kAnyNode);
  remove_rules(first_phase);
  LogPosition marker;
  const LogIndex chosen_index = get_cluster().get_observer().get_chosen_snapshot()[0];
  wait_for_message<AppendRequest>(get_other_storage({}), [&](const AppendRequest& request) {
    marker = request.entry.header.position;
    return marker.index > chosen_index + kBacklogCount;
  });
  drop<EpochReply>(kAnyNode, kAnyNode);
  remove_rules(second_phase);
  run_for(1s);

  EXPECT_EQ(get_cluster().get_observer().get_last_chosen_header(0).position, marker);
  EXPECT_GT(Probe::get_counts().at("log.continued_held_copy"), 0);
  EXPECT_EQ(max_entry_count_, 1);
}

}  // namespace
}  // namespace quorate::simulation
