#include <fmt/format.h>

#include <array>

#include "tests/sql/session/lagging_session_fixture.h"

namespace quorate {
namespace {

// The engine gives each of these a meaning of its own.
constexpr std::array<std::string_view, 11> kEngineSqlstates = {"08006", "08007", "40000", "40001",
                                                               "40P01", "53200", "57014", "57P01",
                                                               "57P03", "72000", "XX001"};

class RaisedErrorTest : public LaggingSessionFixture {
 protected:
  RaisedErrorTest() {
    session_.run_statements(
        "CREATE TABLE orders (version int); INSERT INTO orders VALUES (0);"
        "CREATE FUNCTION check_version(expected int, code text) RETURNS int LANGUAGE plpgsql AS $$"
        "BEGIN IF (SELECT version FROM orders) <> expected THEN RAISE USING ERRCODE = code; END IF;"
        "RETURN expected; END $$");
    strong_reader_.run_statements("TABLE orders");
  }
};

TEST_F(RaisedErrorTest, IsReportedOnlyForCurrentData) {
  int version = 0;
  for (const std::string_view sqlstate : kEngineSqlstates) {
    TestSession(peer_database_, {{"quorate.read_consistency", "strong"}})
        .run_statements("TABLE orders");
    session_.run_statements(fmt::format("UPDATE orders SET version = {}", ++version));
    EXPECT_THAT(
        peer_.execute_query(fmt::format("SELECT check_version({}, '{}')", version, sqlstate)),
        has_responses(std::to_string(version), "SELECT 1"))
        << sqlstate;
  }
}

TEST_F(RaisedErrorTest, CanBeCaughtAndRaisedAgain) {
  for (const std::string_view sqlstate : kEngineSqlstates) {
    EXPECT_THAT(
        session_.execute_query(fmt::format(
            "DO $$ BEGIN PERFORM check_version(1, '{0}'); EXCEPTION WHEN SQLSTATE '{0}' "
            "THEN RAISE WARNING USING ERRCODE = SQLSTATE; RAISE; END $$",
            sqlstate)),
        has_responses(fmt::format("WARNING {}", sqlstate), fmt::format("ERROR {}", sqlstate)));
  }
}

TEST_F(RaisedErrorTest, OthersExcludesQueryCanceled) {
  EXPECT_THAT(session_.execute_query(
                  "DO $$ BEGIN RAISE query_canceled; EXCEPTION WHEN OTHERS THEN NULL; END $$"),
              has_responses("ERROR 57014"));
}

}  // namespace
}  // namespace quorate
