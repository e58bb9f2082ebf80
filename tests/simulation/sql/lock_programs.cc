#include "tests/simulation/sql/lock_programs.h"

#include <fmt/format.h>

#include <array>

#include "runtime/fiber.h"

namespace quorate::simulation {
namespace {

constexpr std::size_t kLockCount = 3;

Result<void> run_statement(SqlClient& client, const std::string& sql) {
  TRY(client.query(sql));
  return {};
}

// Sometimes long enough for a fault to end the epoch of the holder.
void sleep_as_holder(SqlClient& client) {
  sleep_fiber(client.random.draw_jitter(client.random.draw_bool(0.03) ? 2000ms : 10ms));
}

// Call after an exclusive grant. A later grant must mean that this session has lost its locks.
Result<void> hold_exclusively(SqlClient& client, const std::string& name) {
  const std::uint64_t grant_count = ++client.history.grant_counts[name];
  sleep_as_holder(client);
  if (client.history.grant_counts[name] == grant_count) return {};
  ++client.history.counters["lock was granted during a lost epoch"];
  TRY(client.query("SELECT count(*) FROM pg_locks"));
  Result<void> result = run_statement(client, "SELECT 1");
  CHECK(!result, "client {} still holds {} after another grant", client.state.index, name);
  return result;
}

// With a table per client, only the lock keeps two of them from taking the same number.
std::string format_ticket_insertion(const SqlClient& client, std::size_t key,
                                    std::string_view number) {
  return fmt::format("INSERT INTO tickets_{} VALUES ({}, {})", client.state.index, key, number);
}

std::string format_ticket_count(std::size_t key) {
  return fmt::format("(SELECT count(*) FROM tickets WHERE lock_key = {})", key);
}

Result<void> take_ticket(SqlClient& client, std::size_t key) {
  const std::string number = TRY(client.query(format_ticket_count(key))).at(0);
  if (client.random.draw_bool()) {
    TRY(hold_exclusively(client, fmt::format("advisory lock {}", key)));
  } else {
    sleep_as_holder(client);
  }
  return run_statement(client, format_ticket_insertion(client, key, number));
}

Result<void> begin_block(SqlClient& client) {
  Random& random = client.random;
  TRY(client.set_conflict_policy(random.draw_one_of({"error", "replay"})));
  return run_statement(client,
                       random.draw_one_of({"BEGIN", "BEGIN ISOLATION LEVEL READ COMMITTED"}));
}

Result<void> use_session_lock(SqlClient& client, const SqlDataset& /*dataset*/) {
  const std::size_t key = client.random.draw_index(kLockCount);
  const char* const prefix = client.random.draw_one_of({"", "try_"});
  if (TRY(client.query(fmt::format("SELECT pg_{}advisory_lock({})", prefix, key))).at(0) == "f") {
    return {};
  }
  TRY(take_ticket(client, key));
  return expect_no_rows(client, fmt::format("SELECT 1 WHERE NOT pg_advisory_unlock({})", key));
}

// A second lock or an upgrade can deadlock.
Result<void> use_transaction_locks(SqlClient& client, const SqlDataset& /*dataset*/) {
  TRY(begin_block(client));
  if (client.random.draw_bool(0.3)) {
    TRY(client.query("SET LOCAL deadlock_timeout = 50"));
    TRY(client.query(fmt::format("SELECT pg_advisory_xact_lock_shared({})",
                                 client.random.draw_index(kLockCount))));
  }
  if (client.random.draw_bool(0.2)) TRY(client.query("TABLE jobs"));
  const std::size_t key = client.random.draw_index(kLockCount);
  TRY(client.query(fmt::format("SELECT pg_advisory_xact_lock({})", key)));
  TRY(take_ticket(client, key));
  return run_statement(client, "COMMIT");
}

Result<void> use_one_shot_lock(SqlClient& client, const SqlDataset& /*dataset*/) {
  const std::size_t key = client.random.draw_index(kLockCount);
  return client.run_transaction([&]() -> Result<void> {
    TRY(client.write(fmt::format("SELECT pg_advisory_xact_lock({})", key)));
    return client.write(format_ticket_insertion(client, key, format_ticket_count(key)));
  });
}

Result<void> use_shared_lock(SqlClient& client, const SqlDataset& /*dataset*/) {
  const std::size_t key = client.random.draw_index(kLockCount);
  TRY(client.query(fmt::format("SELECT pg_advisory_lock_shared({})", key)));
  const std::string count = TRY(client.query(format_ticket_count(key))).at(0);
  sleep_as_holder(client);
  TRY(expect_no_rows(client, fmt::format("{} EXCEPT SELECT {}", format_ticket_count(key), count)));
  return run_statement(client, "SELECT pg_advisory_unlock_all()");
}

Result<void> run_job(SqlClient& client, const SqlDataset& /*dataset*/) {
  return client.run_transaction([&]() -> Result<void> {
    for (const std::string& id : TRY(client.query(
             "SELECT id FROM jobs ORDER BY run_count, id LIMIT 1 FOR UPDATE SKIP LOCKED"))) {
      TRY(hold_exclusively(client, "job " + id));
      TRY(client.write(fmt::format(
          "UPDATE jobs SET run_count = run_count + 1 WHERE id = {} RETURNING 'job ' || id, 1",
          id)));
    }
    return {};
  });
}

Result<void> create_lock_dataset(SqlClient& client, const SqlDataset& dataset) {
  TRY(create_receipt_tables(client, dataset));
  std::vector<std::string> ticket_queries;
  for (std::size_t index = 0; index < dataset.client_count; ++index) {
    TRY(client.query(fmt::format("CREATE TABLE tickets_{} (lock_key int, number int)", index)));
    ticket_queries.push_back(fmt::format("TABLE tickets_{}", index));
  }
  TRY(client.query(
      fmt::format("CREATE VIEW tickets AS {}", fmt::join(ticket_queries, " UNION ALL "))));
  TRY(client.query("CREATE TABLE jobs (id int PRIMARY KEY, run_count int)"));
  return run_statement(
      client, fmt::format("INSERT INTO jobs SELECT generate_series(1, {}), 0", dataset.code_count));
}

Result<void> verify_locks(SqlClient& client, const SqlDataset& /*dataset*/) {
  TRY(expect_no_rows(client, "SELECT * FROM tickets GROUP BY 1, 2 HAVING count(*) > 1"));
  return expect_no_rows(client, "TABLE pg_locks");
}

}  // namespace

SqlWorkload get_lock_workload() {
  static constexpr std::array kPrograms = {
      SqlProgram{"use_session_lock", use_session_lock, 2, "57P01"},
      SqlProgram{"use_transaction_locks", use_transaction_locks, 2, "57P01 40P01"},
      SqlProgram{"use_one_shot_lock", use_one_shot_lock, 1, "57P01"},
      SqlProgram{"use_shared_lock", use_shared_lock, 1, "57P01"},
      SqlProgram{"run_job", run_job, 2, "57P01"}};
  return {.programs = kPrograms,
          .create_tables = create_lock_dataset,
          .verify_tables = verify_locks,
          .quantity_query = "SELECT 'job ' || id, run_count FROM jobs",
          .disconnects_after_error = true};
}

}  // namespace quorate::simulation
