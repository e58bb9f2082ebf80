#pragma once

#include "tests/simulation/scenarios/scenario.h"

namespace quorate::simulation {

// Scripts on plain keys and values, in trees that the history check does not know.
class KeyValueScenario : public Scenario {
 protected:
  using Body = std::function<Result<void>(Transaction&)>;

  static TreeId get_tree(std::uint64_t index) { return get_initial_tree(0, 20 + index); }

  static TransactionPlan plan_one_shot(Body body) {
    return {
        .body = [body = std::move(body)](
                    RecordingTransaction& recording) { return body(recording.get_transaction()); },
        .options = {.requires_current_data = true}};
  }

  static TransactionPlan plan_interactive(Body body) {
    return make_interactive(plan_one_shot(std::move(body)));
  }

  // Returns the value, or "absent".
  static Result<std::string> read_key(Transaction& transaction, TreeId tree, std::string_view key,
                                      ReadMode mode = ReadMode::kSnapshot) {
    return std::string(TRY(transaction.get(tree, key, mode)).value_or("absent"));
  }

  void commit_key(NodeId writer, TreeId tree, const std::string& key, const std::string& value) {
    commit(writer, plan_one_shot([=](Transaction& transaction) {
             return transaction.put(tree, key, value);
           }));
  }

  std::string read_committed_key(NodeId writer, TreeId tree, const std::string& key) {
    std::string value;
    TransactionPlan plan = plan_one_shot([&](Transaction& transaction) -> Result<void> {
      value = TRY(read_key(transaction, tree, key));
      return {};
    });
    plan.options.is_strong = true;
    commit(writer, plan);
    return value;
  }

  // Does for a transaction of writer A what the acquisition of a named row lock does.
  Result<void> isolate_key(Transaction& transaction, TreeId tree, std::string_view key) {
    std::optional<EntryStamp> stamp;
    TRY(get_cluster().find_writer(kWriterA)->engine.create_runner()->run_one_shot(
        {}, [&](Transaction& acquisition) -> Result<void> {
          stamp = TRY(acquisition.get_stamp(tree, key, ReadMode::kValidated));
          return {};
        }));
    if (stamp) TRY(transaction.isolate_key(tree, key, *stamp));
    return {};
  }

  // Runs plan on writer A, and calls concurrent_work between the end of its body and its commit.
  Outcome run_around(TransactionPlan plan, absl::FunctionRef<void()> concurrent_work) {
    bool may_commit = false;
    plan.body = [&, body = std::move(plan.body)](RecordingTransaction& recording) -> Result<void> {
      TRY(body(recording));
      while (!may_commit) {
        sleep_fiber(100us);
      }
      return {};
    };
    const TransactionRecord& transaction = start(kWriterA, std::move(plan));
    run_for(50ms);
    concurrent_work();
    may_commit = true;
    return wait_for_outcome(transaction);
  }
};

}  // namespace quorate::simulation
