#include <nlohmann/json.hpp>

#include "tests/cluster/cluster_fixture.h"
#include "tests/support/wait.h"

namespace quorate {
namespace {

using OverloadTest = ClusterTest;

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

  const auto status = nlohmann::json::parse(
      run_quorate({"cluster", "status", "--json", "--data-dir", cluster_.get_directory()}).value());
  for (const nlohmann::json& node : status.at("nodes")) {
    // A stall of the machine may cause one false suspicion, which ends an epoch and opens another.
    if (node.at("role") == "writer") {
      EXPECT_LE(node.at("metrics").at("epoch"), 3) << node.at("name");
    }
  }
  EXPECT_TRUE(run_bench({"check"}));
}

}  // namespace
}  // namespace quorate
