#include "tests/simulation/sql/hot_row_program.h"

#include <fmt/format.h>

namespace quorate::simulation {
namespace {

constexpr std::size_t kMaxAttemptCount = 30;

Result<void> increment_counter(SqlClient& client, std::string_view level, std::size_t id) {
  TRY(client.query(fmt::format("BEGIN ISOLATION LEVEL {}", level)));
  const std::string value =
      TRY(client.query(
              fmt::format("SELECT value + 1 FROM hot_counters WHERE id = {} FOR UPDATE", id)))
          .at(0);
  TRY(client.query(fmt::format("UPDATE hot_counters SET value = {} WHERE id = {}", value, id)));
  TRY(client.query(fmt::format("INSERT INTO hot_values VALUES ({}, {})", id, value)));
  TRY(client.query("COMMIT"));
  return {};
}

}  // namespace

Result<void> create_hot_rows(SqlClient& client) {
  for (const char* statement : {
           "CREATE TABLE hot_counters (id int PRIMARY KEY, value int)",
           "INSERT INTO hot_counters VALUES (0, 0), (1, 0)",
           "CREATE TABLE hot_values (id int, value int, PRIMARY KEY (id, value))",
       }) {
    TRY(client.query(statement));
  }
  return {};
}

Result<void> increment_hot_rows(SqlClient& client, const SqlDataset& /*dataset*/) {
  Random& random = client.random;
  const char* const level = random.draw_bool(0.7) ? "READ COMMITTED" : "REPEATABLE READ";
  TRY(client.set_conflict_policy("error"));
  std::size_t id = random.draw_index(2);
  for (std::size_t count = random.draw_size(1, kMaxAttemptCount); count > 0; --count) {
    Result<void> result = increment_counter(client, level, id);
    if (result) {
      id = random.draw_index(2);
      continue;
    }
    CHECK(client.query("ROLLBACK"));
    if (result.error()->code != ErrorCode::kSerializationFailure) return result;
  }
  return expect_no_rows(client,
                        "SELECT * FROM hot_counters c "
                        "WHERE value <> (SELECT count(*) FROM hot_values v WHERE v.id = c.id)");
}

}  // namespace quorate::simulation
