#include "tests/sql/session/session_fixture.h"

namespace quorate {
namespace {

using SessionContextTest = SessionFixture;

TEST_F(SessionContextTest, NoTwoTransactionsShareRandomValues) {
  session_.run_statements("CREATE TABLE tokens (token uuid DEFAULT gen_random_uuid())");
  constexpr std::string_view kInsert = "INSERT INTO tokens VALUES (DEFAULT), (DEFAULT)";
  for (TestSession* session : {&session_, &peer_}) {
    session->run_statements(kInsert);
    session->run_statements(fmt::format("{0}; COMMIT; {0}", kInsert));
    session->run_statements(fmt::format("BEGIN; {0}; COMMIT AND CHAIN; {0}; COMMIT", kInsert));
  }
  EXPECT_THAT(session_.select_rows("SELECT count(DISTINCT token) FROM tokens"),
              has_responses("20"));
}

}  // namespace
}  // namespace quorate
