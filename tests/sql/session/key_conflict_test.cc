// These transactions conflict by key, although they share a leaf.

#include "tests/sql/session/session_fixture.h"

namespace quorate {
namespace {

class KeyConflictTest : public SessionFixture {
 protected:
  KeyConflictTest() {
    session_.run_statements("CREATE TABLE scans (id bigserial PRIMARY KEY, weight int)");
    session_.run_statements("INSERT INTO scans (weight) VALUES (0), (0)");
  }
};

TEST_F(KeyConflictTest, RemoteApplyPlacesAGeneratedKey) {
  session_.run_statements(
      "BEGIN; SET LOCAL synchronous_commit = remote_apply; INSERT INTO scans (weight) VALUES (1)");
  peer_.run_statements("INSERT INTO scans (weight) VALUES (2)");
  writer_.waits_for_replication = false;
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("COMMIT"));
  EXPECT_THAT(peer_.select_rows("SELECT sum(weight) FROM scans"), has_responses("3"));
}

TEST_F(KeyConflictTest, SerializableReadOnlyFailsOnlyIfItsRowHasChanged) {
  for (const auto& [id, response] : {std::pair(2, "COMMIT"), std::pair(1, "ERROR 40001")}) {
    session_.run_statements(
        "BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY; SELECT weight FROM scans WHERE id = 1");
    peer_.run_statements(fmt::format("UPDATE scans SET weight = 9 WHERE id = {}", id));
    EXPECT_THAT(session_.execute_query("COMMIT"), has_responses(response));
  }
}

}  // namespace
}  // namespace quorate
