#pragma once

#include <gtest/gtest.h>

#include <optional>
#include <vector>

#include "tests/simulation/simulation.h"

namespace quorate::simulation {

using Nodes = std::vector<NodeId>;

inline constexpr NodeId kWriterA = get_writer_id(0);
inline constexpr NodeId kWriterB = get_writer_id(1);
inline constexpr NodeId kWriterC = get_writer_id(2);
inline constexpr NodeId kRivalOfA = get_rival_writer_id(0);

// Registers, each on a page of its own. kY is in the last segment, the others are in the first.
inline constexpr RegisterId kX = 0;
inline constexpr RegisterId kY = 1;
inline constexpr RegisterId kZ = 2;
inline constexpr RegisterId kSchema = 3;
inline constexpr RegisterId kRelation = 4;

// Stands for every node in a selection of senders or destinations.
inline const Nodes kAnyNode;

// Returns the storage nodes with the given indexes. Nodes i and i + 3 share a zone.
Nodes select_storage(std::initializer_list<std::size_t> indexes);

TransactionPlan make_interactive(TransactionPlan plan);

// The base of scripted tests. When a test ends, it repairs whatever the script left broken and
// runs the checks of a random seed over the script's history. To print the trace, set the
// environment variable QUORATE_TRACE.
class Scenario : public testing::Test {
 protected:
  using RuleId = SimulatedCluster::FilterId;

  void SetUp() override;
  void TearDown() override;

  // Three writers and six storage nodes, unless overridden.
  virtual void adjust_options(ClusterOptions& /*options*/) {}

  SimulatedCluster& get_cluster() { return simulation_->get_cluster(); }
  Time get_time() { return simulation_->get_scheduler().get_time(); }
  StorageStatus get_storage_status(NodeId node) {
    return get_cluster().find_storage(node)->storage_node.get_status();
  }
  // Returns the storage nodes that are not in excluded.
  Nodes get_other_storage(const Nodes& excluded);

  // --- Time ---

  void run_for(Duration duration) { simulation_->get_scheduler().run_for(duration); }
  // These fail a CHECK after kStepTimeout, because the rest of the script would be meaningless.
  void wait_until(absl::FunctionRef<bool()> is_satisfied);
  void wait_until_ready(const Nodes& nodes);
  Outcome wait_for_outcome(const TransactionRecord& transaction);

  // Returns when the next message of type T that satisfies is_match has left one of senders.
  template <typename T>
  void wait_for_message(const Nodes& senders, std::function<bool(const T&)> is_match = {}) {
    bool was_sent = false;
    const RuleId rule = add_rule<T>(senders, kAnyNode, [&](const Envelope& envelope) {
      was_sent = was_sent || !is_match || is_match(*envelope.get_if<T>());
      return true;
    });
    wait_until([&] { return was_sent; });
    remove_rule(rule);
  }

  // --- Transactions ---

  const TransactionRecord& start(NodeId writer, TransactionPlan plan) {
    return simulation_->start_transaction(writer, std::move(plan));
  }
  Outcome run(NodeId writer, TransactionPlan plan) {
    return wait_for_outcome(start(writer, std::move(plan)));
  }
  // Retries until the transaction commits.
  void commit(NodeId writer, const TransactionPlan& plan);
  // Returns nullopt if the read fails.
  std::optional<std::int64_t> read_number(NodeId writer, RegisterId id, bool is_strong = true);
  // Restarts writer C, and reads through its empty cache with only replica serving pages.
  std::optional<std::int64_t> read_from_replica(NodeId replica, RegisterId id);

  // --- Faults ---

  void crash(const Nodes& nodes, CrashKind kind = CrashKind::kKill);
  void wipe(const Nodes& nodes);
  // Removes the version directory (D1), which a page store of release 0.1.0 does not have.
  void erase_directory(NodeId node);
  // Crashes those of nodes that are running, then starts all.
  void restart(const Nodes& nodes);
  void set_paused(NodeId node, bool is_paused) {
    get_cluster().find_process(node)->loop.set_paused(is_paused);
  }
  DeviceConditions& get_device_conditions(NodeId node) {
    return get_cluster().get_device(node).conditions;
  }

  // Passes the selected messages to filter. With T = Message, selects every type.
  template <typename T>
  RuleId add_rule(Nodes senders, Nodes destinations, SimulatedCluster::Filter filter) {
    std::optional<std::size_t> type_index;
    if constexpr (!std::is_same_v<T, Message>) type_index = Message(T()).index();
    return add_rule(type_index, std::move(senders), std::move(destinations), std::move(filter));
  }

  template <typename T = Message>
  RuleId drop(Nodes senders, Nodes destinations) {
    return add_rule<T>(std::move(senders), std::move(destinations),
                       [](const Envelope& /*envelope*/) { return false; });
  }

  template <typename T = Message>
  RuleId delay(Nodes senders, Nodes destinations, Duration duration) {
    return add_rule<T>(
        std::move(senders), std::move(destinations), [this, duration](const Envelope& envelope) {
          get_cluster().get_network().inject(envelope.sender, envelope.destination,
                                             std::string(envelope.encoded), duration);
          return false;
        });
  }

  // Like drop, but remove_rule delivers the messages.
  template <typename T = Message>
  RuleId hold(Nodes senders, Nodes destinations) {
    auto messages = std::make_shared<std::vector<HeldMessage>>();
    const RuleId rule = add_rule<T>(
        std::move(senders), std::move(destinations), [messages](const Envelope& envelope) {
          messages->push_back(
              {envelope.sender, envelope.destination, std::string(envelope.encoded)});
          return false;
        });
    rules_[rule] = messages;
    return rule;
  }

  void remove_rule(RuleId rule);
  void remove_rules(const std::vector<RuleId>& rules);

 private:
  struct HeldMessage {
    NodeId sender{};
    NodeId destination{};
    std::string encoded;
  };

  RuleId add_rule(std::optional<std::size_t> type_index, Nodes senders, Nodes destinations,
                  SimulatedCluster::Filter filter);

  std::optional<Simulation> simulation_;
  std::map<RuleId, std::shared_ptr<std::vector<HeldMessage>>> rules_;
};

}  // namespace quorate::simulation
