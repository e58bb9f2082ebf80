#pragma once

#include "tests/simulation/scenarios/key_value_scenario.h"

namespace quorate::simulation {

// Scripts that drive a TransactionRunner themselves, on trees of many leaves.
class RunnerScenario : public KeyValueScenario {
 protected:
  // Three such values fill a leaf.
  static inline const std::string kLargeValue = std::string(2500, 'x');

  static std::string format_key(std::size_t row) { return fmt::format("{:06}", row); }

  static Result<void> put_rows(Transaction& transaction, TreeId tree, std::size_t row_count) {
    for (std::size_t row = 0; row < row_count; ++row) {
      TRY(transaction.put(tree, format_key(row), kLargeValue));
    }
    return {};
  }

  static Result<std::size_t> count_entries(Transaction& transaction, TreeId tree,
                                           ScanDirection direction = ScanDirection::kForward) {
    const auto cursor = transaction.scan(tree, {}, direction, ReadMode::kSnapshot);
    std::size_t entry_count = 0;
    while (TRY(cursor->advance())) {
      ++entry_count;
    }
    return entry_count;
  }

  // Returns once the separators of the new leaves have been posted.
  void commit_rows(TreeId tree, std::size_t row_count) {
    commit(kWriterA, plan_one_shot([=](Transaction& transaction) {
             return put_rows(transaction, tree, row_count);
           }));
    run_for(500ms);
  }

  // Runs script on a fiber of writer A, and expects it to succeed.
  void run_script(absl::FunctionRef<Result<void>(TransactionRunner&)> script) {
    WriterProcess& writer = *get_cluster().find_writer(kWriterA);
    bool has_ended = false;
    writer.clients.spawn([&] {
      const Result<void> result = script(*writer.engine.create_runner());
      EXPECT_TRUE(result) << result.error()->message;
      has_ended = true;
    });
    wait_until([&] { return has_ended; });
  }
};

}  // namespace quorate::simulation
