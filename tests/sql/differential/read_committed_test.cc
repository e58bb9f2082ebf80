// Random schedules of two transactions. Those that commit must have results that PostgreSQL can
// give at READ COMMITTED.

#include <random>

#include "tests/sql/session/lagging_session_fixture.h"
#include "tests/support/postgres_server.h"

namespace quorate {
namespace {

constexpr const char* kSchema = R"(
    CREATE TABLE invoice (id int PRIMARY KEY, total int);
    CREATE TABLE line (id int PRIMARY KEY, invoice_id int REFERENCES invoice, cents int);
    CREATE INDEX ON line (invoice_id);
    CREATE TABLE report (id int PRIMARY KEY, cents int))";
constexpr const char* kReset = R"(
    DELETE FROM line; DELETE FROM report; DELETE FROM invoice;
    INSERT INTO invoice VALUES (1), (2); INSERT INTO line VALUES (1, 1, 5))";
constexpr const char* kFinalRead = R"(
    SELECT 0, id, total FROM invoice UNION ALL SELECT 1, id, cents FROM line
    UNION ALL SELECT 2, id, cents FROM report ORDER BY 1, 2)";

// {0} is an invoice and {1} is a line.
constexpr std::size_t kLockingStatementCount = 4;
constexpr auto kStatements = std::to_array<std::string_view>({
    "SELECT total FROM invoice WHERE id = {0} FOR UPDATE",
    "SELECT 1 FROM invoice WHERE id = {0} AND total IS NULL FOR SHARE",
    "SELECT id, cents FROM line WHERE invoice_id = {0} ORDER BY id FOR UPDATE",
    "SELECT cents FROM line WHERE id = {1} FOR SHARE",
    "INSERT INTO line VALUES ({1}, {0}, 80) ON CONFLICT DO NOTHING",
    "UPDATE line SET cents = cents + 1 WHERE invoice_id = {0}",
    "DELETE FROM line WHERE id = {1}",
    "UPDATE invoice SET total = (SELECT sum(cents) FROM line WHERE invoice_id = {0}) WHERE id = "
    "{0}",
    "INSERT INTO report SELECT {1}, sum(cents) FROM line ON CONFLICT DO NOTHING",
    "SELECT count(*), sum(cents) FROM line WHERE invoice_id = {0}",
    "SELECT total FROM invoice WHERE id = {0}",
    "SELECT count(*) FROM report",
});

struct Client {
  std::string begin;
  std::vector<std::string> statements;
  std::vector<Transcript> results;
  bool has_ended = false;
  // How many of its statements had run when the other client committed first.
  std::size_t early_statement_count = 0;
};

Transcript to_transcript(const PGresult* result) {
  if (const char* sqlstate = PQresultErrorField(result, PG_DIAG_SQLSTATE)) return {sqlstate};
  Transcript lines(PQntuples(result));
  for (int row = 0; row < PQntuples(result); ++row) {
    for (int column = 0; column < PQnfields(result); ++column) {
      lines[row] += column == 0 ? "" : "|";
      lines[row] +=
          PQgetisnull(result, row, column) != 0 ? "NULL" : PQgetvalue(result, row, column);
    }
  }
  lines.emplace_back(PQcmdStatus(const_cast<PGresult*>(result)));
  return lines;
}

Transcript receive_result(const PostgresConnection& connection) {
  Transcript lines;
  while (PGresult* const result = PQgetResult(connection.get_handle())) {
    lines = to_transcript(result);
    PQclear(result);
  }
  return lines;
}

Transcript run_statement(const PostgresConnection& connection, const std::string& sql) {
  PQsendQuery(connection.get_handle(), sql.c_str());
  return receive_result(connection);
}

class ReadCommittedTest : public LaggingSessionFixture {
 protected:
  ReadCommittedTest() {
    session_.run_statements(kSchema);
    run_statement(first_, fmt::format("CREATE SCHEMA schedules; SET search_path = schedules; "
                                      "SET lock_timeout = 5; {}",
                                      kSchema));
    run_statement(second_, "SET search_path = schedules");
  }

  // Other tests of this process compare the catalogs of the shared server.
  void TearDown() override {
    run_statement(second_, "ROLLBACK");
    run_statement(first_, "ROLLBACK");
    run_statement(first_, "DROP SCHEMA schedules CASCADE");
  }

  Client draw_client() {
    const bool asks_for_level = random_() % 2 == 0;
    Client client{.begin = asks_for_level ? "BEGIN ISOLATION LEVEL READ COMMITTED" : "BEGIN"};
    client.statements.resize(2 + random_() % 2);
    const std::size_t lock_index = random_() % client.statements.size();
    for (std::size_t index = 0; index < client.statements.size(); ++index) {
      const bool must_lock = !asks_for_level && index == lock_index;
      const std::size_t choice =
          random_() % (must_lock ? kLockingStatementCount : kStatements.size());
      const int invoice = random_() % 4 == 0 ? 2 : 1;
      client.statements[index] =
          fmt::format(fmt::runtime(kStatements.at(choice)), invoice, 1 + random_() % 3);
    }
    return client;
  }

  // Returns the clients that committed, in commit order.
  std::vector<Client> run_random_schedule() {
    std::array clients = {draw_client(), draw_client()};
    const std::array sessions = {&session_, &peer_};
    std::vector<Client> committed;
    while (!clients[0].has_ended || !clients[1].has_ended) {
      const std::size_t index = random_() % 2;
      Client& client = clients.at(index);
      TestSession& session = *sessions.at(index);
      if (client.has_ended) continue;
      if (client.results.empty()) session.run_statements(client.begin);
      client.has_ended = client.results.size() == client.statements.size();
      const Transcript result = session.execute_query(
          client.has_ended ? "COMMIT" : client.statements[client.results.size()]);
      if (result.back() == "ERROR 40001") {
        if (!std::exchange(client.has_ended, true)) session.run_statements("ROLLBACK");
      } else if (client.has_ended) {
        committed.push_back(client);
        clients.at(1 - index).early_statement_count = clients.at(1 - index).results.size();
      } else {
        client.results.push_back(result);
      }
    }
    return committed;
  }

  void wait_until_second_is_idle_or_blocked() {
    PGconn* const second = second_.get_handle();
    const std::string sql = fmt::format("SELECT pg_blocking_pids({})", PQbackendPID(second));
    while (PQconsumeInput(second) != 0 && PQisBusy(second) != 0 &&
           run_statement(first_, sql).front() == "{}") {
    }
  }

  // In PostgreSQL, second starts early_count statements before first commits. The last of them
  // follows the statements of first, and may wait for their locks.
  bool matches_postgres(const Client& first, const Client& second, std::size_t early_count,
                        const Transcript& final_rows) {
    std::vector<Transcript> first_results;
    std::vector<Transcript> second_results;
    const auto run_second_until = [&](std::size_t count) {
      while (second_results.size() < count) {
        second_results.push_back(run_statement(second_, second.statements[second_results.size()]));
      }
    };
    run_statement(first_, kReset);
    run_statement(first_, "BEGIN");
    run_statement(second_, "BEGIN");
    run_second_until(std::max<std::size_t>(early_count, 1) - 1);
    for (const std::string& sql : first.statements) {
      first_results.push_back(run_statement(first_, sql));
    }
    if (early_count > 0) {
      PQsendQuery(second_.get_handle(), second.statements[early_count - 1].c_str());
      wait_until_second_is_idle_or_blocked();
    }
    run_statement(first_, "COMMIT");
    if (early_count > 0) second_results.push_back(receive_result(second_));
    run_second_until(second.statements.size());
    run_statement(second_, "COMMIT");
    return first_results == first.results && second_results == second.results &&
           run_statement(first_, kFinalRead) == final_rows;
  }

  std::mt19937 random_{1};
  PostgresConnection first_ = PostgresServer::get_shared().connect();
  PostgresConnection second_ = PostgresServer::get_shared().connect();
};

TEST_F(ReadCommittedTest, CommittedTransactionsHaveResultsThatPostgresAllows) {
  constexpr int kScheduleCount = 3000;
  int double_commit_count = 0;
  for (int schedule = 0; schedule < kScheduleCount; ++schedule) {
    // New trees have all rows on one leaf again.
    if (schedule % 2 == 0) session_.run_statements("TRUNCATE invoice, line, report");
    session_.run_statements(kReset);
    std::vector<Client> clients = run_random_schedule();
    if (clients.size() == 2 && clients[1].early_statement_count > 0) ++double_commit_count;
    clients.resize(2);
    const Transcript final_rows = strong_reader_.execute_query(kFinalRead);
    // A statement may take effect later than it was sent, as after a wait for a lock, but not
    // earlier.
    bool is_allowed = false;
    for (std::size_t count = 0; count <= clients[1].early_statement_count && !is_allowed; ++count) {
      is_allowed = matches_postgres(clients[0], clients[1], count, final_rows);
    }
    const auto describe_client = [](const Client& client) {
      return testing::PrintToString(
          std::tie(client.begin, client.statements, client.results, client.early_statement_count));
    };
    ASSERT_TRUE(is_allowed) << describe_client(clients[0]) << "\n" << describe_client(clients[1]);
  }
  EXPECT_GT(double_commit_count, kScheduleCount / 10);
}

}  // namespace
}  // namespace quorate
