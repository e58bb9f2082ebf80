#include <gmock/gmock.h>

#include "tests/sql/support/local_database.h"

namespace quorate {
namespace {

using testing::ElementsAre;

TEST(RoleCommandsTest, RoleChangesOnlyItsOwnPassword) {
  LocalDatabase database;
  database.query_column("CREATE USER depot; SET ROLE depot");
  for (const std::string name : {"depot", "CURRENT_USER", "CURRENT_ROLE"}) {
    for (const char* options :
         {"REPLICATION", "NOREPLICATION", "PASSWORD 'a' REPLICATION", "SUPERUSER", "NOLOGIN"}) {
      EXPECT_EQ(database.execute("ALTER ROLE " + name + " " + options).sqlstate, "42501")
          << options;
    }
    EXPECT_EQ(database.execute("ALTER ROLE " + name + " PASSWORD 'a'").error_message, "");
  }
  EXPECT_EQ(database.execute("ALTER ROLE SESSION_USER PASSWORD 'a'").sqlstate, "42501");
  EXPECT_EQ(database.execute("ALTER ROLE SESSION_USER SET work_mem = '1MB'").sqlstate, "42501");
}

TEST(RoleCommandsTest, SessionUserIsNotTheCurrentRole) {
  LocalDatabase database;
  database.query_column(R"(
      CREATE ROLE admins SUPERUSER;
      SET ROLE admins;
      CREATE SCHEMA AUTHORIZATION SESSION_USER;
      ALTER ROLE SESSION_USER SET work_mem = '1MB')");
  EXPECT_THAT(
      database.query_column("SELECT count(*) FROM pg_namespace WHERE nspname = session_user"),
      ElementsAre("1"));
  EXPECT_THAT(
      database.query_column(
          "SELECT rolname <> current_user FROM pg_db_role_setting JOIN pg_roles ON oid = setrole"),
      ElementsAre("t"));
  // The role of this session is that of the cluster file.
  EXPECT_EQ(database.execute("ALTER ROLE SESSION_USER NOSUPERUSER").sqlstate, "42939");
}

TEST(RoleCommandsTest, StoredSettingHasASizeLimit) {
  LocalDatabase database;
  const auto store_value = [&](std::size_t byte_count) {
    return database.execute("ALTER ROLE ALL SET test.name = '" + std::string(byte_count, 'x') +
                            "'");
  };
  EXPECT_EQ(store_value(65536).error_message, "");
  EXPECT_EQ(store_value(65537).sqlstate, "54000");
}

}  // namespace
}  // namespace quorate
