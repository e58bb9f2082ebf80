#include <gtest/gtest.h>

#include "tests/promises/scenario_runner.h"
#include "tests/promises/scenarios.h"

namespace quorate::promises {
namespace {

std::vector<std::string> get_scenario_names() {
  std::vector<std::string> names;
  for (const auto& [name, scenario] : get_scenarios()) {
    names.push_back(name);
  }
  return names;
}

using ScenarioTest = testing::TestWithParam<std::string>;

TEST_P(ScenarioTest, KeepsEveryPromise) {
  const Result<std::string> summary = run_scenario(GetParam(), {});
  ASSERT_TRUE(summary) << summary.error()->message;
  fmt::print("{}\n", *summary);
}

INSTANTIATE_TEST_SUITE_P(Faults, ScenarioTest, testing::ValuesIn(get_scenario_names()),
                         [](const auto& parameter) { return parameter.param; });

}  // namespace
}  // namespace quorate::promises
