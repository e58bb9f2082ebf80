#include "tests/simulation/sql/sql_programs.h"

#include <fmt/format.h>

#include <array>

#include "tests/simulation/sql/hot_row_program.h"

namespace quorate::simulation {
namespace {

// Each program's changes are reported as the rows of this query are.
constexpr std::string_view kSelectQuantities = R"(
  SELECT 'account ' || id, balance FROM accounts
  UNION ALL SELECT 'parent ' || id, 1 FROM parents
  UNION ALL SELECT path, 1 FROM children
  UNION ALL SELECT child_path || '/' || id, 1 FROM notes
  UNION ALL SELECT 'item ' || id, version FROM items)";

Result<void> run_write(SqlClient& client, const std::string& sql) {
  return client.run_transaction([&]() -> Result<void> {
    TRY(client.write(sql));
    // Other transactions then run in the middle of this one, even if it is one-shot.
    if (client.random.draw_bool(0.1)) TRY(client.write("SELECT pg_sleep(0.005)"));
    return {};
  });
}

// --- Accounts ---

Result<void> add_to_account(SqlClient& client, std::size_t id, std::int64_t amount) {
  std::string balance = "balance";
  if (client.random.draw_bool(0.2)) {
    // As in PostgreSQL, READ COMMITTED can lose an update after a read without a lock.
    const bool takes_lock = client.is_read_committed || client.random.draw_bool();
    const char* const lock =
        takes_lock ? client.random.draw_one_of({"FOR UPDATE", "FOR SHARE"}) : "";
    balance =
        TRY(client.query(fmt::format("SELECT balance FROM accounts WHERE id = {} {}", id, lock)))
            .at(0);
  }
  return client.write(fmt::format(
      "UPDATE accounts SET balance = {0} + {1} WHERE id = {2} RETURNING 'account ' || id, {1}",
      balance, amount, id));
}

Result<void> transfer_amount(SqlClient& client, const SqlDataset& dataset) {
  const auto amount = static_cast<std::int64_t>(client.random.draw_between(1, 50));
  return client.run_transaction([&]() -> Result<void> {
    TRY(add_to_account(client, client.random.draw_index(dataset.account_count), amount));
    if (client.random.draw_bool(0.1)) {
      TRY(client.write("SAVEPOINT undone"));
      TRY(client.write("UPDATE accounts SET balance = balance + 1 WHERE id < 3"));
      TRY(client.write("ROLLBACK TO undone"));
    }
    return add_to_account(client, client.random.draw_index(dataset.account_count), -amount);
  });
}

// --- Unique keys and cascades ---

Result<void> change_parent(SqlClient& client, const SqlDataset& dataset) {
  constexpr std::array<std::string_view, 4> kStatements = {
      "INSERT INTO parents (code) VALUES ({0}) RETURNING 'parent ' || id, 1",
      "INSERT INTO parents (code) VALUES ({0}), ({1}) ON CONFLICT DO NOTHING "
      "RETURNING 'parent ' || id, 1",
      "UPDATE parents SET code = {1} WHERE code = {0}",
      "DELETE FROM parents WHERE code = {0} RETURNING 'parent ' || id, -1"};
  const std::size_t code = client.random.draw_index(dataset.code_count);
  const std::size_t other_code = client.random.draw_index(dataset.code_count);
  return run_write(
      client, fmt::format(fmt::runtime(client.random.draw_element(kStatements)), code, other_code));
}

Result<void> change_child(SqlClient& client, const SqlDataset& dataset) {
  constexpr std::array<std::string_view, 3> kStatements = {
      "INSERT INTO children SELECT 'parent ' || id || '/' || nextval('numbers'), code, id "
      "FROM parents WHERE code = {} RETURNING path, 1",
      "INSERT INTO notes SELECT path FROM children WHERE parent_code = {} LIMIT 2 "
      "RETURNING child_path || '/' || id, 1",
      "DELETE FROM children WHERE parent_code = {} AND path LIKE '%1' RETURNING path, -1"};
  const std::size_t code = client.random.draw_index(dataset.code_count);
  const std::string_view statement = client.random.draw_element(kStatements);
  const std::size_t transaction_id = client.history.transactions.size();
  Result<void> result = run_write(client, fmt::format(fmt::runtime(statement), code));
  // The foreign key of notes is deferred, so nothing locks the child before COMMIT. As in
  // PostgreSQL, the check then sees a deletion that has committed since the INSERT.
  const bool may_lose_child =
      statement.starts_with("INSERT INTO notes") && client.waits && client.is_read_committed;
  if (result || !may_lose_child || result.error()->code != ErrorCode::kForeignKeyViolation)
    return result;
  // The INSERT must have returned its notes, and the path of a deleted child never returns.
  const Quantities notes = client.history.transactions.at(transaction_id).changes;
  for (const auto& [name, quantity] : notes) {
    const Transcript count = TRY(client.query(fmt::format(
        "SELECT count(*) FROM children WHERE path = '{}'", name.substr(0, name.rfind('/')))));
    if (count.at(0) == "0") return {};
  }
  return result;
}

// --- A sharded index ---

// Few rows and days, so that a key often returns while its markers remain.
Result<void> change_events(SqlClient& client, const SqlDataset& dataset) {
  constexpr std::array<std::string_view, 6> kStatements = {
      "UPDATE events SET day = {1} WHERE id = {0}",
      "UPDATE events SET day = (day + 1) % 3 WHERE id BETWEEN {0} AND {0} + 3",
      "INSERT INTO events VALUES ({0}, {1}) ON CONFLICT (id) DO UPDATE SET day = {1}",
      "INSERT INTO events SELECT n, {1} FROM generate_series({0}, {0} + 3) n ON CONFLICT DO "
      "NOTHING",
      "DELETE FROM events WHERE id = {0}",
      "DELETE FROM events WHERE day = {1} AND id % 4 = {0} % 4"};
  return client.run_transaction([&]() -> Result<void> {
    const std::size_t id = client.random.draw_index(dataset.code_count);
    for (std::size_t count = client.random.draw_size(1, 4); count > 0; --count) {
      const bool is_undone = client.random.draw_bool(0.1);
      const std::size_t day = client.random.draw_index(3);
      if (is_undone) TRY(client.write("SAVEPOINT undone"));
      TRY(client.write(
          fmt::format(fmt::runtime(client.random.draw_element(kStatements)), id, day)));
      if (is_undone) TRY(client.write("ROLLBACK TO undone"));
    }
    return {};
  });
}

Result<void> compare_events(SqlClient& client, const SqlDataset& /*dataset*/) {
  return expect_no_rows(
      client,
      "SELECT id, day FROM (SELECT id, day, 1 AS weight FROM events WHERE day BETWEEN 0 AND 2 "
      "UNION ALL SELECT id, day, -1 FROM events) both_scans GROUP BY 1, 2 HAVING sum(weight) <> 0");
}

// --- Online schema changes ---

Result<void> run_item_statement(SqlClient& client, const SqlDataset& dataset,
                                std::initializer_list<std::string_view> statements) {
  const std::size_t id = client.random.draw_index(dataset.item_count);
  const std::size_t last_id = id + client.random.draw_size(1, 20) - 1;
  const std::size_t other_id = client.random.draw_index(dataset.item_count);
  return run_write(
      client, fmt::format(fmt::runtime(client.random.draw_element(statements)), fmt::arg("id", id),
                          fmt::arg("last_id", last_id), fmt::arg("other_id", other_id),
                          fmt::arg("category", other_id % dataset.code_count)));
}

Result<void> change_items(SqlClient& client, const SqlDataset& dataset) {
  return run_item_statement(
      client, dataset,
      {("UPDATE items SET version = version + 1, code = -nextval('numbers'), changed_at = now() "
        "WHERE id BETWEEN {id} AND {last_id} RETURNING 'item ' || id, 1"),
       ("UPDATE items SET version = version + 1, amount = {other_id} WHERE code = {id} "
        "RETURNING 'item ' || id, 1"),
       ("UPDATE items SET category_id = (SELECT id FROM categories WHERE id = {category}) "
        "WHERE id = {id}"),
       ("INSERT INTO items (id, version, code) SELECT n, 1, -nextval('numbers') "
        "FROM generate_series({id}, {last_id}) n ON CONFLICT (id) "
        "DO UPDATE SET version = items.version + 1 RETURNING 'item ' || id, 1"),
       ("WITH moved AS (UPDATE items SET id = {other_id} WHERE id = {id} RETURNING version) "
        "SELECT 'item {id}', -version FROM moved UNION ALL SELECT 'item {other_id}', version "
        "FROM moved"),
       "DELETE FROM items WHERE id = {id} RETURNING 'item ' || id, -version"});
}

// Each statement violates a constraint that add_constraint may be adding.
Result<void> add_violation(SqlClient& client, const SqlDataset& dataset) {
  return run_item_statement(
      client, dataset,
      {"UPDATE items SET code = (SELECT code FROM items WHERE id = {other_id}) WHERE id = {id}",
       "UPDATE items SET amount = -1 WHERE id = {id}",
       "UPDATE items SET code = NULL WHERE id = {id}",
       "UPDATE items SET category_id = {category} WHERE id = {id}",
       "DELETE FROM categories WHERE id = {category}"});
}

Result<void> remove_violations(SqlClient& client, const SqlDataset& /*dataset*/) {
  return client.run_transaction([&]() -> Result<void> {
    TRY(client.write(
        "UPDATE items SET code = -nextval('numbers'), amount = 0 WHERE amount < 0 OR code IS NULL "
        "OR code IN (SELECT code FROM items GROUP BY code HAVING count(*) > 1)"));
    return client.write(
        "INSERT INTO categories SELECT category_id FROM items WHERE category_id IS NOT NULL "
        "EXCEPT SELECT id FROM categories");
  });
}

struct OnlineConstraint {
  bool is_index = false;
  std::string_view definition;
  // Returns the rows that contradict it.
  std::string_view violations{};
};

constexpr std::string_view kDuplicateCodes =
    "SELECT code + 0 FROM items GROUP BY 1 HAVING count(code) > 1";
constexpr std::string_view kMissingCategories =
    "SELECT category_id FROM items WHERE category_id IS NOT NULL EXCEPT SELECT id FROM categories";

constexpr std::array kOnlineConstraints = {
    OnlineConstraint{true, "INDEX {} ON items (code)"},
    OnlineConstraint{true, "INDEX {} ON items (changed_at)"},
    OnlineConstraint{true, "INDEX {} ON items ((amount % 7), category_id) WHERE version > 0"},
    OnlineConstraint{true, "UNIQUE INDEX {} ON items (code)", kDuplicateCodes},
    OnlineConstraint{false, "{} UNIQUE (code)", kDuplicateCodes},
    OnlineConstraint{false, "{} CHECK (amount >= 0)", "SELECT id FROM items WHERE amount < 0"},
    OnlineConstraint{false, "{} FOREIGN KEY (category_id) REFERENCES categories",
                     kMissingCategories},
    OnlineConstraint{false, "{} FOREIGN KEY (category_id) REFERENCES categories ON DELETE SET NULL",
                     kMissingCategories}};

Result<void> verify_tables(SqlClient& client, const SqlDataset& /*dataset*/) {
  TRY(expect_no_rows(client, "SELECT sum(balance) FROM accounts HAVING sum(balance) <> 0"));
  TRY(expect_no_rows(client,
                     "SELECT path FROM children LEFT JOIN parents ON code = parent_code "
                     "WHERE id IS NULL OR path NOT LIKE 'parent ' || id || '/%'"));
  return expect_no_rows(client, "SELECT unnest(quorate_verify_tables())");
}

Result<void> add_constraint(SqlClient& client, const SqlDataset& dataset) {
  SqlClientState& state = client.state;
  if (!state.cleanup_statement.empty()) TRY(client.query(state.cleanup_statement));
  if (client.random.draw_bool(0.7)) TRY(remove_violations(client, dataset));
  const OnlineConstraint& constraint = client.random.draw_element(kOnlineConstraints);
  const std::string name = fmt::format("online_{}_{}", state.index, state.schema_change_count++);
  state.cleanup_statement =
      fmt::format("{} IF EXISTS {}",
                  constraint.is_index ? "DROP INDEX" : "ALTER TABLE items DROP CONSTRAINT", name);
  std::string sql = (constraint.is_index ? "CREATE " : "ALTER TABLE items ADD CONSTRAINT ") +
                    fmt::format(fmt::runtime(constraint.definition), name);
  if (!constraint.is_index && constraint.violations != kDuplicateCodes &&
      client.random.draw_bool()) {
    TRY(client.query(sql + " NOT VALID"));
    sql = "ALTER TABLE items VALIDATE CONSTRAINT " + name;
  }
  const bool is_in_block = client.random.draw_bool(0.3);
  TRY(is_in_block ? run_write(client, sql) : client.query(sql).map([](const Transcript&) {}));
  if (is_in_block && !client.has_committed()) return {};
  TRY(expect_no_rows(
      client, fmt::format("SELECT '{}' EXCEPT SELECT conname FROM pg_constraint WHERE convalidated "
                          "EXCEPT SELECT relname FROM pg_class JOIN pg_index ON oid = indexrelid "
                          "WHERE indisvalid",
                          name)));
  if (!constraint.violations.empty())
    TRY(expect_no_rows(client, std::string(constraint.violations)));
  return verify_tables(client, dataset);
}

Result<void> alter_columns(SqlClient& client, const SqlDataset& dataset) {
  return run_item_statement(
      client, dataset,
      {"ALTER TABLE items ADD IF NOT EXISTS extra int DEFAULT 7",
       "ALTER TABLE items ADD IF NOT EXISTS extra serial", "ALTER TABLE items DROP IF EXISTS extra",
       "ALTER TABLE items ALTER code SET NOT NULL", "ALTER TABLE items ALTER code DROP NOT NULL",
       "ALTER TABLE items ALTER amount TYPE bigint USING amount + 0"});
}

// --- Sequences and freshness ---

Result<void> take_numbers(SqlClient& client, const SqlDataset& /*dataset*/) {
  const std::string sql = fmt::format("SELECT nextval('numbers') FROM generate_series(1, {})",
                                      client.random.draw_size(1, 20));
  for (const std::string& row : TRY(client.query(sql))) {
    const std::int64_t value = std::stoll(row);
    CHECK(client.history.sequence_values.insert(value).second, "nextval repeats {}", value);
    CHECK(std::exchange(client.last_sequence_value, value) < value, "nextval falls to {}", value);
  }
  return {};
}

std::string format_receipt_source(const SqlTransactionRecord& transaction) {
  return fmt::format("receipts_{} WHERE id = {}", transaction.client_index, transaction.id);
}

Result<void> expect_receipt(SqlClient& client, std::optional<std::size_t> id,
                            std::string_view consistency) {
  if (!id) return {};
  TRY(client.query(fmt::format("SET quorate.read_consistency = '{}'", consistency)));
  return expect_no_rows(client,
                        fmt::format("SELECT {} EXCEPT SELECT id FROM {}", *id,
                                    format_receipt_source(client.history.transactions[*id])));
}

Result<void> read_receipts(SqlClient& client, const SqlDataset& /*dataset*/) {
  SqlHistory& history = client.history;
  if (client.random.draw_bool())
    TRY(expect_receipt(client, history.last_acknowledged_id, "strong"));
  TRY(expect_receipt(client, client.state.last_committed_id, "session"));
  if (history.transactions.empty()) return {};
  const SqlTransactionRecord& newest = history.transactions.back();
  if (!TRY(client.query("SELECT id FROM " + format_receipt_source(newest))).empty()) {
    history.observed_ids.insert(newest.id);
  }
  return {};
}

// A write acts on every commit that was acknowledged before it, on any writer.
Result<void> update_receipt(SqlClient& client, const SqlDataset& /*dataset*/) {
  const std::optional<std::size_t> id = client.history.last_acknowledged_id;
  if (!id) return {};
  return run_write(client,
                   fmt::format("WITH found AS (UPDATE receipts_{} SET is_read = true WHERE id = {} "
                               "RETURNING id) SELECT 'missed receipts', 1 - count(*) FROM found",
                               client.history.transactions[*id].client_index, *id));
}

Result<void> create_sql_dataset(SqlClient& client, const SqlDataset& dataset) {
  const std::string padding =
      fmt::format("padding text DEFAULT repeat('x', {})", dataset.padding_bytes);
  for (const std::string_view statement : {
           "CREATE SEQUENCE numbers",
           "CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance > -100), {0})",
           "INSERT INTO accounts SELECT generate_series(0, {1} - 1), 0",
           "CREATE TABLE parents (id serial PRIMARY KEY, code int UNIQUE, UNIQUE (code, id), {0})",
           "CREATE TABLE children (path text PRIMARY KEY, parent_code int, parent_id int, {0}, "
           "FOREIGN KEY (parent_code, parent_id) REFERENCES parents (code, id) "
           "ON DELETE CASCADE ON UPDATE CASCADE)",
           "CREATE INDEX ON children (parent_code)",
           "CREATE TABLE notes (child_path text REFERENCES children ON DELETE CASCADE "
           "INITIALLY DEFERRED, id bigint GENERATED ALWAYS AS IDENTITY, {0})",
           "CREATE TABLE events (id int PRIMARY KEY, day int, label text DEFAULT repeat('x', {3}))",
           "CREATE INDEX ON events (day, label) WITH (shard_by_writer = on)",
           "INSERT INTO events SELECT n, n % 3 FROM generate_series(0, {2}) n",
           "CREATE TABLE categories (id int PRIMARY KEY, {0})",
           "INSERT INTO categories SELECT generate_series(0, {2} - 1)",
           "CREATE TABLE items (id int PRIMARY KEY, version int, code bigint, amount int, "
           "category_id int, changed_at timestamptz, {0})",
           "INSERT INTO items SELECT n, 0, n, n FROM generate_series(0, {3} - 1) n",
       }) {
    TRY(client.query(fmt::format(fmt::runtime(statement), padding, dataset.account_count,
                                 dataset.code_count, dataset.item_count)));
  }
  TRY(create_hot_rows(client));
  TRY(create_receipt_tables(client, dataset));
  return run_write(client,
                   fmt::format("INSERT INTO parents (code) SELECT generate_series(0, {}, 2) "
                               "RETURNING 'parent ' || id, 1",
                               dataset.code_count));
}

}  // namespace

SqlWorkload get_sql_workload() {
  static constexpr std::array kPrograms = {
      SqlProgram{"transfer_amount", transfer_amount, 3, "23514"},
      SqlProgram{"change_parent", change_parent, 3, "23505"},
      SqlProgram{"change_child", change_child, 4},
      SqlProgram{"change_events", change_events, 5},
      SqlProgram{"compare_events", compare_events, 1},
      SqlProgram{"change_items", change_items, 5, "23503 23505 23514"},
      SqlProgram{"add_violation", add_violation, 1, "23502 23503 23505 23514"},
      SqlProgram{"add_constraint", add_constraint, 1, "23503 23505 23514"},
      SqlProgram{"alter_columns", alter_columns, 0.2, "23502 23505 23514"},
      SqlProgram{"increment_hot_rows", increment_hot_rows, 2},
      SqlProgram{"take_numbers", take_numbers, 1},
      SqlProgram{"read_receipts", read_receipts, 1},
      SqlProgram{"update_receipt", update_receipt, 1},
      SqlProgram{"verify_tables", verify_tables, 0.3}};
  return {.programs = kPrograms,
          .create_tables = create_sql_dataset,
          .verify_tables = verify_tables,
          .quantity_query = kSelectQuantities};
}

Result<void> create_receipt_tables(SqlClient& client, const SqlDataset& dataset) {
  for (std::size_t index = 0; index < dataset.client_count; ++index) {
    TRY(client.query(
        fmt::format("CREATE TABLE receipts_{} (id int PRIMARY KEY, is_read bool)", index)));
  }
  return {};
}

Result<void> expect_no_rows(SqlClient& client, const std::string& sql) {
  const Transcript rows = TRY(client.query(sql));
  CHECK(rows.empty(), "client {}: {} returns {}", client.state.index, sql, fmt::join(rows, ", "));
  return {};
}

Result<SqlFinalState> read_sql_state(SqlClient& client, const SqlDataset& dataset,
                                     const SqlWorkload& workload) {
  TRY(workload.verify_tables(client, dataset));
  SqlFinalState state;
  TRY(client.query("BEGIN READ ONLY"));
  for (const std::string& row : TRY(client.query(std::string(workload.quantity_query)))) {
    add_quantity(state.quantities, row);
  }
  for (std::size_t index = 0; index < dataset.client_count; ++index) {
    for (const std::string& id :
         TRY(client.query(fmt::format("SELECT id FROM receipts_{}", index)))) {
      state.receipts.insert(std::stoull(id));
    }
  }
  TRY(client.query("COMMIT"));
  for (const SqlTransactionRecord& transaction : client.history.transactions) {
    if (transaction.server_id.empty()) continue;
    TRY(expect_no_rows(
        client, fmt::format("SELECT pg_xact_status('{}') EXCEPT SELECT '{}'", transaction.server_id,
                            state.receipts.contains(transaction.id) ? "committed" : "aborted")));
  }
  return state;
}

}  // namespace quorate::simulation
