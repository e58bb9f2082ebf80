#include <nlohmann/json.hpp>

#include "tests/cluster/cluster_fixture.h"
#include "tests/support/wait.h"

namespace quorate {
namespace {

using OverloadTest = ClusterTest;

void expect_stable_epochs(const LocalCluster& cluster) {
  const auto status = nlohmann::json::parse(
      run_quorate({"cluster", "status", "--json", "--data-dir", cluster.get_directory()}).value());
  for (const nlohmann::json& node : status.at("nodes")) {
    // A stall of the machine may cause one false suspicion, which ends an epoch and opens another.
    if (node.at("role") == "writer") {
      EXPECT_LE(node.at("metrics").at("epoch"), 3) << node.at("name");
    }
  }
}

TEST_F(OverloadTest, StatusNamesStalledAndFullDisksWhileCommitsContinue) {
  ASSERT_TRUE(is_success(cluster_.inject_fault({"stall-disk", "storage-1"})));
  ASSERT_TRUE(is_success(cluster_.inject_fault({"fill-disk", "storage-2"})));
  ASSERT_TRUE(run_bench({"load", "--scale", "1"}));
  ASSERT_TRUE(run_bench({"run", "--clients", "12", "--warmup", "0", "--seconds", "2"}));

  for (const char* name : {"storage-1", "storage-2"}) {
    EXPECT_TRUE(is_success(retry_until_success(std::chrono::seconds(30), [&]() -> Result<void> {
      const std::string detail = TRY(cluster_.get_node(name)).detail;
      if (detail.find("disk") != std::string::npos) return {};
      return make_error(ErrorCode::kInternalError, "the detail of {} is \"{}\"", name, detail);
    })));
  }
  EXPECT_TRUE(run_bench({"check"}));
}

TEST_F(OverloadTest, SaturatedWritersDoNotFenceEachOtherRepeatedly) {
  ASSERT_TRUE(run_bench({"load", "--scale", "1"}));
  ASSERT_TRUE(run_bench({"run", "--clients", "300", "--warmup", "0", "--seconds", "6", "--routing",
                         "random", "--timeout-ms", "60000", "--bulk-update-interval", "1"}));

  expect_stable_epochs(cluster_);
  EXPECT_TRUE(run_bench({"check"}));
}

TEST_F(OverloadTest, InsertOfAMillionValuesRowsKeepsTheEpoch) {
  SqlClient client = connect_to(0);
  client.execute_checked("CREATE TABLE parcel (id int PRIMARY KEY, label text)");
  std::string sql = "INSERT INTO parcel VALUES (0, '')";
  for (int id = 1; id < 1'000'000; ++id) {
    sql += fmt::format(", ({0}, 'the parcel with number {0}')", id);
  }
  client.execute_checked(sql);
  EXPECT_EQ(client.execute("SELECT count(*) FROM parcel"), "1000000");
  expect_stable_epochs(cluster_);
}

}  // namespace
}  // namespace quorate
