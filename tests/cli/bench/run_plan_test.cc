#include "cli/bench/run_plan.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "tests/support/result_assertions.h"

namespace quorate::bench {
namespace {

using testing::ElementsAre;

Result<RunPlan> plan_for_three_writers(const RunOptions& options, int started_run_count = 0) {
  return plan_run({"a", "b", "c"}, options, {.scale = 1, .started_run_count = started_run_count});
}

std::vector<int> count_clients_by_region(const RunOptions& options) {
  std::vector<int> counts(kDefaultRegionCount);
  const RunPlan plan = plan_for_three_writers(options).value();
  for (const PlannedClient& client : plan.clients) {
    ++counts[client.constants.region_id];
  }
  return counts;
}

std::set<std::size_t> get_writers_of_region_one(Routing routing) {
  std::set<std::size_t> writers;
  const RunPlan plan = plan_for_three_writers({.routing = routing}).value();
  for (const PlannedClient& client : plan.clients) {
    if (client.constants.region_id == 1) writers.insert(client.writer_index);
  }
  return writers;
}

TEST(RunPlanTest, DividesClientsByRegionSkew) {
  EXPECT_THAT(count_clients_by_region({.client_count = 900}), testing::Each(150));
  EXPECT_THAT(count_clients_by_region({.client_count = 147, .region_skew = 1}),
              ElementsAre(60, 30, 20, 15, 12, 10));
}

TEST(RunPlanTest, RoutesClients) {
  EXPECT_THAT(get_writers_of_region_one(Routing::kRegional), ElementsAre(1));
  EXPECT_THAT(get_writers_of_region_one(Routing::kSingle), ElementsAre(0));
  EXPECT_THAT(get_writers_of_region_one(Routing::kRandom), ElementsAre(0, 1, 2));
}

TEST(RunPlanTest, RequestIdRangesOfSuccessiveRunsAreDisjoint) {
  const RunOptions options = {.client_count = kMaxClientCount, .bulk_update_interval_seconds = 1};
  EXPECT_LE(plan_for_three_writers(options, 0)->clients.back().constants.request_id +
                kRequestIdsPerClient,
            plan_for_three_writers(options, 1)->clients.front().constants.request_id);
}

TEST(RunPlanTest, RejectsInvalidOptions) {
  for (const RunOptions& options : std::vector<RunOptions>{{.mix = "none"},
                                                           {.mix = "application"},
                                                           {.one_shot_classes = {"none"}},
                                                           {.weights = {{"track", 1}}},
                                                           {.weights = {{"scan", -1}}},
                                                           {.mix = "hot", .weights = {{"hot", 0}}},
                                                           {.settings = {"a; SELECT 1=1"}}}) {
    EXPECT_EQ(get_result_sqlstate(plan_for_three_writers(options)), "22023");
  }
}

TEST(RunPlanTest, QuotesSettingValues) {
  EXPECT_THAT(plan_for_three_writers({.settings = {"application_name=it's"}})->set_statements,
              ElementsAre("SET application_name = 'it''s'"));
}

}  // namespace
}  // namespace quorate::bench
