#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "tests/sql/session/session_fixture.h"

namespace quorate {
namespace {

class ImportedSnapshotTest : public SessionFixture {
 protected:
  ImportedSnapshotTest() {
    session_.run_statements(
        "CREATE USER depot REPLICATION; CREATE USER manager SUPERUSER;"
        "CREATE TABLE cards (id int); CREATE TABLE notes (id int); CREATE TABLE scans (id int);"
        "GRANT SELECT ON cards, scans TO depot; GRANT SELECT ON notes TO PUBLIC;"
        "CREATE FUNCTION get_one() RETURNS int STABLE LANGUAGE sql AS 'SELECT 1'");
    exporter_ =
        TestSession::connect(database_, {.user_name = "quorate", .is_replication = true}).value();
    const std::string row =
        exporter_
            ->select_rows("CREATE_REPLICATION_SLOT feed TEMPORARY LOGICAL pgoutput EXPORT_SNAPSHOT")
            .front();
    snapshot_name_ = std::vector<std::string>(absl::StrSplit(row, '|')).at(2);
    session_.run_statements(
        "REVOKE SELECT ON cards FROM depot; REVOKE SELECT ON notes FROM PUBLIC;"
        "REVOKE EXECUTE ON FUNCTION get_one FROM PUBLIC; ALTER ROLE depot NOREPLICATION;"
        "ALTER ROLE manager NOSUPERUSER; INSERT INTO scans VALUES (1)");
  }

  // Returns the last response.
  std::string execute_at_snapshot(std::string user_name, std::string_view sql) {
    TestSession importer(database_, {}, std::move(user_name));
    importer.run_statements("BEGIN");
    importer.run_statements(fmt::format("SET TRANSACTION SNAPSHOT '{}'", snapshot_name_));
    return importer.execute_query(sql).back();
  }

  std::unique_ptr<TestSession> exporter_;
  std::string snapshot_name_;
};

TEST_F(ImportedSnapshotTest, HasOldRowsAndCurrentPrivileges) {
  EXPECT_EQ(execute_at_snapshot("depot", "TABLE scans"), "SELECT 0");
  for (const std::string_view sql :
       {"TABLE cards", "TABLE notes", "SELECT get_one()", "SELECT pg_drop_replication_slot('feed')",
        "SELECT pg_advisory_xact_lock(1); TABLE cards"}) {
    EXPECT_EQ(execute_at_snapshot("depot", sql), "ERROR 42501") << sql;
  }
  EXPECT_EQ(execute_at_snapshot("manager", "TABLE cards"), "ERROR 42501");
  EXPECT_EQ(execute_at_snapshot("quorate", "SET ROLE depot; TABLE cards"), "ERROR 42501");
}

TEST_F(ImportedSnapshotTest, RequiresPrivilegeAtExportToo) {
  session_.run_statements(
      "CREATE USER courier; GRANT SELECT ON cards TO PUBLIC; GRANT SELECT ON scans TO courier;"
      "GRANT SELECT ON notes TO depot");
  EXPECT_EQ(execute_at_snapshot("depot", "TABLE cards"), "SELECT 0");
  EXPECT_EQ(execute_at_snapshot("depot", "TABLE notes"), "SELECT 0");
  EXPECT_EQ(execute_at_snapshot("courier", "TABLE cards"), "ERROR 42501");
  EXPECT_EQ(execute_at_snapshot("courier", "TABLE scans"), "ERROR 42501");
}

}  // namespace
}  // namespace quorate
