// The results of DO are compared with PostgreSQL in tests/sql/scripts/do_blocks.sql.

#include <absl/strings/str_split.h>

#include <random>

#include "sql/parser/plpgsql_parser.h"
#include "tests/sql/session/lagging_session_fixture.h"

namespace quorate {
namespace {

class DoBlockTest : public SessionFixture {
 protected:
  DoBlockTest() { session_.run_statements("CREATE TABLE counters AS SELECT 0 AS total"); }

  static std::string make_block(std::string_view statements) {
    return fmt::format("DO $$ DECLARE n int := 0; BEGIN {} END $$", statements);
  }
};

TEST_F(DoBlockTest, LoserIsReexecutedAndSendsItsNoticesOnce) {
  run_before_commit([&] { peer_.run_statements("UPDATE counters SET total = 10"); });
  EXPECT_THAT(session_.execute_query(make_block(R"(
      SELECT total + n + 1 INTO n FROM counters;
      RAISE DEBUG 'hidden'; RAISE NOTICE '%', n;
      BEGIN UPDATE counters SET total = -1; RAISE 'undone'; EXCEPTION WHEN OTHERS THEN NULL; END;
      UPDATE counters SET total = total + n;)")),
              has_responses("NOTICE 00000", "DO"));
  EXPECT_THAT(session_.select_rows("TABLE counters"), has_responses("21"));
}

TEST_F(DoBlockTest, ReplayRequiresTheSameResults) {
  session_.run_statements("SET quorate.on_conflict = replay");
  for (const auto& [statements, outcome, total] :
       {std::tuple("FOR i IN 1..2 LOOP UPDATE counters SET total = total + i; END LOOP;", "COMMIT",
                   "13"),
        {"n := total FROM counters; UPDATE counters SET total = n + 1;", "ERROR 40001", "23"},
        {"UPDATE counters SET total = 0; RAISE 'undone'; EXCEPTION WHEN OTHERS THEN UPDATE "
         "counters SET total = total + 1;",
         "ERROR 40001", "33"}}) {
    session_.run_statements("BEGIN; " + make_block(statements));
    peer_.run_statements("UPDATE counters SET total = total + 10");
    EXPECT_THAT(session_.execute_query("COMMIT"), has_responses(outcome)) << statements;
    EXPECT_THAT(session_.select_rows("TABLE counters"), has_responses(total));
  }
}

TEST_F(DoBlockTest, HandlerCatchesNoRestart) {
  loop_.run_on_fiber([&] {
    EXPECT_THAT(session_.execute_query(make_block(R"(
        PERFORM pg_advisory_xact_lock(1); UPDATE counters SET total = total + 1;
        EXCEPTION WHEN OTHERS OR serialization_failure THEN RAISE WARNING 'caught';)")),
                has_responses("DO"));
  });
  EXPECT_THAT(session_.select_rows("TABLE counters"), has_responses("1"));
}

TEST_F(DoBlockTest, EndlessLoopIsCancelled) {
  for (const char* body :
       {"LOOP END LOOP;",
        "LOOP BEGIN n := 1 / n; EXCEPTION WHEN OTHERS OR query_canceled THEN END; END LOOP;"}) {
    int check_count = 0;
    writer_.on_interrupt_check = [&] {
      if (++check_count != 1000) return;
      session_.get_session().interrupt(make_error(ErrorCode::kQueryCanceled, "canceled").value());
    };
    EXPECT_THAT(session_.execute_query(make_block(body)), has_responses("ERROR 57014"));
    writer_.on_interrupt_check = nullptr;
  }
}

TEST_F(DoBlockTest, FailureLeavesOnlyTheSavepointsOfTheClient) {
  session_.run_statements("BEGIN; UPDATE counters SET total = 1; SAVEPOINT first");
  EXPECT_THAT(session_.execute_query(make_block("UPDATE counters SET total = 2; BEGIN n := 1 / n; "
                                                "EXCEPTION WHEN no_data_found THEN END;")),
              has_responses("ERROR 22012"));
  EXPECT_EQ(session_.last_error.context, "PL/pgSQL function inline_code_block line 1");
  session_.run_statements("ROLLBACK TO first; COMMIT");
  EXPECT_THAT(session_.select_rows("TABLE counters"), has_responses("1"));
}

TEST_F(DoBlockTest, SizeAndDepthAreBounded) {
  for (const int depth : {plpgsql::kMaxBlockDepth, 100'000}) {
    std::string text;
    for (int level = 0; level < 2 * depth; ++level) {
      text += level < depth ? "BEGIN " : "END;";
    }
    EXPECT_THAT(session_.execute_query(make_block(text)), has_responses("ERROR 54001"));
  }
  EXPECT_THAT(session_.execute_query(make_block(std::string(plpgsql::kMaxProgramBytes, ' '))),
              has_responses("ERROR 54001"));
}

using StaleDoBlockTest = LaggingSessionFixture;

TEST_F(StaleDoBlockTest, HandledErrorDoesNotComeFromAStaleRow) {
  session_.run_statements(
      "CREATE TABLE jobs (id int PRIMARY KEY); CREATE TABLE failures (); INSERT INTO jobs VALUES "
      "(1)");
  session_.run_statements("TABLE jobs");
  peer_.run_statements("DELETE FROM jobs");
  session_.run_statements(R"(DO $$ BEGIN INSERT INTO jobs VALUES (2), (1);
      EXCEPTION WHEN unique_violation THEN INSERT INTO failures DEFAULT VALUES; END $$)");
  EXPECT_THAT(session_.select_rows("TABLE jobs"), has_responses("1", "2"));
}

TEST_F(DoBlockTest, LockingCursorRefusesARowThatHasChangedSinceOpen) {
  session_.run_statements(
      "CREATE TABLE jobs (id int PRIMARY KEY, total int);"
      "INSERT INTO jobs SELECT id, 0 FROM generate_series(1, 3) id");
  const auto run_loop = [&](std::string_view clauses, std::string_view body) {
    return session_.execute_query(
        fmt::format("DO $$ DECLARE c CURSOR FOR SELECT * FROM jobs ORDER BY id {}; "
                    "BEGIN FOR job IN c LOOP {}; END LOOP; END $$",
                    clauses, body));
  };
  constexpr std::string_view kUpdateCurrent = "UPDATE jobs SET total = total + 1 WHERE id = job.id";
  for (const char* clauses : {"FOR UPDATE", "LIMIT 2 FOR UPDATE SKIP LOCKED"}) {
    for (const char* body :
         {"UPDATE jobs SET total = total WHERE id = job.id + 1", "DELETE FROM jobs WHERE id = 2",
          "DELETE FROM jobs WHERE id = 2; INSERT INTO jobs VALUES (2, -1)"}) {
      EXPECT_THAT(run_loop(clauses, body), has_responses("ERROR 0A000")) << clauses << body;
    }
    EXPECT_THAT(run_loop(clauses, kUpdateCurrent), has_responses("DO")) << clauses;
  }
  EXPECT_THAT(run_loop("OFFSET 1 FOR UPDATE", "DELETE FROM jobs WHERE id = 3"),
              has_responses("ERROR 0A000"));
  EXPECT_THAT(run_loop("", "UPDATE jobs SET total = total"), has_responses("DO"));
  EXPECT_THAT(session_.select_rows("TABLE jobs ORDER BY id"), has_responses("1|2", "2|2", "3|1"));
}

TEST_F(DoBlockTest, ValueThatMayHaveLostItsDomainSelectsNoOverload) {
  session_.run_statements(R"(
      CREATE DOMAIN weight AS int;
      CREATE TABLE parcels AS SELECT 1::weight AS mass;
      CREATE FUNCTION describe(weight) RETURNS text LANGUAGE sql AS $$ SELECT 'weight' $$;
      CREATE FUNCTION describe(int) RETURNS text LANGUAGE sql AS $$ SELECT 'int' $$;
      CREATE FUNCTION copy_value(anyelement) RETURNS anyelement LANGUAGE sql AS 'SELECT $1';
      CREATE FUNCTION forward(anyelement) RETURNS text LANGUAGE plpgsql
        AS 'BEGIN RETURN describe($1); END')");
  for (const char* call :
       {"describe((ARRAY[mass])[1])", "describe((ARRAY[1::weight])[1])",
        "describe(unnest(ARRAY[mass]))", "describe(lag(mass) OVER ())",
        "describe(copy_value(mass))", "describe(copy_value(1::weight))", "forward(mass)"}) {
    EXPECT_THAT(session_.execute_query(fmt::format("SELECT {} FROM parcels", call)),
                testing::Contains("ERROR 42725"))
        << call;
  }
  EXPECT_THAT(session_.select_rows("SELECT describe(mass), describe(copy_value(mass)::weight), "
                                   "describe(1) FROM parcels"),
              has_responses("weight|weight|int"));
}

// libpg_query replaces the catalog with stubs, so an unexpected token can reach an untested path.
TEST_F(DoBlockTest, MutatedProgramsFailWithoutAnInternalError) {
  const std::vector<std::vector<std::string>> programs = {
      absl::StrSplit(
          "DECLARE a int := 1 ; b a %TYPE ; r RECORD ; t counters %ROWTYPE ; z ALIAS FOR a ; BEGIN "
          "SELECT 1 INTO STRICT r ; r.x := a ; a := t.total ; RETURN ; END",
          ' '),
      absl::StrSplit(
          "DECLARE c NO SCROLL CURSOR ( a int ) FOR SELECT 1 ; BEGIN OPEN c ( 1 ) ; FETCH c INTO a "
          "; MOVE c ; CLOSE c ; RETURN NEXT a ; RETURN QUERY SELECT ; END",
          ' '),
      absl::StrSplit(
          "DECLARE c CURSOR ( a int ) FOR SELECT a ; u refcursor ; b int ; BEGIN FOR r IN c ( a := "
          "1 ) LOOP OPEN u FOR EXECUTE 'SELECT' ; FETCH ABSOLUTE 1 FROM u INTO b ; END LOOP ; END",
          ' '),
      absl::StrSplit("<<l>> DECLARE a text ; BEGIN FOR i IN 1 .. 2 LOOP CASE i WHEN 1 THEN EXIT l "
                     "; END CASE ; END LOOP ; FOREACH a IN ARRAY '{}'::int[] LOOP END LOOP ; "
                     "EXECUTE 'SELECT' INTO l.a USING 1 ; END",
                     ' '),
      absl::StrSplit("DECLARE a text ; BEGIN RAISE NOTICE '%' , 1 USING HINT = a ; ASSERT true , a "
                     "; EXCEPTION WHEN SQLSTATE '22004' OR OTHERS THEN GET STACKED DIAGNOSTICS a = "
                     "MESSAGE_TEXT ; RAISE ; END",
                     ' ')};
  std::minstd_rand random(testing::UnitTest::GetInstance()->random_seed());
  const auto draw_element = [&](auto& elements) -> auto& {
    return elements[random() % std::size(elements)];
  };
  for (int round = 0; round < 4000; ++round) {
    std::vector<std::string> tokens = draw_element(programs);
    for (int count = 0; count <= round % 3; ++count) {
      draw_element(tokens) = random() % 3 == 0 ? "" : draw_element(draw_element(programs));
    }
    const std::string sql = fmt::format("DO $$ {} $$", fmt::join(tokens, " "));
    ASSERT_NE(session_.execute_query(sql).back(), "ERROR XX000") << sql;
  }
}

}  // namespace
}  // namespace quorate
