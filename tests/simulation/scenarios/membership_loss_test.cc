// A move that the planner drives meets the largest tolerated fault at each of its steps.

#include "tests/simulation/scenarios/scenario.h"

namespace quorate::simulation {
namespace {

// Replaces node 0 in group 0, which holds the pages and the log of writer A.
constexpr NodeId kLearner = get_storage_id(6);

// The fault follows the first message that satisfies is_reached.
struct MoveStep {
  std::string name;
  std::function<bool(const Envelope&)> is_reached;
};

struct NodeLoss {
  std::string name;
  // The first is outside zone a.
  Nodes nodes;
};

std::ostream& operator<<(std::ostream& stream, const MoveStep& step) {
  return stream << step.name;
}

std::ostream& operator<<(std::ostream& stream, const NodeLoss& loss) {
  return stream << loss.name;
}

template <typename T>
bool concerns_other_log(const T& message) {
  if constexpr (requires { message.slot; }) return message.slot != 0;
  if constexpr (requires { message.status.slot; }) return message.status.slot != 0;
  return false;
}

template <typename T>
MoveStep make_step(std::string name, const std::function<bool(const T&)>& is_match = {}) {
  return {std::move(name), [is_match](const Envelope& envelope) {
            const T* const message = envelope.get_if<T>();
            return (envelope.sender == kLearner || envelope.destination == kLearner) &&
                   message != nullptr && !concerns_other_log(*message) &&
                   (!is_match || is_match(*message));
          }};
}

bool is_promoted(const MembershipNotice& notice) {
  return notice.membership.groups.front().replicas.front().node == kLearner;
}

std::vector<MoveStep> get_move_steps() {
  return {make_step<CopyPagesRequest>("CopyingPages"),
          make_step<MembershipNotice>("Promoted", is_promoted),
          make_step<HandoverRequest>("HandoverRequested"),
          make_step<CopyLogRequest>("CopyingLog"),
          make_step<CopyLogReply>("LogCopied"),
          make_step<RestartRequest>(
              "Registering",
              [](const RestartRequest& request) { return request.incarnation.start_count > 0; }),
          make_step<RestartReply>("PartlyRegistered",
                                  [](const RestartReply& reply) {
                                    return reply.status.incarnations.front().assignment_version >
                                           kInitialMembershipVersion;
                                  }),
          make_step<LogStatusReport>("Active"),
          make_step<MembershipNotice>("PredecessorReleased", [](const MembershipNotice& notice) {
            return is_promoted(notice) && notice.membership.groups.front().get_non_voters().empty();
          })};
}

class MoveScenario : public Scenario {
 protected:
  // Commits an increment of kX that the logs of nodes 3 and 5 lack, and runs a move until step.
  void run_move_until(const MoveStep& step) {
    const Nodes lagging = select_storage({3, 5});
    const std::vector<RuleId> lag = {
        drop<AppendRequest>({kWriterA}, lagging),
        add_rule<CopyLogReply>(kAnyNode, lagging, [](const Envelope& envelope) {
          return concerns_other_log(*envelope.get_if<CopyLogReply>());
        })};
    commit(kWriterA, plan_increment({kX}));
    bool is_reached = false;
    const RuleId watch = add_rule<Message>(kAnyNode, kAnyNode, [&](const Envelope& envelope) {
      is_reached = is_reached || step.is_reached(envelope);
      return true;
    });
    get_cluster().set_draining(kWriterA, get_storage_id(0), true);
    wait_until([&] { return is_reached; });
    remove_rule(watch);
    remove_rules(lag);
  }

 private:
  void adjust_options(ClusterOptions& options) override {
    options.changes_membership = true;
    options.storage_node_count = 7;
    options.engine.membership.change_interval = 50ms;
  }
};

class LossDuringMoveTest : public MoveScenario,
                           public testing::WithParamInterface<std::tuple<MoveStep, NodeLoss>> {};

TEST_P(LossDuringMoveTest, OneEmptyNodeRestoresTheQuorumWithEveryCommit) {
  const auto& [step, loss] = GetParam();
  run_move_until(step);
  crash(get_cluster().get_writers());
  wipe(loss.nodes);
  run_for(1s);

  restart({loss.nodes.front(), kWriterB});
  commit(kWriterB, plan_increment({kX}));
  EXPECT_EQ(read_number(kWriterB, kX), 2);
}

TEST_P(LossDuringMoveTest, PowerLossOfTheSurvivorsLosesNoCommit) {
  const auto& [step, loss] = GetParam();
  run_move_until(step);
  crash(get_cluster().get_all_nodes(), CrashKind::kPowerLoss);
  wipe(loss.nodes);

  restart(get_cluster().get_storage_nodes());
  restart({kWriterB});
  commit(kWriterB, plan_increment({kX}));
  EXPECT_EQ(read_number(kWriterB, kX), 2);
}

INSTANTIATE_TEST_SUITE_P(
    Steps, LossDuringMoveTest,
    testing::Combine(testing::ValuesIn(get_move_steps()),
                     testing::Values(NodeLoss{"OtherZoneAndPeer", select_storage({1, 4, 2})},
                                     NodeLoss{"OtherZoneAndSource", select_storage({1, 4, 0})},
                                     NodeLoss{"OtherZoneAndLearner", select_storage({1, 4, 6})},
                                     NodeLoss{"OwnZoneAndPeer", select_storage({1, 0, 3, 6})})),
    [](const auto& test) { return std::get<0>(test.param).name + std::get<1>(test.param).name; });

class CrashDuringMoveTest : public MoveScenario, public testing::WithParamInterface<MoveStep> {};

TEST_P(CrashDuringMoveTest, CommitsContinueWithoutTwoNodes) {
  run_move_until(GetParam());
  crash(select_storage({1, 4}));

  commit(kWriterB, plan_increment({kX}));
  EXPECT_EQ(read_number(kWriterB, kX), 2);
}

INSTANTIATE_TEST_SUITE_P(Steps, CrashDuringMoveTest, testing::ValuesIn(get_move_steps()),
                         [](const auto& test) { return test.param.name; });

}  // namespace
}  // namespace quorate::simulation
