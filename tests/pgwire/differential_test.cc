// Sends the same bytes to this server and to PostgreSQL, and compares the responses.

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <random>

#include "tests/pgwire/scripts.h"
#include "tests/pgwire/test_server.h"
#include "tests/support/postgres_server.h"

namespace quorate::pgwire {
namespace {

// Ends each script. It shows what the script has committed, and marks the end of the response.
const std::string kEpilogue = kSync + encode_query("ROLLBACK") +
                              encode_query("SELECT * FROM parcels ORDER BY id; SELECT 'end'");
constexpr std::string_view kLastResponses = "D(end) C(SELECT 1) Z(I)";

class DifferentialTest : public testing::Test {
 protected:
  DifferentialTest() { server_.transactions.repeats_one_shot_bodies = true; }

  void reset_tables() {
    ASSERT_EQ(postgres_.execute(kScriptSchema).sqlstate, "");
    client_.run_query(kScriptSchema);
  }

  void compare_responses(const std::string& script) {
    const std::string input = script + kEpilogue;
    EXPECT_EQ(client_.exchange(input), exchange_with_postgres(input)) << absl::CHexEscape(script);
  }

 private:
  std::string exchange_with_postgres(const std::string& input) {
    constexpr int kTimeoutMilliseconds = 60'000;
    pollfd socket{.fd = PQsocket(postgres_.get_handle()), .events = POLLIN};
    CHECK(write(socket.fd, input.data(), input.size()) == std::ssize(input));
    std::string bytes;
    std::string summary;
    while (!summary.ends_with(kLastResponses)) {
      std::array<char, 4096> buffer{};
      CHECK(poll(&socket, 1, kTimeoutMilliseconds) == 1, "PostgreSQL stalled after {}", summary);
      const ssize_t size = read(socket.fd, buffer.data(), buffer.size());
      CHECK(size > 0, "PostgreSQL disconnected after {}", summary);
      bytes.append(buffer.data(), static_cast<std::size_t>(size));
      std::string unparsed_bytes = bytes;
      summary = summarize_messages(take_messages(unparsed_bytes));
    }
    return summary;
  }

  TestServer server_;
  TestClient client_ = server_.connect();
  PostgresConnection postgres_ = PostgresServer::get_shared().connect();
};

TEST_F(DifferentialTest, QueryProtocols) {
  for (const std::string& script : list_query_scripts()) {
    reset_tables();
    compare_responses(script);
  }
}

TEST_F(DifferentialTest, CopyStatements) {
  for (const std::string& script : list_copy_scripts()) {
    reset_tables();
    compare_responses(script);
  }
}

TEST_F(DifferentialTest, RandomCopyData) {
  // Without ".", because data after an end-of-copy marker is an error only here.
  const std::vector<std::string> tokens = {",", ",", "\"", "\"", "\\", "\n", "\r\n", "\r",
                                           "N", "n", "x",  "4",  "1",  "ä",  " "};
  const std::vector<std::string> formats = {"(DELIMITER ',')", "(FORMAT csv)",
                                            "(FORMAT csv, ESCAPE '\\', NULL 'N')"};
  reset_tables();
  for (unsigned seed = 0; seed < 1500 && !HasFailure(); ++seed) {
    std::mt19937 random(seed);
    std::string data;
    for (auto token_count = random() % 10; token_count > 0; --token_count) {
      data += tokens[random() % tokens.size()];
    }
    const std::string& format = formats[seed % formats.size()];
    compare_responses(
        encode_query("BEGIN") +
        encode_copy_in("COPY notes (first, second) FROM STDIN " + format, data) +
        encode_query("COPY (SELECT first, second FROM notes ORDER BY id) TO STDOUT " + format));
  }
}

}  // namespace
}  // namespace quorate::pgwire
