// Corrupts valid input by seed. Whatever the response is, it must be well-formed, and the server
// must release the connection and go on serving others.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "tests/pgwire/scripts.h"
#include "tests/pgwire/test_server.h"

namespace quorate::pgwire {
namespace {

constexpr unsigned kSeedCount = 3000;

void corrupt_bytes(std::string& bytes, std::mt19937& random) {
  const std::size_t offset = random() % (bytes.size() + 1);
  const std::array<std::int64_t, 6> boundary_values = {0, 1, -1, -2, INT32_MAX, INT32_MIN};
  switch (random() % 5) {
    case 0:
      bytes.replace(offset, 1, 1, static_cast<char>(random()));
      break;
    case 1:
      bytes.erase(offset, 1 + random() % 8);
      break;
    case 2:
      bytes.insert(offset, bytes.substr(random() % (bytes.size() + 1), random() % 16));
      break;
    case 3:
      bytes.replace(offset, 2, encode_int16(boundary_values.at(random() % 4)));
      break;
    default:
      bytes.replace(offset, 4, encode_int32(boundary_values.at(random() % 6)));
  }
}

// Corrupts, drops or repeats messages, and keeps their framing valid.
std::string corrupt_messages(std::string bytes, std::mt19937& random) {
  std::string corrupted;
  for (BackendMessage& message : take_messages(bytes)) {
    const auto choice = random() % 16;
    if (choice < 3) corrupt_bytes(message.body, random);
    if (choice != 3) corrupted += encode_message(message.type, message.body);
    if (choice == 4) corrupted += encode_message(message.type, message.body);
  }
  return corrupted;
}

void send_and_disconnect(TestClient client, std::string_view input, std::mt19937& random) {
  std::string response;
  while (!input.empty()) {
    const std::string_view segment = input.substr(0, 1 + random() % 200);
    input.remove_prefix(segment.size());
    response += client.exchange(segment);
  }
  EXPECT_THAT(response, testing::Not(testing::HasSubstr("XX000")));
  client.disconnect();
}

TEST(FuzzTest, CorruptSessionsAffectNoOtherConnection) {
  TestServer server;
  TestClient bystander = server.connect();
  std::vector<std::string> scripts = list_query_scripts();
  std::ranges::copy(list_copy_scripts(), std::back_inserter(scripts));
  for (unsigned seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    ASSERT_THAT(bystander.run_query(kScriptSchema), testing::EndsWith("C(INSERT 0 3) Z(I)"));
    std::mt19937 random(seed);
    std::string input;
    for (int index = 0; index < 4; ++index) {
      input += corrupt_messages(scripts[random() % scripts.size()], random);
    }
    if (seed % 4 == 0) corrupt_bytes(input, random);
    send_and_disconnect(server.connect(), input, random);
    EXPECT_EQ(server.server.get_connection_count(), 1);
  }
}

TEST(FuzzTest, CorruptStartupsNeverAuthenticate) {
  TestServer server;
  const std::string client_first = "n,,n=,r=nonce";
  const std::string startup =
      encode_startup({{"user", "depot"}, {"options", "-c a=b\\ c"}, {"_pq_.a", "b"}}) +
      encode_message('p', encode_string("SCRAM-SHA-256") + encode_int32(std::ssize(client_first)) +
                              client_first) +
      encode_message('p', "c=biws,r=nonce,p=AAAA");
  for (unsigned seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    std::string input = startup;
    corrupt_bytes(input, random);
    TestClient client = server.open_socket();
    EXPECT_THAT(client.exchange(input), testing::Not(testing::HasSubstr("R(0)")));
    client.disconnect();
    EXPECT_EQ(server.server.get_connection_count(), 0);
  }
}

}  // namespace
}  // namespace quorate::pgwire
