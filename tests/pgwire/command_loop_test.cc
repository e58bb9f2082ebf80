#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "pgwire/limits.h"
#include "tests/pgwire/test_server.h"

namespace quorate::pgwire {
namespace {

using namespace std::chrono_literals;
using testing::EndsWith;
using testing::HasSubstr;

class CommandLoopTest : public testing::Test {
 protected:
  CommandLoopTest() {
    client_.run_query("CREATE TABLE parcels (id int PRIMARY KEY, label text)");
    client_.exchange(encode_parse("add", "INSERT INTO parcels VALUES ($1, $2) RETURNING id") +
                     kSync);
  }

  static std::string encode_insert(int id, const std::string& label = "") {
    return encode_bind({.statement = "add", .parameters = {std::to_string(id), label}}) +
           encode_execute();
  }

  TestServer server_;
  TestClient client_ = server_.connect();
};

constexpr const char* kTwoInserts = "2 D(1) C(INSERT 0 1) 2 D(2) C(INSERT 0 1) Z(I)";

TEST_F(CommandLoopTest, APipelineTakesOneReadAndOneWrite) {
  MemorySocket& socket = client_.get_socket();
  socket.read_count = socket.write_count = 0;
  EXPECT_EQ(client_.exchange(encode_insert(1) + encode_insert(2) + kSync), kTwoInserts);
  EXPECT_EQ(socket.read_count, 1);
  EXPECT_EQ(socket.write_count, 1);
}

TEST_F(CommandLoopTest, APipelineInManySegmentsIsReExecutedAfterAConflict) {
  server_.transactions.forced_conflict_count = 2;
  for (const char byte : encode_insert(1) + encode_insert(2) + kSync) {
    client_.send({&byte, 1});
  }
  EXPECT_EQ(client_.exchange(""), kTwoInserts);
  EXPECT_EQ(server_.transactions.forced_conflict_count, 0);
}

TEST_F(CommandLoopTest, AFlushWhoseSyncHasArrivedKeepsThePipelineOneShot) {
  server_.transactions.forced_conflict_count = 1;
  EXPECT_EQ(client_.exchange(encode_insert(1) + kFlush + encode_insert(2) + kFlush + kSync),
            kTwoInserts);
}

TEST_F(CommandLoopTest, AFlushFindsASyncBeyondTheReadBuffer) {
  server_.transactions.forced_conflict_count = 1;
  const std::string label(100'000, 'x');
  EXPECT_EQ(client_.exchange(encode_insert(1) + kFlush + encode_insert(2, label) + kSync),
            kTwoInserts);
}

TEST_F(CommandLoopTest, AFlushDoesNotWaitForAnIncompleteMessage) {
  const std::string insert = encode_insert(2, std::string(100'000, 'x'));
  EXPECT_EQ(client_.exchange(encode_insert(1) + kFlush + insert.substr(0, 50'000)),
            "2 D(1) C(INSERT 0 1)");
  EXPECT_EQ(client_.exchange(insert.substr(50'000) + kSync), "2 D(2) C(INSERT 0 1) Z(I)");
}

TEST_F(CommandLoopTest, AFlushSendsResultsAndMakesThePipelineInteractive) {
  server_.transactions.forced_conflict_count = 1;
  EXPECT_EQ(client_.exchange(encode_insert(1) + kFlush), "2 D(1) C(INSERT 0 1)");
  EXPECT_EQ(client_.exchange(kSync), "E(40001) Z(I)");
}

TEST_F(CommandLoopTest, WithholdsLargeOutputUntilTheCommit) {
  server_.transactions.before_commit = [] { sleep_fiber(1s); };
  EXPECT_EQ(client_.run_query(
                "INSERT INTO parcels SELECT n FROM generate_series(1, 20000) n RETURNING id"),
            "");
  server_.loop.advance(1s);
  EXPECT_THAT(client_.exchange(""), EndsWith("D(20000) C(INSERT 0 20000) Z(I)"));
}

TEST_F(CommandLoopTest, APipelineAboveTheBatchLimitStaysAtomic) {
  const std::string label(kMebibyte, 'x');
  std::string pipeline;
  for (int id = 0; pipeline.size() < kMaxBatchBytes + 2 * kMebibyte; ++id) {
    pipeline += encode_insert(id, label);
  }
  EXPECT_THAT(client_.exchange(pipeline + encode_insert(0) + kSync), EndsWith("E(23505) Z(I)"));
  EXPECT_THAT(client_.run_query("SELECT count(*) FROM parcels"), HasSubstr("D(0)"));
  EXPECT_THAT(client_.exchange(pipeline + kSync), EndsWith("C(INSERT 0 1) Z(I)"));
  EXPECT_THAT(client_.run_query("SELECT count(*) FROM parcels"), HasSubstr("D(18)"));
}

TEST_F(CommandLoopTest, AClientThatDoesNotReadSuspendsOnlyItsOwnQuery) {
  MemorySocket& socket = client_.get_socket();
  socket.client_buffer_bytes = 1;
  client_.run_query("BEGIN");
  client_.send(encode_query("SELECT n FROM generate_series(1, 100000) n"));
  EXPECT_LT(socket.to_client.size(), 100'000);
  EXPECT_THAT(server_.connect().run_query("SELECT 1"), HasSubstr("D(1)"));
  EXPECT_THAT(client_.exchange(""), EndsWith("D(100000) C(SELECT 100000) Z(T)"));
}

TEST_F(CommandLoopTest, AMalformedRequestAbortsItsPipelineOnly) {
  EXPECT_EQ(
      client_.exchange(encode_insert(1) + encode_message('B', "x") + encode_insert(2) + kSync),
      "2 D(1) C(INSERT 0 1) E(08P01) Z(I)");
  EXPECT_EQ(client_.exchange(encode_insert(1) + encode_insert(2) + kSync), kTwoInserts);
}

TEST_F(CommandLoopTest, AnInvalidHeaderEndsTheConnection) {
  for (const std::string& header :
       {encode_message('?'), "Q" + encode_int32(3), "Q" + encode_int32(-1),
        "Q" + encode_int32(kMaxMessageBytes + 1), "S" + encode_int32(kMaxSmallMessageBytes + 1)}) {
    TestClient client = server_.connect();
    EXPECT_EQ(client.exchange(header), "E(FATAL 08P01)");
    EXPECT_TRUE(client.get_socket().is_closed);
  }
}

TEST_F(CommandLoopTest, RefusesFunctionCalls) {
  EXPECT_EQ(client_.exchange(encode_message('F', encode_int32(1))), "E(0A000) Z(I)");
}

TEST_F(CommandLoopTest, ErrorsCarryTheirFields) {
  EXPECT_EQ(client_.expect_error(encode_query("SELECT 'äö', missing")).get_field('P'), "14");

  const BackendMessage error = client_.expect_error(encode_insert(1) + encode_insert(1) + kSync);
  EXPECT_EQ(error.get_field('V'), "ERROR");
  EXPECT_EQ(error.get_field('D'), "Key (id)=(1) already exists.");
  EXPECT_EQ(error.get_field('s'), "public");
  EXPECT_EQ(error.get_field('t'), "parcels");
  EXPECT_EQ(error.get_field('n'), "parcels_pkey");
}

}  // namespace
}  // namespace quorate::pgwire
