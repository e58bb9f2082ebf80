#include "tests/sql/session/session_fixture.h"

namespace quorate {
namespace {

class TableWriterTest : public SessionFixture {
 protected:
  TableWriterTest() {
    session_.run_statements(
        "CREATE TABLE documents (id int PRIMARY KEY, title text UNIQUE, version int, body text);"
        "INSERT INTO documents VALUES (1, 'a', 1, repeat('x', 20000))");
  }

  std::uint64_t count_written_keys(std::string_view sql) {
    const std::uint64_t initial_count = writer_.written_key_count;
    session_.run_statements(sql);
    return writer_.written_key_count - initial_count;
  }
};

TEST_F(TableWriterTest, UpdateWritesNoUnchangedIndexOrOverflowValue) {
  EXPECT_EQ(count_written_keys("UPDATE documents SET version = 2"), 1);
  EXPECT_EQ(count_written_keys("UPDATE documents SET title = 'a'"), 1);
  EXPECT_EQ(count_written_keys("UPDATE documents SET title = 'b'"), 3);
  EXPECT_EQ(count_written_keys("UPDATE documents SET id = 2"), 3);
  EXPECT_THAT(session_.select_rows("SELECT id, length(body) FROM documents WHERE title = 'b'"),
              has_responses("2|20000"));
}

TEST_F(TableWriterTest, OverflowChunksAreFreed) {
  session_.run_statements("DELETE FROM documents");
  const std::size_t empty_count = writer_.count_entries();
  for (const char* sql : {"UPDATE documents SET body = 'short'",
                          "ALTER TABLE documents DROP body; UPDATE documents SET version = 2"}) {
    session_.run_statements("INSERT INTO documents VALUES (1, 'a', 1, repeat('x', 20000))");
    session_.run_statements(sql);
    // The row and its index entry.
    EXPECT_EQ(writer_.count_entries(), empty_count + 2) << sql;
    session_.run_statements("DELETE FROM documents");
  }
}

TEST_F(TableWriterTest, ValuesOfEverySizeAroundTheEntryLimitRoundTrip) {
  session_.run_statements(
      "INSERT INTO documents SELECT size, NULL, 0, repeat('y', size) "
      "FROM generate_series(2600, 2700) size");
  EXPECT_THAT(session_.select_rows("SELECT count(*) FROM documents WHERE body = repeat('y', id)"),
              has_responses("101"));
}

TEST_F(TableWriterTest, OversizedKeyIsRejected) {
  EXPECT_THAT(session_.execute_query("UPDATE documents SET title = repeat('t', 3000)"),
              has_responses("ERROR 54000"));
}

TEST_F(TableWriterTest, ConcurrentDuplicatesOfAUniqueKeyConflict) {
  session_.run_statements("BEGIN; INSERT INTO documents VALUES (2, 'same')");
  peer_.run_statements("INSERT INTO documents VALUES (3, 'same')");
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("ERROR 40001"));
}

TEST_F(TableWriterTest, RowLockThroughACoveringIndexConflictsWithAnUpdate) {
  session_.run_statements("BEGIN; SELECT id FROM documents WHERE title = 'a' FOR UPDATE");
  peer_.run_statements("UPDATE documents SET version = 2");
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("ERROR 40001"));
}

TEST_F(TableWriterTest, HiddenRowIdsOfConcurrentSessionsAreDistinct) {
  session_.run_statements("CREATE TABLE log (note text)");
  TestSession neighbor(database_);
  for (TestSession* session : {&session_, &neighbor, &peer_}) {
    // They all write one leaf.
    session->run_statements("SET quorate.on_conflict = replay");
    session->run_statements("BEGIN; INSERT INTO log VALUES ('a'), ('a')");
  }
  for (TestSession* session : {&session_, &neighbor, &peer_}) {
    session->run_statements("COMMIT");
  }
  EXPECT_THAT(session_.select_rows("SELECT count(*) FROM log"), has_responses("6"));
}

}  // namespace
}  // namespace quorate
