#include "tests/simulation/sql/wait_programs.h"

#include <fmt/format.h>

#include <array>

#include "runtime/fiber.h"

namespace quorate::simulation {
namespace {

constexpr std::size_t kBusyRowCount = 3;

// Sometimes long enough for a fault to restart replicas, or to end the epoch of the holder.
void sleep_as_holder(SqlClient& client) {
  sleep_fiber(client.random.draw_jitter(client.random.draw_bool(0.02) ? 2000ms : 5ms));
}

Result<void> add_to_account(SqlClient& client, std::size_t id, int amount) {
  std::string balance = "balance";
  if (client.random.draw_bool(0.4)) {
    balance = TRY(client.query(fmt::format("SELECT balance FROM accounts WHERE id = {} FOR {}", id,
                                           client.random.draw_one_of({"UPDATE", "NO KEY UPDATE"}))))
                  .at(0);
  }
  return client.write(fmt::format(
      "UPDATE accounts SET balance = {0} + {1} WHERE id = {2} RETURNING 'account ' || id, {1}",
      balance, amount, id));
}

Result<void> transfer_amount(SqlClient& client, std::size_t first_id, std::size_t second_id) {
  return client.run_transaction([&]() -> Result<void> {
    TRY(add_to_account(client, first_id, 5));
    if (client.random.draw_bool(0.3)) TRY(client.query("SELECT sum(balance) FROM accounts"));
    if (client.random.draw_bool(0.1)) {
      TRY(client.write("SAVEPOINT undone"));
      TRY(client.write(fmt::format("UPDATE accounts SET balance = 0 WHERE id >= {}", first_id)));
      TRY(client.write("ROLLBACK TO undone"));
    }
    return add_to_account(client, second_id, -5);
  });
}

// Locks in key order cannot deadlock.
Result<void> transfer_in_order(SqlClient& client, const SqlDataset& dataset) {
  const std::size_t first_id = client.random.draw_index(dataset.account_count);
  const std::size_t second_id = client.random.draw_index(dataset.account_count);
  return transfer_amount(client, std::min(first_id, second_id), std::max(first_id, second_id));
}

Result<void> update_account_range(SqlClient& client, const SqlDataset& dataset) {
  const std::size_t id = client.random.draw_index(dataset.account_count);
  return client.run_transaction([&] {
    return client.write(
        fmt::format("UPDATE accounts SET balance = balance + 1 WHERE id BETWEEN {0} AND {0} + 20 "
                    "RETURNING 'account ' || id, 1",
                    id));
  });
}

// The advisory lock makes some cycles span both kinds of wait.
Result<void> lock_in_any_order(SqlClient& client, const SqlDataset& /*dataset*/) {
  return client.run_transaction([&]() -> Result<void> {
    TRY(client.write("SET LOCAL deadlock_timeout = 50"));
    for (int count = 0; count < 3; ++count) {
      const std::size_t id = client.random.draw_index(kBusyRowCount);
      TRY(client.write(fmt::format(
          fmt::runtime(client.random.draw_one_of(
              {"UPDATE counters SET total = total + 1 WHERE id = {} RETURNING 'counter ' || id, 1",
               "UPDATE counters SET total = total + 1 WHERE id = {} RETURNING 'counter ' || id, 1",
               "SELECT FROM counters WHERE id = {} FOR SHARE",
               "SELECT pg_advisory_xact_lock({})"})),
          id)));
    }
    return {};
  });
}

// Only the lock on the invoice keeps its total equal to the sum of its lines.
Result<void> close_invoice(SqlClient& client, const SqlDataset& /*dataset*/) {
  const std::size_t id = client.random.draw_index(kBusyRowCount);
  return client.run_transaction([&]() -> Result<void> {
    const std::string total =
        TRY(client.query(fmt::format(
                "SELECT coalesce(total, -1) FROM invoices WHERE id = {} FOR UPDATE", id)))
            .at(0);
    const std::string line_count =
        TRY(client.query(fmt::format("SELECT count(*) FROM lines WHERE invoice_id = {}", id)))
            .at(0);
    sleep_as_holder(client);
    if (total != "-1" && total != line_count)
      TRY(client.write(fmt::format("INSERT INTO anomalies VALUES ('invoice {}')", id)));
    return client.write(fmt::format("UPDATE invoices SET total = {} WHERE id = {}",
                                    total == "-1" ? line_count : "NULL", id));
  });
}

Result<void> add_line(SqlClient& client, const SqlDataset& /*dataset*/) {
  const std::size_t id = client.random.draw_index(kBusyRowCount);
  return client.run_transaction([&]() -> Result<void> {
    TRY(
        client.write(fmt::format("INSERT INTO lines (invoice_id) SELECT id FROM invoices WHERE id "
                                 "= {} AND total IS NULL FOR SHARE",
                                 id)));
    if (client.random.draw_bool(0.2)) sleep_as_holder(client);
    return {};
  });
}

// The key is absent before and after each commit, so only the wait orders the holders.
Result<void> use_key_as_mutex(SqlClient& client, const SqlDataset& /*dataset*/) {
  const std::size_t key = client.random.draw_index(kBusyRowCount);
  return client.run_transaction([&]() -> Result<void> {
    TRY(client.write(fmt::format("INSERT INTO mutexes (name) VALUES ({})", key)));
    const std::string number =
        TRY(client.query(fmt::format("SELECT count(*) FROM tickets WHERE name = {}", key))).at(0);
    sleep_as_holder(client);
    TRY(client.write(fmt::format("INSERT INTO tickets VALUES ({}, {})", key, number)));
    return client.write(fmt::format("DELETE FROM mutexes WHERE name = {}", key));
  });
}

Result<void> upsert_tag(SqlClient& client, const SqlDataset& dataset) {
  const std::size_t name = client.random.draw_index(dataset.code_count);
  return client.run_transaction([&]() -> Result<void> {
    for (const std::string_view statement :
         client.random.draw_one_of<std::vector<std::string_view>>(
             {{"INSERT INTO tags (name, total) VALUES ({0}, 1) ON CONFLICT (name) DO UPDATE SET "
               "total = tags.total + 1 RETURNING 'tag ' || name, 1"},
              {"INSERT INTO tags (name, total) VALUES ({0}, 0) ON CONFLICT DO NOTHING",
               "UPDATE tags SET total = total + 1 WHERE name = {0} RETURNING 'tag ' || name, 1"},
              {"DELETE FROM tags WHERE name = {0} RETURNING 'tag ' || name, -total"}})) {
      TRY(client.write(fmt::format(fmt::runtime(statement), name)));
    }
    return {};
  });
}

// The children have no index on their parent, so a cascade searches all of them.
Result<void> change_family(SqlClient& client, const SqlDataset& /*dataset*/) {
  const std::size_t id = client.random.draw_index(kBusyRowCount);
  return client.run_transaction([&]() -> Result<void> {
    TRY(client.write(
        fmt::format(fmt::runtime(client.random.draw_one_of(
                        {"INSERT INTO parents VALUES ({})", "DELETE FROM parents WHERE id = {}",
                         "UPDATE parents SET version = version + 1 WHERE id = {}",
                         "INSERT INTO children (parent_id) VALUES ({})",
                         "INSERT INTO deferred_children VALUES ({})"})),
                    id)));
    sleep_as_holder(client);
    return {};
  });
}

Result<void> run_job(SqlClient& client, const SqlDataset& /*dataset*/) {
  constexpr std::string_view kUpdate =
      "UPDATE jobs SET run_count = run_count + 1 WHERE id = ({}) RETURNING 'job ' || id, 1";
  const std::string search =
      fmt::format("SELECT id FROM jobs ORDER BY run_count, id LIMIT 1 FOR UPDATE {}",
                  client.random.draw_one_of({"SKIP LOCKED", "SKIP LOCKED", "NOWAIT", ""}));
  return client.run_transaction([&]() -> Result<void> {
    if (client.random.draw_bool()) return client.write(fmt::format(kUpdate, search));
    for (const std::string& id : TRY(client.query(search))) {
      sleep_as_holder(client);
      TRY(client.write(fmt::format(kUpdate, id)));
    }
    return {};
  });
}

Result<void> read_after_write(SqlClient& client, const SqlDataset& /*dataset*/) {
  return client.run_transaction([&]() -> Result<void> {
    TRY(client.query("INSERT INTO tickets VALUES (NULL, NULL)"));
    const std::optional<std::size_t> id = client.history.last_acknowledged_id;
    if (!id) return {};
    return client.write(fmt::format(
        fmt::runtime(client.random.draw_one_of(
            {"SELECT 'missed receipts', 1 - count(*) FROM receipts_{} WHERE id = {}",
             ("WITH found AS (UPDATE receipts_{} SET is_read = true WHERE id = {} RETURNING id) "
              "SELECT 'missed receipts', 1 - count(*) FROM found")})),
        client.history.transactions[*id].client_index, *id));
  });
}

Result<void> create_wait_dataset(SqlClient& client, const SqlDataset& dataset) {
  for (const std::string_view statement : {
           "CREATE TABLE accounts (id int PRIMARY KEY, balance int, padding text)",
           "CREATE INDEX ON accounts (balance)",
           "INSERT INTO accounts SELECT generate_series(0, {0} - 1), 0, repeat('x', {1})",
           "CREATE TABLE counters (id int PRIMARY KEY, total int)",
           "INSERT INTO counters SELECT generate_series(0, {2} - 1), 0",
           "CREATE TABLE invoices (id int PRIMARY KEY, total int)",
           "INSERT INTO invoices SELECT generate_series(0, {2} - 1)",
           "CREATE TABLE lines (invoice_id int, padding text DEFAULT repeat('x', {1} / 8))",
           "CREATE TABLE anomalies (description text)",
           "CREATE TABLE mutexes (id serial PRIMARY KEY, name int UNIQUE)",
           "CREATE TABLE tickets (name int, number int)",
           "CREATE TABLE tags (id serial PRIMARY KEY, name int UNIQUE, total int)",
           "CREATE TABLE parents (id int PRIMARY KEY, version int DEFAULT 0)",
           ("CREATE TABLE children (id serial PRIMARY KEY, parent_id int REFERENCES parents "
            "ON DELETE CASCADE)"),
           ("CREATE TABLE deferred_children (parent_id int REFERENCES parents ON DELETE CASCADE "
            "INITIALLY DEFERRED)"),
           "CREATE TABLE jobs (id int PRIMARY KEY, run_count int)",
           "INSERT INTO jobs SELECT generate_series(1, {2}), 0",
       }) {
    TRY(client.query(fmt::format(fmt::runtime(statement), dataset.account_count,
                                 dataset.padding_bytes, kBusyRowCount)));
  }
  return create_receipt_tables(client, dataset);
}

Result<void> verify_wait_dataset(SqlClient& client, const SqlDataset& /*dataset*/) {
  for (const char* const sql :
       {"TABLE anomalies",
        "SELECT * FROM invoices WHERE total <> (SELECT count(*) FROM lines WHERE invoice_id = id)",
        "SELECT * FROM tickets GROUP BY 1, 2 HAVING count(name) > 1",
        ("SELECT parent_id FROM children UNION TABLE deferred_children EXCEPT SELECT id FROM "
         "parents"),
        "SELECT unnest(quorate_verify_tables())", "TABLE pg_locks"}) {
    TRY(expect_no_rows(client, sql));
  }
  return {};
}

}  // namespace

SqlWorkload get_wait_workload(bool has_optimistic_clients) {
  static constexpr std::array kPrograms = {
      SqlProgram{"transfer_in_order", transfer_in_order, 3},
      SqlProgram{"update_account_range", update_account_range, 1},
      SqlProgram{"lock_in_any_order", lock_in_any_order, 1, "40P01 57P01"},
      SqlProgram{"close_invoice", close_invoice, 3},
      SqlProgram{"add_line", add_line, 3},
      SqlProgram{"use_key_as_mutex", use_key_as_mutex, 2},
      SqlProgram{"upsert_tag", upsert_tag, 2},
      SqlProgram{"change_family", change_family, 3, "23503 23505"},
      SqlProgram{"run_job", run_job, 1, "55P03 57P01"},
      SqlProgram{"read_after_write", read_after_write, 1}};
  return {.programs = kPrograms,
          .create_tables = create_wait_dataset,
          .verify_tables = verify_wait_dataset,
          .quantity_query =
              "SELECT 'account ' || id, balance FROM accounts UNION ALL SELECT 'counter ' || id, "
              "total FROM counters UNION ALL SELECT 'tag ' || name, total FROM tags UNION ALL "
              "SELECT 'job ' || id, run_count FROM jobs",
          .draws_transaction_limits = has_optimistic_clients,
          .wait_probability = has_optimistic_clients ? 0.7 : 1,
          .is_read_committed = true};
}

}  // namespace quorate::simulation
