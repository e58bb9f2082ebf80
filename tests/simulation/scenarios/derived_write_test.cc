// Derived entries wait unsorted in a buffer, which no read, savepoint or commit may notice.

#include <map>
#include <random>

#include "tests/simulation/scenarios/key_value_scenario.h"

namespace quorate::simulation {
namespace {

class DerivedWriteTest : public KeyValueScenario {
 protected:
  static constexpr std::size_t kTreeCount = 4;
  using Entries = std::map<std::string, std::string>;
  using Trees = std::array<Entries, kTreeCount>;

  static Result<Entries> read_entries(Transaction& transaction, std::size_t tree_index) {
    Entries entries;
    const auto cursor =
        transaction.scan(get_tree(tree_index), {}, ScanDirection::kForward, ReadMode::kSnapshot);
    while (TRY(cursor->advance())) {
      entries.emplace(cursor->get_key(), cursor->get_value());
    }
    return entries;
  }

  // Applies the same operations to transaction and to expected.
  static Result<void> run_operations(Transaction& transaction, std::uint32_t seed,
                                     Trees& expected) {
    std::mt19937 random(seed);
    std::vector<Trees> savepoints;
    for (int step = 0; step < 600; ++step) {
      const std::size_t tree_index = random() % kTreeCount;
      const TreeId tree = get_tree(tree_index);
      Entries& entries = expected.at(tree_index);
      const std::string key = fmt::format("{}-same-head-{}", random() % 10, random() % 10);
      if (const std::size_t choice = random() % 300; choice == 0) {
        EXPECT_EQ(TRY(read_entries(transaction, tree_index)), entries);
      } else if (choice == 1) {
        EXPECT_EQ(TRY(read_key(transaction, tree, key)),
                  entries.contains(key) ? entries[key] : "absent");
      } else if (choice < 6 + seed % 8) {
        transaction.create_savepoint();
        savepoints.push_back(expected);
      } else if (choice >= 297 && !savepoints.empty()) {
        savepoints.resize(1 + random() % savepoints.size());
        transaction.roll_back_to(SavepointId{savepoints.size() - 1});
        expected = savepoints.back();
      } else if (choice == 296 && !savepoints.empty()) {
        savepoints.pop_back();
        transaction.release_savepoint(SavepointId{savepoints.size()});
      } else if (choice < 100) {
        TRY(transaction.write_derived(tree, key, std::nullopt));
        entries.erase(key);
      } else {
        entries[key] = fmt::format("{:{}}", step, 1 + random() % 800);
        TRY(transaction.write_derived(tree, key, entries[key]));
      }
    }
    return {};
  }
};

TEST_F(DerivedWriteTest, TransactionsBehaveLikeOrderedMaps) {
  Trees committed;
  for (std::uint32_t seed = 0; seed < 45; ++seed) {
    SCOPED_TRACE(seed);
    Trees expected;
    TransactionPlan plan = plan_one_shot([&](Transaction& transaction) {
      expected = committed;
      return run_operations(transaction, seed, expected);
    });
    // Without this option, an interactive transaction writes to private pages.
    plan.options.requires_current_data = seed % 3 != 2;
    commit(kWriterA, seed % 3 == 0 ? plan : make_interactive(plan));
    committed = expected;

    commit(kWriterA, plan_one_shot([&](Transaction& transaction) -> Result<void> {
             for (std::size_t tree_index = 0; tree_index < kTreeCount; ++tree_index) {
               EXPECT_EQ(TRY(read_entries(transaction, tree_index)), committed.at(tree_index));
             }
             return {};
           }));
  }
}

}  // namespace
}  // namespace quorate::simulation
