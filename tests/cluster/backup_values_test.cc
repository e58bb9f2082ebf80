#include "tests/cluster/cluster_fixture.h"

namespace quorate {
namespace {

using BackupValuesTest = ClusterTest;

TEST_F(BackupValuesTest, RestoresValuesWithLongTextForms) {
  constexpr const char* kSummaryQuery =
      "SELECT id, md5(content), md5(parts[1]), md5(parts[2]), payload, history FROM documents "
      "ORDER BY id";
  SqlClient client = connect_to(0);
  client.execute_checked(
      "CREATE TABLE documents (id int, content bytea, parts text[], payload jsonb, history json)");
  for (const char* values :
       {"1, repeat('x', 33 << 20)::bytea",
        R"(2, NULL, ARRAY[repeat('"', 17 << 20), repeat('"', 16 << 20)])",
        "3, NULL, NULL, jsonb_build_object('a', 1e309), json_build_array(-1e5000)"}) {
    client.execute_checked(fmt::format("INSERT INTO documents VALUES ({})", values));
  }
  const std::string expected = client.execute(kSummaryQuery);
  const std::filesystem::path backup_file = cluster_.get_directory() / "backup";
  ASSERT_TRUE(
      is_success(run_quorate({"backup", "--dsn", cluster_.get_dsn(0), "--output", backup_file})));
  client.execute_checked("DROP TABLE documents");
  ASSERT_TRUE(
      is_success(run_quorate({"restore", "--dsn", cluster_.get_dsn(0), "--input", backup_file})));
  EXPECT_EQ(client.execute(kSummaryQuery), expected);
}

TEST_F(BackupValuesTest, RoundsNoTimestampOutOfRange) {
  EXPECT_EQ(connect_to(0).execute("SELECT '294276-12-31 23:59:59.9'::timestamp(0)"), "ERROR 22008");
}

TEST_F(BackupValuesTest, CopiesATimestampThatAnEarlierReleaseRoundedOutOfRange) {
  connect_to(0).execute_checked(
      "CREATE TABLE ends (a timestamp(0), b timestamptz(0), c timestamp(3)[])");
  client::Connection connection =
      client::Connection::open(cluster_.get_dsn(0), std::chrono::seconds(60)).value();
  const std::string row =
      "294277-01-01 00:00:00\t294277-01-01 00:00:00+00\t{\"294277-01-01 00:00:00\"}\n";
  ASSERT_TRUE(is_success(connection.copy_from("COPY ends FROM STDIN", row)));
  std::string output;
  ASSERT_TRUE(is_success(connection.copy_to("COPY ends TO STDOUT", [&](std::string_view data) {
    output += data;
    return Result<void>();
  })));
  EXPECT_EQ(output, row);
  EXPECT_TRUE(
      is_success(connection.copy_from("COPY ends (b) FROM STDIN", "294277-01-01 09:00+09")));
  EXPECT_FALSE(
      is_success(connection.copy_from("COPY ends (a) FROM STDIN", "294277-01-01 00:00:01")));
}

// Earlier releases stored such values.
TEST_F(BackupValuesTest, OnlyASuperuserCopiesJsonBeyondTheDepthLimit) {
  connect_to(0).execute_checked(
      "CREATE TABLE events (payload json); CREATE USER clerk PASSWORD 'secret'; GRANT INSERT ON "
      "events TO clerk");
  const auto copy_row = [](const std::string& dsn) {
    return client::Connection::open(dsn, std::chrono::seconds(60))
        .value()
        .copy_from("COPY events FROM STDIN", std::string(129, '[') + std::string(129, ']'));
  };
  EXPECT_TRUE(is_success(copy_row(cluster_.get_dsn(0))));
  EXPECT_THAT(is_success(copy_row(cluster_.get_dsn(0) + " user=clerk password=secret")).message(),
              testing::HasSubstr("JSON nesting"));
}

TEST_F(BackupValuesTest, ValidatesTheSyntaxAroundALargeJsonNumber) {
  SqlClient client = connect_to(0);
  EXPECT_EQ(client.execute(R"(SELECT '["\"1e999", -1.5E+999]'::json ->> 1)"), "-1.5E+999");
  for (const char* text : {"[1e999, 01]", "[1e999, 1e]", "[1e999 1]", "[1e999, --1]", "1e999.5"}) {
    EXPECT_EQ(client.execute(fmt::format("SELECT '{}'::json", text)), "ERROR 22P02") << text;
  }
}

}  // namespace
}  // namespace quorate
