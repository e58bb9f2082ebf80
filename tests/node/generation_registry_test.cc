#include "node/generation_registry.h"

#include <gmock/gmock.h>

#include "runtime/file.h"
#include "tests/node/example_cluster.h"
#include "tests/support/result_assertions.h"
#include "tests/support/temporary_directory.h"

namespace quorate {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class GenerationRegistryTest : public testing::Test {
 protected:
  GenerationRegistryTest() {
    std::ranges::find(moved_config_.nodes, "s5", &NodeConfig::name)->generation = 7;
    std::erase(removed_config_.nodes, find_node(old_config_, "s5").value());
    removed_config_.removed_ids = {get_id("s5")};
  }

  [[nodiscard]] NodeId get_id(std::string_view name) const {
    return find_node(old_config_, name)->id;
  }

  GenerationRegistry start_node(const ClusterConfig& config, const std::string& name) {
    GenerationRegistry registry(find_node(config, name).value(),
                                [this](NodeId node) { excluded_nodes_.push_back(node); });
    registry.attach_file(directory_.get_path() / name);
    registry.record_config(config.nodes, config.removed_ids);
    return registry;
  }

  // Returns the error with which receiver refuses sender, or "admitted".
  std::string connect_nodes(GenerationRegistry& receiver, const GenerationRegistry& sender,
                            std::string_view sender_name) const {
    const Result<void> result = receiver.admit_peer(get_id(sender_name), sender.create_greeting());
    return result ? "admitted" : result.error()->message;
  }

  TemporaryDirectory directory_;
  ClusterConfig old_config_ = get_example_cluster();
  ClusterConfig moved_config_ = old_config_;
  ClusterConfig removed_config_ = old_config_;
  std::vector<NodeId> excluded_nodes_;
};

TEST_F(GenerationRegistryTest, FailedWriteIsRepeated) {
  const GenerationRegistry removed = start_node(old_config_, "s5");
  GenerationRegistry peer = start_node(old_config_, "s0");
  // A file cannot replace a directory.
  const std::filesystem::path path = directory_.get_path() / "s0";
  ASSERT_TRUE(is_success(ensure_directory(path)));
  EXPECT_EQ(connect_nodes(peer, start_node(removed_config_, "w0"), "w0"), "admitted");
  peer.retry_failed_write();
  ASSERT_TRUE(is_success(remove_directory(path)));
  peer.retry_failed_write();

  GenerationRegistry restarted = start_node(old_config_, "s0");
  EXPECT_EQ(connect_nodes(restarted, removed, "s5"), "node 21 was removed from the cluster");
}

TEST_F(GenerationRegistryTest, RemovalSpreadsToPeersAndSurvivesTheirRestart) {
  const GenerationRegistry removed = start_node(old_config_, "s5");
  GenerationRegistry informed = start_node(removed_config_, "w0");
  GenerationRegistry peer = start_node(old_config_, "s0");
  EXPECT_EQ(connect_nodes(informed, removed, "s5"), "node 21 was removed from the cluster");
  EXPECT_EQ(connect_nodes(peer, removed, "s5"), "admitted");

  excluded_nodes_.clear();
  EXPECT_EQ(connect_nodes(peer, informed, "w0"), "admitted");
  EXPECT_THAT(excluded_nodes_, ElementsAre(get_id("s5")));

  GenerationRegistry restarted = start_node(old_config_, "s0");
  EXPECT_THAT(connect_nodes(restarted, removed, "s5"), HasSubstr("was removed"));
}

TEST_F(GenerationRegistryTest, ProcessThatWasDeclaredDeadRefusesEvenUninformedPeers) {
  const GenerationRegistry successor = start_node(moved_config_, "s5");
  std::filesystem::remove(directory_.get_path() / "s5");
  GenerationRegistry dead = start_node(old_config_, "s5");
  GenerationRegistry peer = start_node(old_config_, "s0");
  EXPECT_EQ(connect_nodes(peer, successor, "s5"), "admitted");
  EXPECT_THAT(connect_nodes(peer, dead, "s5"), HasSubstr("declared dead"));

  EXPECT_THAT(connect_nodes(dead, peer, "s0"), HasSubstr("declared dead"));
  EXPECT_THAT(connect_nodes(dead, start_node(old_config_, "s1"), "s1"), HasSubstr("declared dead"));
  EXPECT_FALSE(start_node(old_config_, "s5").check_self());
}

TEST_F(GenerationRegistryTest, ForcedRestartSeparatesTheRemovalsOfADiscardedHistory) {
  const ForcedRestartList restarts{{ForcedRestart{.id = 42}}};
  const GenerationRegistry removed = start_node(old_config_, "s5");
  start_node(removed_config_, "s1");
  const GenerationRegistry discarded = start_node(old_config_, "s1");
  GenerationRegistry copy = start_node(old_config_, "s0");
  copy.record_forced_restarts(restarts, /*is_history_own=*/true);
  EXPECT_EQ(connect_nodes(copy, discarded, "s1"), "admitted");
  EXPECT_EQ(connect_nodes(copy, removed, "s5"), "admitted");

  GenerationRegistry writer = start_node(old_config_, "w0");
  EXPECT_EQ(connect_nodes(writer, discarded, "s1"), "admitted");
  EXPECT_THAT(connect_nodes(writer, removed, "s5"), HasSubstr("was removed"));
  writer.record_forced_restarts(restarts, /*is_history_own=*/false);
  EXPECT_EQ(connect_nodes(writer, removed, "s5"), "admitted");

  // A cluster file counts in any history.
  EXPECT_EQ(connect_nodes(copy, start_node(removed_config_, "w1"), "w1"), "admitted");
  EXPECT_THAT(connect_nodes(copy, removed, "s5"), HasSubstr("was removed"));
  GenerationRegistry empty = start_node(old_config_, "s2");
  EXPECT_EQ(connect_nodes(empty, copy, "s0"), "admitted");
  empty.record_forced_restarts(restarts, /*is_history_own=*/false);
  EXPECT_THAT(connect_nodes(empty, removed, "s5"), HasSubstr("was removed"));
}

TEST_F(GenerationRegistryTest, GapInTheIdsIsARemovalThatDoesNotSpread) {
  ClusterConfig config = old_config_;
  std::erase_if(config.nodes, [](const NodeConfig& node) {
    return node.name == "w1" || node.name == "s1" || node.name == "s5";
  });
  GenerationRegistry registry = start_node(config, "w0");
  GenerationRegistry omitted = start_node(old_config_, "s1");

  EXPECT_THAT(connect_nodes(registry, omitted, "s1"), HasSubstr("counts as removed"));
  EXPECT_EQ(connect_nodes(omitted, registry, "w0"), "admitted");
  // These can be newer than the cluster file.
  EXPECT_EQ(connect_nodes(registry, start_node(old_config_, "s5"), "s5"), "admitted");
  EXPECT_EQ(connect_nodes(registry, start_node(old_config_, "w1"), "w1"), "admitted");
}

TEST_F(GenerationRegistryTest, DamagedFileExcludesNoLiveNode) {
  start_node(moved_config_, "s0");
  const std::filesystem::path path = directory_.get_path() / "s0";
  const std::string contents = read_whole_file(path).value();
  excluded_nodes_.clear();
  for (std::size_t index = 0; index < contents.size(); ++index) {
    std::string damaged = contents;
    ++damaged[index];
    ASSERT_TRUE(is_success(replace_file(path, damaged)));
    start_node(old_config_, "s0");
  }
  EXPECT_THAT(excluded_nodes_, ElementsAre());
}

}  // namespace
}  // namespace quorate
