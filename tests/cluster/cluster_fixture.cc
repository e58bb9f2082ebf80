#include "tests/cluster/cluster_fixture.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include <array>
#include <cstdio>

#include "base/check.h"
#include "tests/support/wait.h"

namespace quorate {
namespace {

constexpr auto kTimeout = std::chrono::seconds(60);

client::Connection open_connection(const std::string& dsn) {
  Result<client::Connection> connection = client::Connection::open(dsn, kTimeout);
  CHECK(connection, "{}", connection.error()->message);
  return std::move(*connection);
}

}  // namespace

SqlClient::SqlClient(const std::string& dsn) : connection_(open_connection(dsn)) {}

std::string SqlClient::execute(const std::string& sql) {
  const Result<client::Rows> rows = connection_.execute(sql);
  if (!rows) {
    last_error_message_ = fmt::format("{} {}", rows.error()->message, rows.error()->detail);
    return "ERROR " + get_sqlstate(rows.error()->code);
  }
  return absl::StrJoin(*rows, "\n", [](std::string* output, const client::Row& row) {
    *output += absl::StrJoin(row, "|");
  });
}

void SqlClient::execute_checked(const std::string& sql) {
  EXPECT_TRUE(is_success(connection_.execute(sql))) << sql;
}

testing::AssertionResult SqlClient::wait_for_result(const std::string& sql,
                                                    const std::string& expected) {
  return is_success(retry_until_success(kTimeout, [&]() -> Result<void> {
    const std::string result = execute(sql);
    if (result == expected) return {};
    return make_error(ErrorCode::kInternalError, "{} returns {}, expected {}", sql, result,
                      expected);
  }));
}

void ClusterTest::SetUp() {
  ASSERT_TRUE(is_success(cluster_.start({"--writers", std::to_string(kWriterCount)})));
}

void ClusterTest::TearDown() {
  if (HasFailure()) return;
  const std::vector<LocalCluster::Node> nodes = cluster_.get_status().value();
  for (const LocalCluster::Node& node : nodes) {
    EXPECT_TRUE(node.pid) << node.name << " has exited";
  }
}

testing::AssertionResult ClusterTest::run_bench(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), {QUORATE_EXECUTABLE, "bench"});
  arguments.insert(arguments.end(), {"--data-dir", cluster_.get_directory()});
  return run_to_success(arguments);
}

testing::AssertionResult run_to_success(const std::vector<std::string>& arguments) {
  std::string command;
  for (const std::string& argument : arguments) {
    command += fmt::format("'{}' ", absl::StrReplaceAll(argument, {{"'", R"('\'')"}}));
  }
  FILE* const pipe = popen((command + "2>&1").c_str(), "re");
  CHECK(pipe != nullptr, "cannot run {}", command);
  std::string output;
  std::array<char, 4096> buffer{};
  while (const std::size_t byte_count = std::fread(buffer.data(), 1, buffer.size(), pipe)) {
    output.append(buffer.data(), byte_count);
  }
  return testing::AssertionResult(pclose(pipe) == 0) << output;
}

}  // namespace quorate
