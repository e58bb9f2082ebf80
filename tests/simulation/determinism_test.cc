#include <fmt/core.h>
#include <gtest/gtest.h>

#include <array>
#include <cstdio>

#include "tests/simulation/random_run.h"
#include "tests/simulation/simulation.h"

namespace quorate::simulation {
namespace {

std::string run_in_other_process(std::uint64_t seed) {
  FILE* const output = popen(fmt::format("'{}' --seed {}", SIMULATOR_PATH, seed).c_str(), "r");
  std::array<char, 256> line{};
  const bool has_line = std::fgets(line.data(), line.size(), output) != nullptr;
  return pclose(output) == 0 && has_line ? line.data() : "";
}

// Abseil's hash seed and every address differ between the two executables, so this fails if the
// iteration order of a hash table reaches the network.
TEST(DeterminismTest, SeedGivesTheSameTraceInAnotherProcess) {
  configure_logging(/*prints_trace=*/false);
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    const Result<RunSummary> summary = run_seed(seed);
    ASSERT_TRUE(summary) << summary.error()->message;
    EXPECT_EQ(run_in_other_process(seed),
              fmt::format("seed {} passed with trace hash {:08x}\n", seed, summary->trace_hash));
  }
}

}  // namespace
}  // namespace quorate::simulation
