#include "tests/simulation/sql/mixed_programs.h"

#include <fmt/format.h>

#include <algorithm>

namespace quorate::simulation {
namespace {

constexpr std::string_view kConstraintErrors = "23502 23503 23505 23514";
// Workers and their rivals meet on the items with the lowest ids.
constexpr std::size_t kClaimedItemCount = 4;

// Requires a transaction block.
Result<void> run_write_program(SqlClient& client, const SqlDataset& dataset) {
  const std::string_view name = client.random.draw_one_of(
      {"transfer_amount", "change_parent", "change_child", "change_items"});
  return std::ranges::find(get_sql_workload().programs, name, &SqlProgram::name)
      ->run(client, dataset);
}

Result<void> write_statements(SqlClient& client, const std::vector<std::string>& statements) {
  return client.run_transaction([&]() -> Result<void> {
    for (const std::string& statement : statements) {
      TRY(client.write(statement));
    }
    return {};
  });
}

Result<void> combine_writes(SqlClient& client, const SqlDataset& dataset) {
  return client.run_transaction([&]() -> Result<void> {
    TRY(run_write_program(client, dataset));
    return run_write_program(client, dataset);
  });
}

// The clock arms the guards of the earlier locks (W14), and the count is a validated read (W15).
Result<void> read_between_writes(SqlClient& client, const SqlDataset& dataset) {
  return client.run_transaction([&]() -> Result<void> {
    TRY(run_write_program(client, dataset));
    TRY(client.write("SELECT WHERE clock_timestamp() IS NULL"));
    TRY(client.write("SELECT FROM accounts HAVING count(balance) < 0"));
    return run_write_program(client, dataset);
  });
}

// --- Savepoints ---

// Fails a CHECK if a rolled-back statement changes the items that satisfy condition. Requires a
// transaction block.
Result<void> check_rollback(SqlClient& client, std::string_view condition) {
  const std::string checksum_query = fmt::format(
      "SELECT count(*), sum(id), sum(version), sum(code) FROM items WHERE {}", condition);
  const char* const statement = client.random.draw_one_of(
      {"UPDATE items SET version = version + 1, code = -nextval('numbers'), changed_at = now()",
       "INSERT INTO items (id, version, code) SELECT -1 - id, 1, -nextval('numbers') FROM items",
       "DELETE FROM items WHERE id % 3 > 0", "DELETE FROM parents", "TRUNCATE children, notes",
       "CREATE INDEX ON items (version)", "CREATE INDEX ON children (parent_code, parent_id)",
       "ALTER TABLE items ADD CHECK (id >= 0)", "REINDEX TABLE parents"});
  const Transcript expected = TRY(client.query(checksum_query));
  TRY(client.query("SAVEPOINT interrupted"));
  TRY(client.query(
      fmt::format("SET LOCAL statement_timeout = {}", client.random.draw_size(1, 200))));
  // The transaction continues after any error.
  const Result<Transcript> result = client.query(statement);
  ++client.history.counters[fmt::format("rolled-back statement ended with {}",
                                        result ? "00000" : get_sqlstate(result.error()->code))];
  TRY(client.query("ROLLBACK TO interrupted"));
  const Transcript actual = TRY(client.query(checksum_query));
  CHECK(actual == expected, "client {}: the rollback of {} changes the checksum from {} to {}",
        client.state.index, statement, expected.at(0), actual.at(0));
  if (client.random.draw_bool()) TRY(client.query("RELEASE interrupted"));
  return {};
}

Result<void> roll_back_statement(SqlClient& client, const SqlDataset& dataset) {
  const auto body = [&]() -> Result<void> {
    TRY(run_write_program(client, dataset));
    // After a locking clause, READ COMMITTED does not move past a change of what it has read.
    TRY(client.query("SELECT FROM items WHERE id IS NULL FOR UPDATE"));
    TRY(check_rollback(client, "true"));
    return run_write_program(client, dataset);
  };
  return client.run_transaction(body, BlockKind::kRepeatableAfterLock);
}

// Each statement of this block sees other clients' commits, so the checksum covers only the ids
// that none of them has: that of an item which the block inserts and deletes, and negative ones.
Result<void> roll_back_waiting_statement(SqlClient& client, const SqlDataset& dataset) {
  constexpr std::size_t kFirstPrivateId = 1'000'000;
  // The rolled-back DELETE matches it, because id % 3 is 1.
  const std::size_t id = kFirstPrivateId + 3 * client.state.index;
  const auto body = [&]() -> Result<void> {
    TRY(run_write_program(client, dataset));
    TRY(client.write(fmt::format(
        "INSERT INTO items (id, version, code) VALUES ({}, 0, -nextval('numbers'))", id)));
    TRY(check_rollback(client, fmt::format("id < 0 OR id >= {}", kFirstPrivateId)));
    TRY(client.write(fmt::format("DELETE FROM items WHERE id = {}", id)));
    return run_write_program(client, dataset);
  };
  return client.run_transaction(body, BlockKind::kWaitingReadCommitted);
}

// --- SKIP LOCKED ---

Result<void> claim_item(SqlClient& client, const SqlDataset& /*dataset*/) {
  const std::string condition =
      fmt::format(fmt::runtime(client.random.draw_one_of({"id >= {0}", "id IN ({0}, {0} + 1)"})),
                  client.random.draw_index(kClaimedItemCount));
  // The new version is computed from the result of the locking query.
  return write_statements(
      client,
      {fmt::format(
           "WITH claimed AS (SELECT id, version FROM items WHERE {} ORDER BY id LIMIT 1 FOR UPDATE "
           "SKIP LOCKED) "
           "UPDATE items SET version = (SELECT version + 1 FROM claimed), changed_at = now() "
           "WHERE id = (SELECT id FROM claimed) RETURNING 'item ' || id, 1",
           condition),
       "SELECT pg_sleep(0.03)"});
}

// Moves the item's entry in the timestamp index to the shard of this writer.
Result<void> change_and_restore_item(SqlClient& client, const SqlDataset& /*dataset*/) {
  constexpr std::string_view kUpdate =
      "UPDATE items SET changed_at = changed_at {} interval '1 day' WHERE id = {}";
  const std::size_t id = client.random.draw_index(kClaimedItemCount);
  return write_statements(client, {fmt::format(kUpdate, '+', id), fmt::format(kUpdate, '-', id)});
}

// --- Migrations ---

Result<void> reload_items(SqlClient& client, const SqlDataset& /*dataset*/) {
  return write_statements(
      client, {"CREATE TABLE old_items AS TABLE items", "TRUNCATE items",
               "INSERT INTO items (id, code) SELECT -1 - id, -nextval('numbers') FROM old_items",
               "DELETE FROM items", "INSERT INTO items TABLE old_items", "DROP TABLE old_items",
               fmt::format("SELECT pg_sleep({})", client.random.draw_one_of({0.0, 0.0, 1.2}))});
}

Result<void> reload_children(SqlClient& client, const SqlDataset& /*dataset*/) {
  return write_statements(
      client,
      {"CREATE TABLE old_children AS TABLE children", "CREATE TABLE old_notes AS TABLE notes",
       "TRUNCATE children, notes", "INSERT INTO children TABLE old_children",
       "INSERT INTO notes OVERRIDING SYSTEM VALUE TABLE old_notes",
       "DROP TABLE old_children, old_notes"});
}

Result<void> rebuild_indexes(SqlClient& client, const SqlDataset& dataset) {
  const std::string statement =
      fmt::format("REINDEX TABLE {}", client.random.draw_one_of({"parents", "children"}));
  if (client.random.draw_bool()) return client.query(statement).map([](const Transcript&) {});
  return client.run_transaction([&]() -> Result<void> {
    TRY(client.write(statement));
    return run_write_program(client, dataset);
  });
}

Result<void> create_mixed_dataset(SqlClient& client, const SqlDataset& dataset) {
  TRY(get_sql_workload().create_tables(client, dataset));
  TRY(client.query("UPDATE items SET changed_at = now()"));
  TRY(client.query("CREATE INDEX ON items (changed_at)"));
  // A new parent can then have the key of a deleted one.
  TRY(client.query(
      "ALTER TABLE children DROP CONSTRAINT children_parent_code_parent_id_fkey, ADD FOREIGN KEY "
      "(parent_code) REFERENCES parents (code) ON DELETE CASCADE ON UPDATE CASCADE"));
  return {};
}

std::vector<SqlProgram> list_mixed_programs() {
  std::vector<SqlProgram> programs = {
      {"combine_writes", combine_writes, 3, kConstraintErrors},
      {"read_between_writes", read_between_writes, 3, kConstraintErrors},
      {"roll_back_statement", roll_back_statement, 3, "23502 23503 23505 23514 57014"},
      {"roll_back_waiting_statement", roll_back_waiting_statement, 1,
       "23502 23503 23505 23514 57014"},
      // A connection ends if its writer loses the epoch of its row locks.
      {"claim_item", claim_item, 4, "23502 23503 23505 23514 57P01"},
      {"change_and_restore_item", change_and_restore_item, 4, kConstraintErrors},
      {"reload_items", reload_items, 0.3, kConstraintErrors},
      {"reload_children", reload_children, 0.5},
      {"rebuild_indexes", rebuild_indexes, 0.5, kConstraintErrors}};
  std::ranges::copy(get_sql_workload().programs, std::back_inserter(programs));
  return programs;
}

}  // namespace

SqlWorkload get_mixed_workload() {
  static const std::vector<SqlProgram> kPrograms = list_mixed_programs();
  SqlWorkload workload = get_sql_workload();
  workload.programs = kPrograms;
  workload.create_tables = create_mixed_dataset;
  workload.leading_read_probability = 0.3;
  workload.draws_transaction_limits = true;
  return workload;
}

}  // namespace quorate::simulation
