#include "node/data_directory.h"

#include <gmock/gmock.h>

#include "tests/node/example_cluster.h"
#include "tests/support/result_assertions.h"
#include "tests/support/temporary_directory.h"

namespace quorate {
namespace {

using testing::HasSubstr;

class DataDirectoryTest : public testing::Test {
 protected:
  Result<DataDirectory> open_directory(const char* name = "s0") {
    return DataDirectory::open(path_, config_, find_node(config_, name).value());
  }

  TemporaryDirectory parent_;
  std::filesystem::path path_ = parent_.get_path() / "nested" / "data";
  ClusterConfig config_ = get_example_cluster();
};

TEST_F(DataDirectoryTest, IsLockedWhileOpen) {
  {
    const Result<DataDirectory> directory = open_directory();
    ASSERT_TRUE(is_success(directory));
    EXPECT_THAT(open_directory().error()->message, HasSubstr("in use"));
  }
  EXPECT_TRUE(is_success(open_directory()));
}

TEST_F(DataDirectoryTest, RefusesAnotherNodeOrPlacementButNotNewAddresses) {
  ASSERT_TRUE(is_success(open_directory()));
  EXPECT_THAT(open_directory("s1").error()->message, HasSubstr("node=s0"));

  config_.nodes.back().address.port = 1;
  config_.nodes.erase(config_.nodes.begin() + 1);
  EXPECT_TRUE(is_success(open_directory()));

  ++config_.segment_count;
  EXPECT_FALSE(open_directory());
}

TEST_F(DataDirectoryTest, EmptyDirectoryIsNotANewVolume) {
  EXPECT_FALSE(open_directory().value().is_new_volume());
}

TEST_F(DataDirectoryTest, NewVolumeMarkerSurvivesRestartUntilCleared) {
  ASSERT_TRUE(is_success(DataDirectory::create_volume(path_)));
  EXPECT_TRUE(open_directory().value().is_new_volume());
  EXPECT_TRUE(open_directory().value().is_new_volume());

  ASSERT_TRUE(is_success(open_directory().value().clear_new_volume_marker()));

  EXPECT_FALSE(DataDirectory::create_volume(path_));
  EXPECT_FALSE(open_directory().value().is_new_volume());
}

}  // namespace
}  // namespace quorate
