#include "node/sql_threads.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

SqlThreadPlan plan_for_host(std::size_t core_count, std::size_t writer_count,
                            std::size_t storage_count,
                            std::optional<std::size_t> configured_count = std::nullopt) {
  std::vector<NodeConfig> nodes(writer_count,
                                {.role = NodeRole::kWriter, .address = {.host = "local"}});
  nodes.insert(nodes.end(), storage_count,
               {.role = NodeRole::kStorage, .address = {.host = "local"}});
  nodes.push_back({.role = NodeRole::kWriter, .address = {.host = "remote"}});
  nodes.push_back({.role = NodeRole::kStorage, .address = {.host = "remote"}});
  return plan_sql_threads(configured_count, nodes.front(), nodes, core_count);
}

TEST(SqlThreadsTest, DefaultFollowsTheCoresThatTheWriterDoesNotShare) {
  EXPECT_EQ(plan_for_host(2, 1, 0).thread_count, 1);
  EXPECT_EQ(plan_for_host(8, 1, 6).thread_count, 4);
  EXPECT_EQ(plan_for_host(8, 1, 0).thread_count, 7);
  EXPECT_EQ(plan_for_host(64, 1, 0).thread_count, 8);
  EXPECT_EQ(plan_for_host(32, 3, 6).thread_count, 5);
  EXPECT_EQ(plan_for_host(32, 6, 6).thread_count, 3);
  EXPECT_EQ(plan_for_host(16, 6, 6).thread_count, 1);
}

TEST(SqlThreadsTest, OnlyADefaultOfSeveralThreadsOnASharedHostGetsExtraThreads) {
  EXPECT_EQ(plan_for_host(32, 6, 6).extra_thread_count, 5);
  EXPECT_EQ(plan_for_host(12, 2, 6).extra_thread_count, 3);
  EXPECT_EQ(plan_for_host(8, 1, 0).extra_thread_count, 0);
  EXPECT_EQ(plan_for_host(16, 6, 6).extra_thread_count, 0);
  EXPECT_EQ(plan_for_host(32, 6, 6, 3).extra_thread_count, 0);
}

TEST(SqlThreadsTest, ConfiguredCountGetsIoThreadsOnlyWithSpareCores) {
  EXPECT_EQ(plan_for_host(2, 6, 6, 3).thread_count, 3);
  EXPECT_FALSE(plan_for_host(8, 1, 0, 4).has_io_threads);
  EXPECT_TRUE(plan_for_host(16, 1, 0, 4).has_io_threads);
}

}  // namespace
}  // namespace quorate
