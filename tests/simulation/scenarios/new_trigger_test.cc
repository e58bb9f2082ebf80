// C4: a transaction copies a table, and creates a trigger that copies its later rows.

#include "tests/simulation/scenarios/scenario.h"
#include "tests/simulation/sql/sql_writer.h"
#include "tests/support/test_session.h"

namespace quorate::simulation {
namespace {

class NewTriggerTest : public Scenario {
 protected:
  using Script = std::function<void(TestSession&)>;

  // The checks of a random seed would report the trees of the SQL tables as unreachable.
  void TearDown() override {}

  // Runs script in a new session of writer. The result becomes true when that session has ended.
  std::shared_ptr<const bool> start_session(NodeId writer, Script script) {
    auto has_ended = std::make_shared<bool>(false);
    SqlWriter& sql = get_sql_writer(*get_cluster().find_writer(writer));
    sql.sessions.spawn([&sql, has_ended, script = std::move(script)] {
      if (const auto session = TestSession::connect(sql.database, {.user_name = "quorate"})) {
        script(**session);
      } else {
        ADD_FAILURE() << session.error()->message;
      }
      *has_ended = true;
    });
    return has_ended;
  }

  Transcript execute_query(NodeId writer, std::string_view sql) {
    Transcript responses;
    const auto has_ended = start_session(
        writer, [&](TestSession& session) { responses = session.execute_query(sql); });
    wait_until([&] { return *has_ended; });
    return responses;
  }
};

TEST_F(NewTriggerTest, CopyConflictsWithAnInsertThatMissedTheTrigger) {
  ASSERT_EQ(execute_query(kWriterA, R"(
    CREATE TABLE originals (id int PRIMARY KEY);
    CREATE TABLE copies (id int PRIMARY KEY);
    CREATE FUNCTION copy_row() RETURNS trigger LANGUAGE plpgsql AS $$
      BEGIN INSERT INTO copies VALUES (NEW.id); RETURN NULL; END $$;
    INSERT INTO originals VALUES (1))")
                .back(),
            "INSERT 0 1");
  run_for(100ms);

  bool is_paused = false;
  const auto has_ended = start_session(kWriterA, [&](TestSession& session) {
    const Transcript responses = session.execute_query(R"(
      BEGIN ISOLATION LEVEL REPEATABLE READ;
      CREATE TRIGGER copy_rows AFTER INSERT ON originals FOR EACH ROW EXECUTE FUNCTION copy_row();
      INSERT INTO copies TABLE originals)");
    EXPECT_EQ(responses.back(), "INSERT 0 1");
    is_paused = true;
    while (is_paused) {
      sleep_fiber(100us);
    }
    EXPECT_EQ(session.execute_query("COMMIT").back(), "ERROR 40001");
  });
  wait_until([&] { return is_paused; });
  EXPECT_EQ(execute_query(kWriterB, "INSERT INTO originals VALUES (2)").back(), "INSERT 0 1");
  is_paused = false;
  wait_until([&] { return *has_ended; });
}

}  // namespace
}  // namespace quorate::simulation
