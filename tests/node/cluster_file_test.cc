#include "node/cluster_file.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "tests/node/example_cluster.h"
#include "tests/support/result_assertions.h"
#include "tests/support/temporary_directory.h"

namespace quorate {
namespace {

using testing::HasSubstr;

std::string get_error_after_edit(const char* original, const char* replacement) {
  const Result<ClusterConfig> config = parse_cluster_file(
      absl::StrReplaceAll(get_example_cluster_text(), {{original, replacement}}), "c.toml");
  return config ? "no error" : config.error()->message;
}

TEST(ClusterFileTest, DefinesTopologyAndConnectionString) {
  const ClusterConfig config = get_example_cluster();
  const Topology topology = get_topology(config);
  EXPECT_EQ(topology.segment_count, 4U);
  ASSERT_EQ(topology.nodes.size(), 8U);
  EXPECT_EQ(topology.nodes[1], (NodeInfo{.id = NodeId{1}, .name = "w1", .zone = 1, .slot = 1}));
  EXPECT_EQ(topology.nodes[7], (NodeInfo{.id = NodeId{kSlotCount + 5}, .name = "s5", .zone = 2}));
  EXPECT_EQ(format_dsn(config, get_nodes(config, NodeRole::kWriter)),
            R"(host=localhost,localhost port=6000,6001 user=quorate password='it\'s a password' )"
            "dbname=freight");
}

TEST(ClusterFileTest, AcceptsByteOrderMarkAndCrLf) {
  const std::string text =
      "\xEF\xBB\xBF" + absl::StrReplaceAll(get_example_cluster_text(), {{"\n", "\r\n"}});
  EXPECT_EQ(parse_cluster_file(text, "cluster.toml").value(), get_example_cluster());
}

TEST(ClusterFileTest, ErrorsNameLocationAndCause) {
  struct Case {
    const char* original;
    const char* replacement;
    const char* expected_message;
  };
  for (const auto& [original, replacement, expected_message] : std::initializer_list<Case>{
           {"segments = 4", "segments = ", "c.toml:4:12: "},
           {"segments = 4", "segments = 0",
            "c.toml:4:12: invalid value of segments: expected an integer from 1 to 4096"},
           {"segments = 4", "segments = '4'", "c.toml:4:12: invalid value of segments"},
           {"segments = 4", "segments = 4\nsegmnets = 5", "c.toml:5:1: unknown key \"segmnets\""},
           {"format_version = 1", "format_version = 2", "format_version: expected 1"},
           {"name = \"w1\"\n", "", "c.toml:14:1: missing key \"name\""},
           {"zone = \"c\"", "zone = \"d\"", R"(expected "a", "b" or "c")"},
           {"zone = \"c\"", "zone = \"a\"", "found 0 storage nodes in zone c, expected at least 2"},
           {":7000", "", "c.toml:11:11: invalid address \"127.0.0.1\""},
           {":7001", ":7000", "address 127.0.0.1:7000 of w1 is used twice"},
           {"\"s1\"", "\"s0\"", "node name \"s0\" is used twice"},
           {"\"s1\"", "\"../s1\"", "invalid node name"},
           {"\"s1\"", "\"ca\"", "is reserved"},
           {"id = 17", "id = 16", "id 16 of s1 is used twice"},
           {"id = 17", "id = 3", "invalid value of id: expected an integer from 16 to 65534"},
           {"segments = 4", "segments = 4\nremoved_ids = [17]", "id 17 of s1 is in removed_ids"},
           {"segments = 4", "segments = 4\nremoved_ids = [3]", "c.toml:5:15: invalid value"},
           {"segments = 4", "segments = 4\nremoved_ids = 30", "expected an array of integers"},
           {"a secret of 25 characters", "short", "secret has 5 characters"},
           {"localhost", "db.example.test", "requires TLS"}}) {
    EXPECT_THAT(get_error_after_edit(original, replacement), HasSubstr(expected_message));
  }
}

TEST(ClusterFileTest, CreatedFileIsPrivateAndLoadsUnchanged) {
  using std::filesystem::perms;
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "cluster.toml";
  ClusterConfig config = get_example_cluster();
  config.tls_directory = directory.get_path() / "tls";
  config.writer_cache_mb = 64;
  config.nodes[0].metrics_address = {"::1", 9000};
  config.nodes[2].generation = 7;
  config.removed_ids = {NodeId{30}, NodeId{31}};
  ASSERT_TRUE(is_success(create_cluster_file(config, path)));

  EXPECT_EQ(load_cluster_file(path).value(), config);
  EXPECT_TRUE(is_success(load_credentials(config, NodeId{0}, "w0")));
  for (const std::filesystem::path& file : {path, *config.tls_directory / "w0.key"}) {
    EXPECT_EQ(std::filesystem::status(file).permissions(), perms::owner_read | perms::owner_write);
  }
  EXPECT_THAT(create_cluster_file(config, path).error()->message, HasSubstr("File exists"));

  std::filesystem::permissions(path, perms::owner_read | perms::others_read);
  EXPECT_THAT(load_cluster_file(path).error()->message, HasSubstr("chmod 600"));
}

}  // namespace
}  // namespace quorate
