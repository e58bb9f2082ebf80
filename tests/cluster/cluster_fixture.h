#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "cli/client/connection.h"
#include "tests/support/local_cluster.h"
#include "tests/support/result_assertions.h"

namespace quorate {

// A connection whose results are short strings, for comparison.
class SqlClient {
 public:
  explicit SqlClient(const std::string& dsn);

  // Returns the rows as psql -At prints them, without the last newline, or "ERROR <SQLSTATE>".
  std::string execute(const std::string& sql);

  // Fails the test unless sql succeeds.
  void execute_checked(const std::string& sql);

  // Repeats sql until execute returns expected, for at most a minute.
  testing::AssertionResult wait_for_result(const std::string& sql, const std::string& expected);

  [[nodiscard]] const std::string& get_last_error_message() const { return last_error_message_; }

 private:
  client::Connection connection_;
  std::string last_error_message_;
};

// Three writers and six storage nodes, each a process.
class ClusterTest : public testing::Test {
 protected:
  static constexpr int kWriterCount = 3;

  void SetUp() override;

  // Fails the test if a node has exited, unless the test has failed already.
  void TearDown() override;

  SqlClient connect_to(int writer_index) { return SqlClient(cluster_.get_dsn(writer_index)); }

  // Runs `quorate bench <arguments> --data-dir <the cluster's>`.
  testing::AssertionResult run_bench(std::vector<std::string> arguments);

  LocalCluster cluster_;
};

// Succeeds if the program exits with code 0. The message holds its output either way.
testing::AssertionResult run_to_success(const std::vector<std::string>& arguments);

}  // namespace quorate
