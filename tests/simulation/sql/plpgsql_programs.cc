#include "tests/simulation/sql/plpgsql_programs.h"

#include <fmt/format.h>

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
        EXCEPTION WHEN OTHERS THEN ASSERT SQLSTATE = '23505', SQLERRM;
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

std::vector<SqlProgram> list_programs() {
  const std::span<const SqlProgram> sql_programs = get_sql_workload().programs;
  std::vector<SqlProgram> programs(sql_programs.begin(), sql_programs.end());
  programs.push_back({"transfer_in_do_block", transfer_in_do_block, 1, "23514"});
  return programs;
}

}  // namespace

SqlWorkload get_plpgsql_workload() {
  static const std::vector<SqlProgram> kPrograms = list_programs();
  SqlWorkload workload = get_sql_workload();
  workload.programs = kPrograms;
  return workload;
}

}  // namespace quorate::simulation
