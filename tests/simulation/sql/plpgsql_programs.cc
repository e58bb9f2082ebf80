#include "tests/simulation/sql/plpgsql_programs.h"

#include <fmt/format.h>

#include "tests/simulation/sql/session_programs.h"

namespace quorate::simulation {
namespace {

// The first update must be undone, and the others must take effect exactly once.
Result<void> transfer_in_do_block(SqlClient& client, const SqlDataset& dataset) {
  const std::size_t source = client.random.draw_index(dataset.account_count);
  const std::size_t target = client.random.draw_index(dataset.account_count);
  const std::size_t amount = client.random.draw_size(1, 4);
  return client.run_transaction([&]() -> Result<void> {
    TRY(client.write(fmt::format(R"(DO $$ DECLARE old_balance int; BEGIN
        BEGIN
          UPDATE accounts SET balance = balance + 7 WHERE id IN ({0}, {1} + 1);
          INSERT INTO accounts VALUES ({1}, 0);
        EXCEPTION WHEN deadlock_detected THEN RAISE;
        WHEN OTHERS THEN ASSERT SQLSTATE = '23505', SQLERRM;
        END;
        FOR step IN 1..{2} LOOP
          SELECT balance INTO STRICT old_balance FROM accounts WHERE id = {0} FOR UPDATE;
          UPDATE accounts SET balance = old_balance - 1 WHERE id = {0};
          EXECUTE 'UPDATE accounts SET balance = balance + 1 WHERE id = $1' USING {1};
        END LOOP;
      END $$)",
                                 source, target, amount)));
    return client.write(
        fmt::format("VALUES ('account {0}', -{2}), ('account {1}', {2})", source, target, amount));
  });
}

// While the trigger exists, the changes of each row of stock add up to its amount.
constexpr const char* kSchema = R"(
  CREATE ROLE teller;
  GRANT SELECT, UPDATE ON accounts TO teller;
  CREATE TABLE stock (id int PRIMARY KEY, amount int);
  CREATE TABLE stock_changes (id int, change int);
  CREATE FUNCTION audit_stock() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO stock_changes VALUES (NEW.id, NEW.amount - coalesce(OLD.amount, 0));
    RETURN NULL;
  END $$;
  CREATE FUNCTION add_to_account(account int, amount int) RETURNS int LANGUAGE sql AS
    'UPDATE accounts SET balance = balance + amount WHERE id = account RETURNING amount')";

constexpr const char* kSelectUnauditedStock = R"(
  SELECT * FROM stock WHERE EXISTS (SELECT FROM pg_trigger WHERE tgname = 'audit') AND
    amount IS DISTINCT FROM (SELECT sum(change) FROM stock_changes WHERE id = stock.id))";

// The function writes the table that its caller scans.
Result<void> transfer_in_function(SqlClient& client, const SqlDataset& dataset) {
  const std::size_t source = client.random.draw_index(dataset.account_count - 1);
  const std::size_t target = source + client.random.draw_index(2);
  return client.run_transaction([&] {
    return client.write(fmt::format(
        "SELECT 'account ' || id, add_to_account(id, CASE id WHEN {1} THEN 1 ELSE -1 END) "
        "FROM accounts WHERE id BETWEEN {0} AND {0} + 1",
        source, target));
  });
}

Result<void> change_stock(SqlClient& client, const SqlDataset& /*dataset*/) {
  const std::size_t id = client.random.draw_index(8);
  TRY(client.run_transaction([&] {
    return client.write(fmt::format(
        "INSERT INTO stock VALUES ({}, 1) ON CONFLICT (id) DO UPDATE SET amount = stock.amount + 1",
        id));
  }));
  return expect_no_rows(client, kSelectUnauditedStock);
}

// MERGE updates both accounts, and inserts or updates audited rows.
Result<void> merge_rows(SqlClient& client, const SqlDataset& dataset) {
  const std::size_t source = client.random.draw_index(dataset.account_count - 1);
  const std::size_t stock_id = client.random.draw_index(12);
  const bool switches_role = client.random.draw_bool(0.3);
  return client.run_transaction([&]() -> Result<void> {
    if (switches_role) TRY(client.write("SET LOCAL ROLE teller"));
    TRY(client.write(fmt::format(
        "MERGE INTO accounts USING (VALUES ({0}, -1), ({0} + 1, 1)) s (id, amount) ON accounts.id "
        "= s.id WHEN MATCHED THEN UPDATE SET balance = balance + amount",
        source)));
    if (switches_role) TRY(client.write("RESET ROLE"));
    TRY(client.write(fmt::format(
        "MERGE INTO stock USING generate_series({0}, {0} + 1) n ON id = n WHEN MATCHED THEN UPDATE "
        "SET amount = amount + 1 WHEN NOT MATCHED THEN INSERT VALUES (n, 1)",
        stock_id)));
    return client.write(
        fmt::format("VALUES ('account {}', -1), ('account {}', 1)", source, source + 1));
  });
}

// Each concurrent write must either be copied or fire the new trigger.
Result<void> replace_audit_trigger(SqlClient& client, const SqlDataset& /*dataset*/) {
  const std::size_t variant = client.random.draw_index(3);
  return client.run_transaction([&]() -> Result<void> {
    TRY(client.write("DROP TRIGGER IF EXISTS audit ON stock"));
    if (variant == 0) return {};
    TRY(
        client.write(fmt::format("CREATE CONSTRAINT TRIGGER audit AFTER INSERT OR UPDATE ON stock "
                                 "INITIALLY {} FOR EACH ROW EXECUTE FUNCTION audit_stock()",
                                 variant == 1 ? "IMMEDIATE" : "DEFERRED")));
    TRY(client.write("DELETE FROM stock_changes"));
    return client.write("INSERT INTO stock_changes TABLE stock");
  });
}

Result<void> create_tables(SqlClient& client, const SqlDataset& dataset) {
  TRY(get_sql_workload().create_tables(client, dataset));
  TRY(client.query(fmt::format("DO $schema$ BEGIN {}; END $schema$", kSchema)));
  return create_session_tables(client);
}

Result<void> verify_tables(SqlClient& client, const SqlDataset& dataset) {
  TRY(get_sql_workload().verify_tables(client, dataset));
  TRY(verify_session_tables(client));
  return expect_no_rows(client, kSelectUnauditedStock);
}

std::vector<SqlProgram> list_programs() {
  const std::span<const SqlProgram> sql_programs = get_sql_workload().programs;
  std::vector<SqlProgram> programs(sql_programs.begin(), sql_programs.end());
  programs.push_back({"transfer_in_do_block", transfer_in_do_block, 1, "23514"});
  programs.push_back({"transfer_in_function", transfer_in_function, 1, "23514"});
  programs.push_back({"change_stock", change_stock, 1, ""});
  programs.push_back({"merge_rows", merge_rows, 1, "23505 23514"});
  programs.push_back({"replace_audit_trigger", replace_audit_trigger, 0.3, ""});
  std::ranges::copy(get_session_programs(), std::back_inserter(programs));
  return programs;
}

}  // namespace

SqlWorkload get_plpgsql_workload() {
  static const std::vector<SqlProgram> kPrograms = list_programs();
  SqlWorkload workload = get_sql_workload();
  workload.programs = kPrograms;
  workload.create_tables = create_tables;
  workload.verify_tables = verify_tables;
  return workload;
}

}  // namespace quorate::simulation
