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

TEST_F(DataDirectoryTest, RefusesASubdirectoryOfAnotherCluster) {
  ClusterConfig other_config = config_;
  other_config.cluster_id += "0";
  const std::filesystem::path other_path = parent_.get_path() / "other";
  ASSERT_TRUE(
      is_success(DataDirectory::open(other_path, other_config, find_node(config_, "s0").value())));
  ASSERT_TRUE(is_success(open_directory()));
  for (const char* const name : {"wal", "pages"}) {
    ASSERT_TRUE(is_success(ensure_directory(other_path / name)));
    remove_all(path_ / name);
    rename(other_path / name, path_ / name);
    EXPECT_FALSE(open_directory()) << name;
    remove_all(path_ / name);
    EXPECT_TRUE(is_success(open_directory()));
  }
}

TEST_F(DataDirectoryTest, AcceptsASubdirectoryOfAnEarlierReleaseOnlyAtTheUpgrade) {
  for (const bool is_upgrade : {true, false}) {
    remove_all(path_ / "wal");
    ASSERT_TRUE(is_success(ensure_directory(path_ / "wal")));
    ASSERT_TRUE(is_success(replace_file(path_ / "wal" / "wal-1", "")));
    EXPECT_EQ(open_directory().has_value(), is_upgrade);
  }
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
