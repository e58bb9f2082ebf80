#include "sql/context/session_context.h"
#include "tests/sql/session/session_fixture.h"

namespace quorate {
namespace {

// Runs the statement arguments[0] with the parameter arguments[1], and returns its row count.
Result<Value> run_nested_statement(StatementContext& context, std::span<const Value> arguments) {
  auto& session = static_cast<SessionContext&>(context);
  const NestedStatement statement{
      .parsed = TRY(session.shared.statements.get_statement(arguments[0].get_string(),
                                                            std::array{get_oid(TypeId::kInt4)})),
      .parameters = arguments.subspan(1)};
  const NestedResult result = TRY(session.nested->execute_statement(
      statement, [](std::span<const Value>) -> Result<bool> { return true; }));
  return Value::from_integer(static_cast<std::int64_t>(result.row_count));
}

class NestedStatementTest : public SessionFixture {
 protected:
  NestedStatementTest() {
    database_.get_system_objects().add_function(
        {.name = "run_nested",
         .argument_types = {{TypeId::kText}, {TypeId::kInt4}},
         .result_type = {TypeId::kInt4},
         .is_volatile = true,
         .is_writing = true,
         .is_modifying = true,
         .evaluate = run_nested_statement});
    session_.run_statements(
        "CREATE TABLE depots (id int PRIMARY KEY, total int); INSERT INTO depots VALUES (1, 0), "
        "(2, 0);"
        "CREATE TABLE parcels (depot_id int REFERENCES depots ON DELETE CASCADE);"
        "INSERT INTO parcels VALUES (1), (1), (2)");
  }

  static constexpr std::string_view kIncrement =
      "SELECT run_nested('UPDATE depots SET total = total + 1 WHERE id = $1', 1)";
};

TEST_F(NestedStatementTest, WritingSelectIsReexecutedAndTakesEffectOnce) {
  run_before_commit([&] { peer_.run_statements("UPDATE depots SET total = 10"); });
  EXPECT_THAT(session_.execute_query(kIncrement), has_responses("1", "SELECT 1"));
  EXPECT_THAT(session_.select_rows("SELECT total FROM depots"), has_responses("11", "10"));
}

TEST_F(NestedStatementTest, ReplayRepeatsANestedWriteOnce) {
  session_.run_statements("SET quorate.on_conflict = replay");
  session_.run_statements(fmt::format("BEGIN; {}", kIncrement));
  peer_.run_statements("UPDATE depots SET total = 10");
  session_.run_statements("COMMIT");
  EXPECT_THAT(session_.select_rows("SELECT total FROM depots"), has_responses("11", "10"));
}

TEST_F(NestedStatementTest, EachStatementEnforcesItsOwnForeignKeys) {
  session_.run_statements("BEGIN ISOLATION LEVEL READ COMMITTED");
  EXPECT_THAT(session_.select_rows("SELECT run_nested('DELETE FROM depots WHERE id = $1', id), "
                                   "run_nested('TABLE parcels', 0) FROM generate_series(1, 2) id"),
              has_responses("1|1", "1|0"));
  EXPECT_THAT(session_.execute_query("SELECT run_nested('INSERT INTO parcels VALUES ($1)', 3), "
                                     "run_nested('INSERT INTO depots VALUES ($1)', 3)"),
              has_responses("ERROR 23503"));
}

TEST_F(NestedStatementTest, CallerKeepsItsPendingEvents) {
  session_.run_statements("DELETE FROM depots RETURNING run_nested('SELECT $1', id)");
  EXPECT_THAT(session_.select_rows("TABLE parcels"), has_responses());
}

TEST_F(NestedStatementTest, ScanPermitsReadsButAWritePermitsNoTable) {
  EXPECT_THAT(session_.select_rows(
                  "SELECT run_nested('SELECT FROM parcels WHERE depot_id = $1', id) FROM depots"),
              has_responses("2", "1"));
  for (const char* sql : {"SELECT run_nested('INSERT INTO depots VALUES ($1 + 2)', id) FROM depots",
                          "UPDATE depots SET total = run_nested('TABLE depots', 0)",
                          "SELECT run_nested('COMMIT', 0)"}) {
    EXPECT_THAT(session_.execute_query(sql), has_responses("ERROR 0A000")) << sql;
  }
}

TEST_F(NestedStatementTest, RecursionIsBounded) {
  constexpr std::string_view kCall = "SELECT run_nested(current_setting('app.sql'), 0)";
  // A deep expression in each statement reaches the limit of the stack before that of the depth.
  // AddressSanitizer makes each stack frame several times as large.
  constexpr int kDeepOperandCount = __has_feature(address_sanitizer) != 0 ? 300 : 900;
  for (const int operand_count : {0, kDeepOperandCount}) {
    std::string sql(kCall);
    for (int index = 0; index < operand_count; ++index) {
      sql += " + 1";
    }
    session_.run_statements(fmt::format("SET app.sql = $${}$$", sql));
    EXPECT_THAT(session_.execute_query(kCall), has_responses("ERROR 54001"));
  }
  EXPECT_THAT(session_.execute_query(kIncrement), has_responses("1", "SELECT 1"));
}

}  // namespace
}  // namespace quorate
