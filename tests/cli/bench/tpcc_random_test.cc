#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "cli/bench/workloads/tpcc.h"

namespace quorate::bench::tpcc {
namespace {

TEST(TpccRandomTest, FormatsTheLastNamesOfTheSpecification) {
  EXPECT_EQ(format_last_name(371), "PRICALLYOUGHT");
  EXPECT_EQ(format_last_name(40), "BARPRESBAR");
}

TEST(TpccRandomTest, SuccessiveTransactionsFollowTheDistributions) {
  constexpr int kDrawCount = 200'000;
  VariableGenerator generator({.region_count = 1}, 1, 1);
  std::vector<int> customer_counts(kCustomersPerDistrict);
  int rollback_count = 0;
  for (int index = 0; index < kDrawCount; ++index) {
    RandomValues random(generator.draw_variables());
    ++customer_counts.at(random.draw_customer_id() - 1);
    rollback_count += random.draw_bernoulli(1) ? 1 : 0;
  }
  EXPECT_NEAR(rollback_count, 0.01 * kDrawCount, 150);
  // NURand sets each of the 10 low bits with a probability of 3/4.
  EXPECT_NEAR(std::ranges::max(customer_counts), std::pow(0.75, 10) * 1024 / 3000 * kDrawCount,
              200);
}

}  // namespace
}  // namespace quorate::bench::tpcc
