#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/pgwire/test_server.h"

namespace quorate::pgwire {
namespace {

using namespace std::chrono_literals;
using testing::EndsWith;
using testing::HasSubstr;

StartupParameters extend_parameters(const StartupParameters& additions) {
  StartupParameters parameters = kTestParameters;
  parameters.insert(parameters.end(), additions.begin(), additions.end());
  return parameters;
}

TEST(StartupTest, ReportsTheParametersThatClientsRequire) {
  TestServer server;
  const std::string response = server.open_socket().log_in(
      extend_parameters({{"application_name", "scanner"}, {"client_encoding", "'utf-8'"}}));
  for (const char* expected :
       {"R(12) R(0) K ", "S(server_version=15.", "S(client_encoding=UTF8)",
        "S(server_encoding=UTF8)", "S(IntervalStyle=postgres)", "S(DateStyle=ISO, MDY)",
        "S(default_transaction_read_only=off)", "S(in_hot_standby=off)", "S(integer_datetimes=on)",
        "S(standard_conforming_strings=on)", "S(TimeZone=UTC)", "S(application_name=scanner)",
        "S(is_superuser=on)", "S(session_authorization=depot)"}) {
    EXPECT_THAT(response, HasSubstr(expected));
  }
  EXPECT_THAT(response, EndsWith("Z(I)"));
}

TEST(StartupTest, AppliesCommandLineOptions) {
  TestServer server;
  TestClient client = server.open_socket();
  client.log_in(extend_parameters(
      {{"TimeZone", "Asia/Tokyo"},
       {"options",
        R"(-c quorate.max_retries=7  --application-name=a\ b -cTimeZone=Europe/Paris)"}}));
  EXPECT_THAT(client.run_query("SHOW quorate.max_retries"), HasSubstr("D(7)"));
  EXPECT_THAT(client.run_query("SHOW application_name"), HasSubstr("D(a b)"));
  EXPECT_THAT(client.run_query("SHOW TimeZone"), HasSubstr("D(Asia/Tokyo)"));
}

TEST(StartupTest, RejectsInvalidParameters) {
  TestServer server;
  const std::vector<std::pair<StartupParameters, std::string>> cases = {
      {{{"database", "freight"}}, "28000"},
      {{{"user", "depot"}}, "3D000"},
      {extend_parameters({{"options", "-x"}}), "42601"},
      {extend_parameters({{"options", "-c name"}}), "42601"},
      {extend_parameters({{"no_such_setting", "1"}}), "42704"},
      {extend_parameters({{"replication", "true"}}), "0A000"},
      {extend_parameters({{"application_name", "\xFF"}}), "22021"}};
  for (const auto& [parameters, sqlstate] : cases) {
    TestClient client = server.open_socket();
    EXPECT_THAT(client.log_in(parameters), EndsWith("E(FATAL " + sqlstate + ")"));
    EXPECT_TRUE(client.get_socket().is_closed);
  }
}

TEST(StartupTest, AnswersAWrongPasswordAndAnUnknownUserAlike) {
  TestServer server;
  EXPECT_EQ(server.open_socket().log_in(kTestParameters, "wrong"), "E(FATAL 28P01)");
  EXPECT_EQ(server.open_socket().log_in({{"user", "stranger"}, {"database", "freight"}}),
            "E(FATAL 28P01)");
  EXPECT_EQ(server.server.get_connection_count(), 0);
}

TEST(StartupTest, ExecutesNothingBeforeAuthentication) {
  TestServer server;
  EXPECT_EQ(server.open_socket().exchange(encode_startup(kTestParameters) +
                                          encode_query("CREATE TABLE parcels (id int)")),
            "R(10) E(FATAL 08P01)");
  EXPECT_EQ(server.connect().run_query("TABLE parcels"), "E(42P01) Z(I)");
}

TEST(StartupTest, LimitsMessageSizesBeforeAuthentication) {
  TestServer server;
  EXPECT_EQ(server.open_socket().exchange("GET / HTTP/1.1\r\n"), "E(FATAL 08P01)");
  EXPECT_EQ(server.open_socket().exchange(encode_int32(3)), "E(FATAL 08P01)");
  EXPECT_EQ(
      server.open_socket().exchange(encode_startup(kTestParameters) + "Q" + encode_int32(20'000)),
      "R(10) E(FATAL 08P01)");
}

TEST(StartupTest, NegotiatesNewerMinorVersionsAndExtensions) {
  TestServer server;
  TestClient client = server.open_socket();
  client.send(encode_startup(extend_parameters({{"_pq_.feature", "on"}}), kVersion30 + 2));
  const std::vector<BackendMessage> messages = client.receive();
  ASSERT_EQ(messages.size(), 2);
  EXPECT_EQ(messages[0].type, 'v');
  EXPECT_EQ(messages[0].body,
            encode_int32(kVersion30) + encode_int32(1) + encode_string("_pq_.feature"));
  EXPECT_EQ(server.open_socket().exchange(encode_startup(kTestParameters, 2U << 16U)),
            "E(FATAL 0A000)");
}

TEST(StartupTest, RefusesEachUnavailableEncryptionOnce) {
  TestServer server;
  for (const bool repeats_request : {false, true}) {
    TestClient client = server.open_socket();
    client.send(encode_packet(kGssCode) + encode_packet(kSslCode));
    EXPECT_EQ(std::exchange(client.get_socket().to_client, {}), "NN");
    if (repeats_request) {
      EXPECT_EQ(client.exchange(encode_packet(kSslCode)), "E(FATAL 0A000)");
    } else {
      EXPECT_THAT(client.log_in(), EndsWith("Z(I)"));
    }
  }
}

TEST(StartupTest, RequiresTlsIfConfigured) {
  ServerOptions options = kTestOptions;
  options.requires_tls = true;
  TestServer server(options);
  EXPECT_EQ(server.open_socket().log_in(), "E(FATAL 28000)");

  TestClient client = server.open_socket();
  client.get_socket().supports_tls = true;
  client.send(encode_packet(kSslCode));
  EXPECT_EQ(std::exchange(client.get_socket().to_client, {}), "S");
  EXPECT_TRUE(client.get_socket().is_encrypted);
  EXPECT_THAT(client.log_in(), EndsWith("Z(I)"));
}

TEST(StartupTest, RejectsPlaintextBetweenSslRequestAndHandshake) {
  TestServer server;
  TestClient client = server.open_socket();
  client.get_socket().supports_tls = true;
  EXPECT_EQ(client.exchange(encode_packet(kSslCode) + encode_startup(kTestParameters)),
            "E(FATAL 08P01)");
}

TEST(StartupTest, TimeoutCoversTheWholeStartupAndNothingAfterIt) {
  TestServer server;
  TestClient authenticated_client = server.connect();
  TestClient slow_client = server.open_socket();
  for (const char byte : encode_startup(kTestParameters).substr(0, 6)) {
    EXPECT_FALSE(slow_client.get_socket().is_closed);
    slow_client.send({&byte, 1});
    server.loop.advance(10s);
  }
  EXPECT_EQ(slow_client.exchange(""), "E(FATAL 57014)");
  EXPECT_THAT(authenticated_client.run_query("SELECT 1"), HasSubstr("D(1)"));
}

}  // namespace
}  // namespace quorate::pgwire
