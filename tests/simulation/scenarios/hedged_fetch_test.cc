#include <map>

#include "tests/simulation/scenarios/scenario.h"

namespace quorate::simulation {
namespace {

class HedgedFetchTest : public Scenario {
  void adjust_options(ClusterOptions& options) override { options.engine.cache_bytes = 1; }
};

TEST_F(HedgedFetchTest, UnansweredRequestsDoNotRaiseTheHedgeDelay) {
  commit(kWriterB, plan_increment({kX, kY, kZ}));
  run_for(1s);
  std::map<Nonce, Time> first_request_times;
  Duration hedge_delay{};
  const RuleId rule = add_rule<PageRequest>({kWriterA}, kAnyNode, [&](const Envelope& envelope) {
    const auto [first, is_first] =
        first_request_times.try_emplace(envelope.get_if<PageRequest>()->nonce, get_time());
    if (!is_first) hedge_delay = get_time() - first->second;
    return !is_first;
  });
  for (RegisterId count = 0; count < 120; ++count) {
    ASSERT_EQ(read_number(kWriterA, count % 3), 1);
  }
  ASSERT_GT(first_request_times.size(), 50);
  EXPECT_LT(hedge_delay, 50ms);
  remove_rule(rule);
}

}  // namespace
}  // namespace quorate::simulation
