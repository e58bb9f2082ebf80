#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <numeric>
#include <sstream>

#include "sql/context/sql_metrics.h"
#include "tests/pgwire/test_server.h"

namespace quorate::pgwire {
namespace {

using namespace std::chrono_literals;
using testing::EndsWith;
using testing::HasSubstr;
using testing::MatchesRegex;

// Receives the messages of the default logger while it lives.
class CapturedLog {
 public:
  CapturedLog() {
    const auto sink = std::make_shared<spdlog::sinks::ostream_sink_mt>(stream_);
    sink->set_pattern("%v");
    spdlog::set_default_logger(std::make_shared<spdlog::logger>("captured", sink));
  }
  ~CapturedLog() { spdlog::set_default_logger(previous_logger_); }

  [[nodiscard]] std::string get_text() const { return stream_.str(); }

 private:
  mutable std::ostringstream stream_;
  std::shared_ptr<spdlog::logger> previous_logger_ = spdlog::default_logger();
};

class ActivityTest : public testing::Test {
 protected:
  ActivityTest() {
    superuser_.run_query("CREATE USER clerk PASSWORD 'first'");
    EXPECT_THAT(log_in_clerk(clerk_, "application_name", "billing"), EndsWith("Z(I)"));
  }

  static std::string log_in_clerk(TestClient& client, const std::string& setting,
                                  const std::string& value) {
    return client.log_in({{"user", "clerk"}, {"database", "freight"}, {setting, value}}, "first");
  }

  // Evaluates expression, as the superuser, on the row of clerk_.
  std::string query_clerk_row(const std::string& expression) {
    return superuser_.run_query("SELECT " + expression +
                                " FROM pg_stat_activity WHERE application_name = 'billing'");
  }

  TestServer server_;
  TestClient superuser_ = server_.connect();
  TestClient clerk_ = server_.open_socket();
};

TEST_F(ActivityTest, ShowsTheStateOfEachSession) {
  const std::string columns =
      "concat_ws('/', state, query, now() - xact_start, now() - query_start)";
  EXPECT_THAT(query_clerk_row("concat_ws('/', usename, datname, state)"),
              HasSubstr("D(clerk/freight/idle)"));
  clerk_.run_query("BEGIN");
  server_.loop.advance(2s);
  EXPECT_THAT(query_clerk_row(columns),
              HasSubstr("D(idle in transaction/BEGIN/00:00:02/00:00:02)"));
  clerk_.send(encode_statement("SELECT 1") + encode_statement("SELECT pg_sleep(2)") + kSync);
  server_.loop.advance(1s);
  EXPECT_THAT(query_clerk_row(columns),
              HasSubstr("D(active/SELECT pg_sleep(2)/00:00:03/00:00:01)"));
  server_.loop.advance(2s);
  clerk_.run_query("SELECT 1 / 0");
  EXPECT_THAT(query_clerk_row("state"), HasSubstr("D(idle in transaction (aborted))"));
  clerk_.run_query("ROLLBACK");
  EXPECT_THAT(query_clerk_row(columns), HasSubstr("D(idle/ROLLBACK/00:00:00)"));
  clerk_.disconnect();
  EXPECT_THAT(query_clerk_row("pid"), HasSubstr("C(SELECT 0)"));
}

TEST_F(ActivityTest, TruncatesAQueryAtACharacterBoundary) {
  clerk_.run_query(std::string(1022, '-') + "é");
  EXPECT_THAT(query_clerk_row("octet_length(query)"), HasSubstr("D(1022)"));
}

TEST_F(ActivityTest, CancelsOnlyARunningStatement) {
  EXPECT_THAT(query_clerk_row("pg_cancel_backend(pid)"), HasSubstr("D(t)"));
  clerk_.send(encode_query("SELECT pg_sleep(3600)"));
  server_.loop.advance(1s);
  EXPECT_EQ(clerk_.exchange(""), "");

  EXPECT_THAT(query_clerk_row("pg_cancel_backend(pid)"), HasSubstr("D(t)"));
  server_.loop.advance(1s);
  EXPECT_THAT(clerk_.exchange(""), EndsWith("E(57014) Z(I)"));
  EXPECT_THAT(clerk_.run_query("SELECT pg_cancel_backend(pg_backend_pid())"),
              EndsWith("E(57014) Z(I)"));
  EXPECT_THAT(clerk_.run_query("SELECT pg_cancel_backend(-1)"), HasSubstr("D(f)"));
}

TEST_F(ActivityTest, TerminationRollsBackAndClosesTheConnection) {
  superuser_.run_query("CREATE TABLE parcels (id int); GRANT ALL ON parcels TO clerk");
  EXPECT_THAT(clerk_.run_query("BEGIN; INSERT INTO parcels VALUES (1)"), EndsWith("Z(T)"));
  EXPECT_THAT(query_clerk_row("pg_terminate_backend(pid, -1)"), HasSubstr("E(22003)"));
  query_clerk_row("pg_terminate_backend(pid, 5000)");
  server_.loop.advance(1s);
  EXPECT_THAT(superuser_.exchange(""), HasSubstr("D(t)"));
  EXPECT_THAT(clerk_.exchange(""), HasSubstr("57P01"));
  EXPECT_EQ(server_.server.get_connection_count(), 1);
  EXPECT_THAT(superuser_.run_query("TABLE parcels"), HasSubstr("C(SELECT 0)"));

  EXPECT_THAT(superuser_.run_query("SELECT pg_terminate_backend(pg_backend_pid())"),
              HasSubstr("57P01"));
  EXPECT_EQ(server_.server.get_connection_count(), 0);
}

TEST_F(ActivityTest, ARoleAccessesOnlyItsOwnSessions) {
  const std::string source = " FROM pg_stat_activity WHERE usename = 'depot'";
  EXPECT_THAT(clerk_.run_query("SELECT concat(state, client_addr, query_start, query)" + source),
              HasSubstr("D(<insufficient privilege>)"));
  EXPECT_THAT(clerk_.run_query("SELECT pg_cancel_backend(pid)" + source), HasSubstr("E(42501)"));
  EXPECT_THAT(clerk_.run_query("SELECT pg_terminate_backend(pid)" + source), HasSubstr("E(42501)"));

  TestClient other = server_.open_socket();
  log_in_clerk(other, "application_name", "other");
  EXPECT_THAT(other.run_query(
                  "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE state = 'idle'"),
              HasSubstr("D(t) C(SELECT 1)"));
  EXPECT_THAT(clerk_.exchange(""), HasSubstr("57P01"));
}

TEST_F(ActivityTest, OnlyASuperuserConfiguresTheSlowStatementLog) {
  superuser_.run_query("ALTER ROLE clerk SET log_min_duration_statement = 1000");
  for (const char* sql : {"SET log_min_duration_statement = -1",
                          "SELECT set_config('log_min_duration_statement', '0', true)",
                          "ALTER ROLE clerk RESET log_min_duration_statement"}) {
    EXPECT_THAT(clerk_.run_query(sql), HasSubstr("E(42501)")) << sql;
  }
  clerk_.run_query("ALTER ROLE clerk RESET ALL");
  TestClient client = server_.open_socket();
  EXPECT_THAT(log_in_clerk(client, "log_min_duration_statement", "-1"), HasSubstr("42501"));
  client = server_.open_socket();
  log_in_clerk(client, "application_name", "other");
  EXPECT_THAT(client.run_query("SHOW log_min_duration_statement"), HasSubstr("D(1s)"));
}

TEST_F(ActivityTest, LogsEachSlowStatementAsOneEscapedLine) {
  const CapturedLog log;
  clerk_.send(encode_query("SELECT pg_sleep(2)"));
  superuser_.run_query("SET log_min_duration_statement = '1s'");
  superuser_.send(encode_statement("SELECT pg_sleep(2)\nAS \"{}\"") +
                  encode_statement("SELECT pg_sleep(0.5)") + kSync);
  server_.loop.advance(5s);

  EXPECT_THAT(log.get_text(),
              MatchesRegex("slow statement: duration_ms=2000.000 pid=[0-9]+ [^\n]*\n"));
  EXPECT_THAT(log.get_text(),
              HasSubstr(R"(user="depot" application="" query="SELECT pg_sleep(2)\nAS \"{}\"")"));
}

TEST_F(ActivityTest, CountsErrorsAndWritingCommits) {
  superuser_.run_query("CREATE TABLE parcels (id int PRIMARY KEY)");
  const auto count_commits = [&] {
    SqlMetrics metrics;
    server_.database.get_metrics().add_to_totals(metrics);
    return std::reduce(metrics.commit_counts.begin(), metrics.commit_counts.end());
  };
  const std::uint64_t initial_count = count_commits();
  for (const char* sql :
       {"INSERT INTO parcels VALUES (1)", "INSERT INTO parcels VALUES (1)", "TABLE parcels",
        "BEGIN; DELETE FROM parcels", "ROLLBACK", "BEGIN; DELETE FROM parcels", "COMMIT"}) {
    superuser_.run_query(sql);
  }
  EXPECT_EQ(count_commits(), initial_count + 2);
  SqlMetrics metrics;
  server_.database.get_metrics().add_to_totals(metrics);
  EXPECT_THAT(metrics.error_counts,
              testing::ElementsAre(testing::Pair(ErrorCode::kUniqueViolation, 1)));
}

TEST_F(ActivityTest, TerminationEndsASessionWhoseClientDoesNotRead) {
  clerk_.get_socket().client_buffer_bytes = 1;
  clerk_.send(encode_query("SELECT repeat('x', 100000) FROM generate_series(1, 10)"));
  EXPECT_THAT(query_clerk_row("pg_terminate_backend(pid)"), HasSubstr("D(t)"));
  server_.loop.advance(3s);
  EXPECT_THAT(query_clerk_row("pid"), HasSubstr("C(SELECT 0)"));
  EXPECT_EQ(server_.server.get_connection_count(), 1);
}

TEST_F(ActivityTest, DescriptionsWaitForTheClient) {
  std::string messages = encode_parse("", "TABLE pg_stat_activity");
  for (int index = 0; index < 2000; ++index) {
    messages += encode_describe('S');
  }
  clerk_.get_socket().client_buffer_bytes = 1;
  clerk_.send(messages + kSync);
  EXPECT_LT(clerk_.get_socket().to_client.size(), 100'000);
  EXPECT_THAT(query_clerk_row("state"), HasSubstr("D(active)"));
  clerk_.disconnect();
}

TEST_F(ActivityTest, PasswordsReachNoLogOrView) {
  const CapturedLog log;
  superuser_.run_query("SET log_min_duration_statement = 0");
  TestClient observer = server_.connect();
  for (const char* sql :
       {"-- comment\nCREATE USER driver PASSWORD 'hunter'", "ALTER USER clerk password'hunter'",
        "ALTER USER clerk PASSWORD /* new */ E'hunter'", "ALTER USER clerk PASSWORD\n$a$hunter$a$",
        "ALTER USER clerk PASSWORD U&'hunter'", "ALTER USER clerk PASSWORD \"hunter\"",
        "ALTER USER clerk PASSWORD hunter", "ALTER USR clerk PASSWORD = 'hunter'"}) {
    superuser_.run_query(sql);
    const std::string texts = observer.run_query(
        "SELECT query FROM pg_stat_activity UNION ALL SELECT query FROM pg_stat_statements");
    EXPECT_THAT(texts + log.get_text(), testing::Not(HasSubstr("hunter"))) << sql;
  }
  superuser_.run_query("SELECT password FROM (SELECT 'password' AS password) AS users");
  EXPECT_THAT(log.get_text(), HasSubstr("AS users"));
}

TEST_F(ActivityTest, StatementStatisticsHaveTheTextOfTheirOwnRole) {
  for (int count = 0; count < 3; ++count) {
    superuser_.run_query("SELECT 1 /* private */");
  }
  clerk_.run_query("SELECT 1 /* own */");
  const std::string texts = clerk_.run_query("SELECT query FROM pg_stat_statements");
  EXPECT_THAT(texts, testing::AllOf(HasSubstr("/* own */"), testing::Not(HasSubstr("private"))));
}

}  // namespace
}  // namespace quorate::pgwire
