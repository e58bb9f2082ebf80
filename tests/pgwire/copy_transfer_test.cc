#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sql/copy/replayable_input.h"
#include "tests/pgwire/test_server.h"

namespace quorate::pgwire {
namespace {

using testing::HasSubstr;

class CopyTransferTest : public testing::Test {
 protected:
  CopyTransferTest() { client_.run_query("CREATE TABLE parcels (id int PRIMARY KEY, label text)"); }

  TestServer server_;
  TestClient client_ = server_.connect();
};

constexpr const char* kCopyIn = "COPY parcels FROM STDIN";

TEST_F(CopyTransferTest, AnAutocommitCopyIsReExecutedAfterAConflict) {
  server_.transactions.forced_conflict_count = 2;
  EXPECT_EQ(client_.run_query(kCopyIn), "G(text 2)");
  EXPECT_EQ(
      client_.exchange(encode_message('d', "1\ta\n2") + encode_message('d', "\tb\n") + kCopyDone),
      "C(COPY 2) Z(I)");

  server_.transactions.forced_conflict_count = 2;
  EXPECT_EQ(client_.exchange(encode_statement(kCopyIn) + kSync), "1 2 G(text 2)");
  EXPECT_EQ(client_.exchange(encode_message('d', "3\tc\n") + kCopyDone + kSync), "C(COPY 1) Z(I)");
  EXPECT_THAT(client_.run_query("TABLE parcels"), HasSubstr("D(1,a) D(2,b) D(3,c) C"));
}

TEST_F(CopyTransferTest, ACopyInATransactionBlockLosesAtTheCommit) {
  server_.transactions.forced_conflict_count = 1;
  client_.run_query("BEGIN");
  EXPECT_EQ(client_.exchange(encode_copy_in(kCopyIn, "1\ta\n")), "G(text 2) C(COPY 1) Z(T)");
  EXPECT_EQ(client_.run_query("COMMIT"), "E(40001) Z(I)");
}

TEST_F(CopyTransferTest, InputAboveTheReplayLimitStreamsInOneTransaction) {
  client_.run_query("CREATE TABLE weights (grams int)");
  const std::string line = std::string(1U << 20U, ' ') + "1\n";
  const std::size_t row_count = kMaxReplayableCopyBytes / line.size() + 2;
  for (const bool has_conflict : {true, false}) {
    server_.transactions.forced_conflict_count = has_conflict ? 1 : 0;
    client_.run_query("COPY weights FROM STDIN");
    for (std::size_t index = 0; index < row_count; ++index) {
      client_.send(encode_message('d', line));
    }
    EXPECT_EQ(client_.exchange(kCopyDone),
              has_conflict ? "E(40001) Z(I)" : fmt::format("C(COPY {}) Z(I)", row_count));
  }
  EXPECT_THAT(client_.run_query("SELECT sum(grams) FROM weights"),
              HasSubstr(fmt::format("D({})", row_count)));
}

TEST_F(CopyTransferTest, AConstraintViolationNamesItsLine) {
  const BackendMessage error = client_.expect_error(encode_copy_in(kCopyIn, "1\ta\n1\tb\n"));
  EXPECT_EQ(error.get_field('C'), "23505");
  EXPECT_EQ(error.get_field('W'), "COPY parcels, line 2: \"1\tb\"");
}

TEST_F(CopyTransferTest, AQueryDuringCopyInEndsTheConnection) {
  EXPECT_EQ(client_.exchange(encode_query(kCopyIn) + encode_query("SELECT 1")),
            "G(text 2) E(FATAL 08P01)");
}

TEST_F(CopyTransferTest, RefusesFilesAndProgramsOnTheServer) {
  EXPECT_EQ(client_.run_query("COPY parcels TO 'parcels.csv'"), "E(0A000) Z(I)");
  EXPECT_EQ(client_.run_query("COPY parcels FROM PROGRAM 'true'"), "E(0A000) Z(I)");
}

TEST_F(CopyTransferTest, AnExtendedCopyCommitsOnlyAtTheSyncAfterItsData) {
  const std::string data = encode_message('d', "1\ta\n") + kCopyDone;
  for (const std::string& early_message : {kSync, kFlush}) {
    EXPECT_EQ(client_.exchange(encode_statement(kCopyIn) + early_message), "1 2 G(text 2)");
    EXPECT_EQ(client_.exchange(data + encode_statement("INSERT INTO parcels VALUES (1)") + kSync),
              "C(COPY 1) 1 2 E(23505) Z(I)");
  }
  client_.exchange(encode_statement(kCopyIn) + kSync);
  EXPECT_EQ(client_.exchange(data + kFlush), "C(COPY 1)");
  TestClient observer = server_.connect();
  EXPECT_THAT(observer.run_query("TABLE parcels"), HasSubstr("C(SELECT 0)"));
  EXPECT_EQ(client_.exchange(kSync), "Z(I)");
  EXPECT_THAT(observer.run_query("TABLE parcels"), HasSubstr("C(SELECT 1)"));
}

TEST_F(CopyTransferTest, ACancelEndsABufferingCopyAtItsNextMessage) {
  EXPECT_EQ(client_.run_query(kCopyIn), "G(text 2)");
  server_.open_socket().send(encode_packet(kCancelCode, client_.get_cancel_key()));
  EXPECT_EQ(client_.exchange(encode_message('d', "1\ta\n")), "E(57014) Z(I)");
  client_.send(kCopyDone);
  EXPECT_EQ(client_.run_query(kCopyIn), "G(text 2)");
  EXPECT_EQ(client_.exchange(encode_message('d', "1\ta\n") + kCopyDone), "C(COPY 1) Z(I)");
}

TEST_F(CopyTransferTest, DataIsNotStoredInOtherColumnsAfterASchemaChange) {
  EXPECT_EQ(client_.run_query(kCopyIn), "G(text 2)");
  server_.connect().run_query("ALTER TABLE parcels DROP label, ADD sender text");
  EXPECT_EQ(client_.exchange(encode_message('d', "1\ta\n") + kCopyDone), "E(40001) Z(I)");
}

TEST_F(CopyTransferTest, AnExtendedCopyReportsItsCommitBeforeATermination) {
  client_.exchange(encode_statement(kCopyIn) + kSync);
  server_.transactions.before_commit = [&] { server_.server.shut_down(); };
  EXPECT_THAT(client_.exchange(encode_message('d', "1\ta\n") + kCopyDone + kSync),
              testing::StartsWith("C(COPY 1) Z(I)"));
}

TEST_F(CopyTransferTest, AnArrayWithOversizedTextFailsItsStatement) {
  const std::string query = "SELECT array_agg(1e-16000) FROM generate_series(1, 20000)";
  for (const std::string& sql : {query, "COPY (" + query + ") TO STDOUT"}) {
    EXPECT_EQ(client_.expect_error(encode_query(sql)).get_field('C'), "54000");
  }
  EXPECT_THAT(client_.run_query("SELECT 7"), HasSubstr("D(7)"));
}

}  // namespace
}  // namespace quorate::pgwire
