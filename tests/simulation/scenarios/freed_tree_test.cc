#include "tests/simulation/scenarios/key_value_scenario.h"

namespace quorate::simulation {
namespace {

using FreedTreeScenario = KeyValueScenario;

TEST_F(FreedTreeScenario, WriteToATreeThatWasFreedSinceTheSnapshotIsAConflict) {
  std::optional<std::vector<ErrorCode>> error_codes;
  WriterProcess* const process = get_cluster().find_writer(kWriterA);
  process->clients.spawn([&] {
    const auto runner = process->engine.create_runner();
    auto updater = runner->begin({.requires_current_data = true}).value();
    auto inserter = runner->begin({.requires_current_data = true}).value();
    ASSERT_TRUE(updater->put(get_tree(0), "key", "value"));
    ASSERT_TRUE(inserter->insert_generated(get_tree(0), "new key", "value"));
    ASSERT_TRUE(process->engine.create_runner()->run_one_shot(
        {}, [&](Transaction& transaction) { return transaction.drop_tree(get_tree(0)); }));
    sleep_fiber(2s);
    const auto get_code = [](const Result<void>& result) {
      return result ? ErrorCode::kSuccessfulCompletion : result.error()->code;
    };
    error_codes = {get_code(runner->commit(std::move(updater))),
                   get_code(runner->commit(std::move(inserter)))};
  });
  wait_until([&] { return error_codes.has_value(); });
  EXPECT_EQ(error_codes, std::vector(2, ErrorCode::kSerializationFailure));
}

}  // namespace
}  // namespace quorate::simulation
