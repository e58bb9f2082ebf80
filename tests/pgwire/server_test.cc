#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/pgwire/test_server.h"

namespace quorate::pgwire {
namespace {

using namespace std::chrono_literals;
using testing::EndsWith;
using testing::HasSubstr;

TEST(ServerTest, ListensOnlyWhileTransactionsAreAvailable) {
  TestServer server;
  TestClient client = server.connect();
  client.run_query("CREATE TABLE parcels (id int)");

  server.transactions.is_unavailable = true;
  server.loop.advance(20ms);
  EXPECT_FALSE(server.listener.is_open());
  EXPECT_EQ(client.run_query("INSERT INTO parcels VALUES (1)"), "E(57P03) Z(I)");

  server.transactions.is_unavailable = false;
  server.listener.is_address_in_use = true;
  server.loop.advance(100ms);
  server.listener.is_address_in_use = false;
  server.loop.advance(20ms);
  EXPECT_TRUE(server.listener.is_open());
  EXPECT_EQ(client.run_query("INSERT INTO parcels VALUES (1)"), "C(INSERT 0 1) Z(I)");
}

TEST(ServerTest, ReportsUnavailabilityInsteadOfAuthenticationOk) {
  TestServer server;
  TestClient client = server.open_socket();
  server.transactions.is_unavailable = true;
  EXPECT_EQ(client.log_in(), "R(12) E(FATAL 57P03)");
}

TEST(ServerTest, RefusesSessionsBeyondTheLimit) {
  ServerOptions options = kTestOptions;
  options.max_connections = 2;
  TestServer server(options);
  TestClient first = server.connect();
  const TestClient second = server.connect();
  EXPECT_THAT(server.open_socket().log_in(), EndsWith("E(FATAL 53300)"));
  first.send(encode_message('X'));
  EXPECT_TRUE(first.get_socket().is_closed);
  EXPECT_THAT(server.open_socket().log_in(), EndsWith("Z(I)"));
}

TEST(ServerTest, CancelsOnlyWithTheRightKey) {
  TestServer server;
  TestClient client = server.connect();
  std::string wrong_key = client.get_cancel_key();
  wrong_key.back() ^= 1;
  client.send(encode_query("SELECT pg_sleep(3600)"));

  EXPECT_EQ(server.open_socket().exchange(encode_packet(kCancelCode, wrong_key)), "");
  server.loop.advance(1s);
  EXPECT_EQ(client.exchange(""), "");

  EXPECT_EQ(server.open_socket().exchange(encode_packet(kCancelCode, client.get_cancel_key())), "");
  server.loop.advance(1s);
  EXPECT_THAT(client.exchange(""), EndsWith("E(57014) Z(I)"));
}

TEST(ServerTest, IgnoresACancelBetweenStatements) {
  TestServer server;
  TestClient client = server.connect();
  server.open_socket().send(encode_packet(kCancelCode, client.get_cancel_key()));
  EXPECT_THAT(client.run_query("SELECT 1"), HasSubstr("D(1)"));
}

TEST(ServerTest, EndsOnlyALongStatementWhenTheClientHangsUp) {
  TestServer server;
  TestClient observer = server.connect();
  observer.run_query("CREATE TABLE parcels (id int)");
  for (const int seconds : {0, 3600}) {
    TestClient client = server.connect();
    client.send(encode_query(
        fmt::format("SELECT pg_sleep({0}.1); INSERT INTO parcels VALUES ({0})", seconds)));
    client.get_socket().hang_up_handler();
    server.loop.advance(2s);
    EXPECT_EQ(server.server.get_connection_count(), 1);
  }
  EXPECT_THAT(observer.run_query("TABLE parcels"), HasSubstr("D(0) C(SELECT 1)"));
}

TEST(ServerTest, RollsBackWhenTheClientDisconnects) {
  TestServer server;
  TestClient observer = server.connect();
  observer.run_query("CREATE TABLE parcels (id int)");
  const std::string insert = encode_statement("INSERT INTO parcels VALUES (1)");
  for (const std::string& input :
       {encode_query("BEGIN; INSERT INTO parcels VALUES (1)"), insert, insert + kFlush,
        insert + encode_message('X'),
        encode_query("COPY parcels FROM STDIN") + encode_message('d', "1\n")}) {
    TestClient client = server.connect();
    client.send(input);
    client.disconnect();
  }
  EXPECT_THAT(observer.run_query("TABLE parcels"), HasSubstr("C(SELECT 0)"));
  EXPECT_EQ(server.server.get_connection_count(), 1);
}

TEST(ServerTest, ClosesAConnectionThatIsIdleInATransaction) {
  TestServer server;
  TestClient client = server.connect();
  client.run_query("SET idle_in_transaction_session_timeout = '1s'");
  server.loop.advance(10s);
  EXPECT_EQ(client.run_query("BEGIN"), "C(BEGIN) Z(T)");
  server.loop.advance(1s);
  EXPECT_EQ(client.exchange(""), "E(FATAL 25P03)");
}

TEST(ServerTest, IdleTimeoutStartsAtTheSyncAfterAFailedRequest) {
  TestServer server;
  TestClient client = server.connect();
  client.run_query("SET idle_session_timeout = '1s'");
  EXPECT_THAT(client.exchange(encode_parse("", "TABLE missing") + kFlush), HasSubstr("42P01"));
  server.loop.advance(10s);
  EXPECT_EQ(client.exchange(kSync), "Z(I)");
  server.loop.advance(1s);
  EXPECT_EQ(client.exchange(""), "E(FATAL 57P05)");
}

TEST(ServerTest, ShutdownEndsConnectionsAndAcknowledgesAStartedCommit) {
  TestServer server;
  TestClient idle = server.connect();
  TestClient sleeping = server.connect();
  TestClient committing = server.connect();
  idle.run_query("CREATE TABLE parcels (id int)");
  sleeping.send(encode_query("SELECT pg_sleep(3600)"));
  server.transactions.before_commit = [] { sleep_fiber(1s); };
  committing.send(encode_query("INSERT INTO parcels VALUES (1)"));

  server.server.shut_down();
  server.loop.advance(2s);

  EXPECT_EQ(idle.exchange(""), "E(FATAL 57P01)");
  EXPECT_THAT(sleeping.exchange(""), EndsWith("E(FATAL 57P01)"));
  EXPECT_EQ(committing.exchange(""), "C(INSERT 0 1) Z(I) E(FATAL 57P01)");
  EXPECT_FALSE(server.listener.is_open());
  EXPECT_EQ(server.server.get_connection_count(), 0);
}

}  // namespace
}  // namespace quorate::pgwire
