// The memory and time that a short statement can make a routine, or its binding, consume.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "tests/sql/support/local_database.h"

namespace quorate {
namespace {

// Replaces {0} in pattern by each index below count.
std::string repeat_pattern(std::string_view pattern, int count) {
  std::string text;
  for (int index = 0; index < count; ++index) {
    text += fmt::format(fmt::runtime(pattern), index);
  }
  return text;
}

class RoutineLimitsTest : public testing::Test {
 protected:
  // Calls a function with body at 80 levels. {} in body is the recursive call.
  PostgresResult run_recursion(std::string_view body) {
    database_.query_column(
        fmt::format("CREATE OR REPLACE FUNCTION descend(n int, argument text) RETURNS void "
                    "LANGUAGE plpgsql AS $${}$$",
                    fmt::format(fmt::runtime(body),
                                "IF n > 0 THEN PERFORM descend(n - 1, argument); END IF;")));
    return database_.execute("SELECT descend(80, repeat('x', 10000000))");
  }

  LocalDatabase database_;
};

TEST_F(RoutineLimitsTest, AllLevelsShareOneMemoryLimit) {
  for (const char* body : {
           "DECLARE copy text; BEGIN SELECT argument || n INTO copy; {} END",
           "DECLARE items int[] := ARRAY[1]; BEGIN items[700000] := 1; {} END",
           "BEGIN RAISE USING DETAIL = argument; EXCEPTION WHEN raise_exception THEN {} END",
           "DECLARE item text; BEGIN FOREACH item IN ARRAY (SELECT ARRAY['', argument || n]) LOOP "
           "{} EXIT; END LOOP; END",
           "BEGIN EXECUTE 'SELECT descend($1, $2), 1 IN (' || repeat('1,', 100000) || '1)' USING n "
           "- 1, argument; END",
       }) {
    EXPECT_EQ(run_recursion(body).sqlstate, "53200") << body;
  }
}

TEST_F(RoutineLimitsTest, ArgumentsOfRaiseCountWhileALaterOneRuns) {
  EXPECT_EQ(
      run_recursion(
          "BEGIN IF n > 0 THEN RAISE DEBUG '% %', argument, descend(n - 1, argument); END IF; END")
          .sqlstate,
      "53200");
}

TEST_F(RoutineLimitsTest, SharedArgumentCountsOnce) {
  EXPECT_EQ(run_recursion("DECLARE copy text := argument; BEGIN {} END").error_message, "");
}

TEST_F(RoutineLimitsTest, ExpansionOfDefaultsAndRowsIsLimited) {
  database_.query_column(repeat_pattern(
      "CREATE FUNCTION f{0}(n text DEFAULT '') RETURNS text LANGUAGE sql AS 'SELECT n';", 5));
  for (int level = 4; level > 0; --level) {
    database_.query_column(
        fmt::format("CREATE OR REPLACE FUNCTION f{}(n text DEFAULT concat({}'')) RETURNS text "
                    "LANGUAGE sql AS 'SELECT n'",
                    level, repeat_pattern(fmt::format("f{}(),", level - 1), 30)));
  }
  EXPECT_EQ(database_.execute("SELECT f2()").error_message, "");
  EXPECT_EQ(database_.execute("SELECT f4() WHERE false").sqlstate, "54001");
  database_.query_column(
      fmt::format("CREATE TABLE wide ({} id int)", repeat_pattern("c{0} int,", 1000)));
  EXPECT_EQ(database_
                .execute(fmt::format("DO $$DECLARE r wide; BEGIN PERFORM ARRAY[{} r]; END$$",
                                     repeat_pattern("r,", 1100)))
                .sqlstate,
            "54001");
}

TEST_F(RoutineLimitsTest, ListsAreLimited) {
  const auto declare_variables = [&](int count) {
    return database_.execute(
        fmt::format("DO $$DECLARE {} BEGIN END$$", repeat_pattern("v{0} int;", count)));
  };
  database_.query_column("CREATE TABLE target (id int)");
  const auto merge_row = [&](int clause_count) {
    return database_.execute(
        "MERGE INTO target USING (SELECT 1) source ON false " +
        repeat_pattern("WHEN NOT MATCHED AND false THEN INSERT VALUES ({0})", clause_count));
  };
  EXPECT_EQ(merge_row(100).error_message, "");
  EXPECT_EQ(merge_row(101).sqlstate, "54001");
  EXPECT_EQ(database_
                .execute(fmt::format("DO $$BEGIN EXCEPTION WHEN {} others THEN END$$",
                                     repeat_pattern("others OR ", 10'000)))
                .sqlstate,
            "54001");
  EXPECT_EQ(declare_variables(5000).error_message, "");
  EXPECT_EQ(declare_variables(25'000).sqlstate, "54001");
  EXPECT_EQ(
      database_
          .execute(fmt::format("CREATE FUNCTION f() RETURNS int {} LANGUAGE sql AS 'SELECT 1'",
                               repeat_pattern("SET a.b{0} = 1 ", 257)))
          .sqlstate,
      "54000");
  EXPECT_EQ(database_
                .execute(fmt::format("SELECT 1 FROM json_to_record('{{}}') AS ({} id int)",
                                     repeat_pattern("c{0} int,", 1664)))
                .sqlstate,
            "54011");
}

}  // namespace
}  // namespace quorate
