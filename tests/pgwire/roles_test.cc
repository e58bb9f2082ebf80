#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/pgwire/test_server.h"

namespace quorate::pgwire {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;

class RolesTest : public testing::Test {
 protected:
  RolesTest() {
    run_as_superuser(R"(
      CREATE TABLE parcels (id serial PRIMARY KEY, weight int);
      CREATE VIEW parcel_count AS SELECT count(*) FROM parcels;
      CREATE USER clerk PASSWORD 'first')");
    EXPECT_THAT(clerk_.log_in(get_parameters("clerk"), "first"), HasSubstr("is_superuser=off"));
  }

  static StartupParameters get_parameters(const std::string& user) {
    return {{"user", user}, {"database", kTestOptions.database_name}};
  }

  std::string log_in(const std::string& user, const std::string& password) {
    return server_.open_socket().log_in(get_parameters(user), password);
  }

  void run_as_superuser(const std::string& sql) {
    EXPECT_THAT(superuser_.run_query(sql), Not(HasSubstr("E("))) << sql;
  }

  // Returns whether the clerk may run sql, which must have no other reason to fail.
  bool is_permitted(const std::string& sql) {
    const std::string response = clerk_.exchange(encode_copy_in(sql, ""));
    if (response.ends_with("E(42501) Z(I)")) return false;
    EXPECT_THAT(response, Not(HasSubstr("E("))) << sql;
    return true;
  }

  TestServer server_;
  TestClient superuser_ = server_.connect();
  TestClient clerk_ = server_.open_socket();
};

TEST_F(RolesTest, SetRoleIsReportedAndNeedsASuperuserLogin) {
  EXPECT_THAT(superuser_.run_query("SET ROLE clerk"), HasSubstr("is_superuser=off"));
  EXPECT_THAT(superuser_.run_query("DISCARD ALL"), HasSubstr("is_superuser=on"));
  run_as_superuser("CREATE ROLE auditor");
  EXPECT_TRUE(is_permitted("SET ROLE clerk"));
  EXPECT_TRUE(is_permitted("RESET ROLE"));
  EXPECT_FALSE(is_permitted("SET ROLE auditor"));
  EXPECT_FALSE(is_permitted(fmt::format(R"(SET ROLE "{}")", kTestOptions.user)));
  EXPECT_FALSE(is_permitted("SELECT set_config('role', 'auditor', true)"));
}

TEST_F(RolesTest, EachStatementNeedsExactlyItsPrivileges) {
  const std::vector<std::pair<std::string, std::vector<std::string>>> cases = {
      {"SELECT * FROM parcels", {"SELECT"}},
      {"SELECT (SELECT count(*) FROM parcels)", {"SELECT"}},
      {"EXPLAIN SELECT * FROM parcels", {"SELECT"}},
      {"DECLARE held CURSOR WITH HOLD FOR TABLE parcels; CLOSE held", {"SELECT"}},
      {"SELECT * FROM parcels FOR UPDATE", {"SELECT", "UPDATE"}},
      {"COPY parcels TO STDOUT", {"SELECT"}},
      {"COPY parcels FROM STDIN", {"INSERT"}},
      {"INSERT INTO parcels (weight) VALUES (1)", {"INSERT"}},
      {"INSERT INTO parcels (weight) VALUES (1) RETURNING id", {"INSERT", "SELECT"}},
      {"INSERT INTO parcels VALUES (1) ON CONFLICT (id) DO UPDATE SET weight = parcels.weight",
       {"INSERT", "SELECT", "UPDATE"}},
      {"INSERT INTO parcels (weight) VALUES (1) RETURNING 1", {"INSERT"}},
      {"UPDATE parcels SET weight = 2", {"UPDATE"}},
      {"UPDATE parcels SET weight = 2 RETURNING 1", {"UPDATE"}},
      {"UPDATE parcels SET weight = 2 RETURNING weight", {"SELECT", "UPDATE"}},
      {"UPDATE parcels p SET weight = 2 RETURNING (SELECT to_json(p))", {"SELECT", "UPDATE"}},
      {"UPDATE parcels SET weight = weight + 1", {"SELECT", "UPDATE"}},
      {"UPDATE parcels p SET weight = (SELECT p.id)", {"SELECT", "UPDATE"}},
      {"DELETE FROM parcels WHERE weight > 1", {"DELETE", "SELECT"}},
      {"WITH deleted AS (DELETE FROM parcels) SELECT 1", {"DELETE"}},
      {"MERGE INTO parcels USING (SELECT) s ON id < 0 WHEN MATCHED AND weight = 1 THEN DELETE "
       "WHEN MATCHED THEN UPDATE SET weight = 1 WHEN NOT MATCHED THEN INSERT VALUES (99)",
       {"DELETE", "INSERT", "SELECT", "UPDATE"}},
      {"TRUNCATE parcels", {"TRUNCATE"}}};
  for (const auto& [sql, privileges] : cases) {
    for (const std::string& missing : privileges) {
      run_as_superuser(
          fmt::format("GRANT ALL ON parcels TO clerk; REVOKE {} ON parcels FROM clerk", missing));
      EXPECT_FALSE(is_permitted(sql)) << sql << " without " << missing;
    }
    run_as_superuser(fmt::format("REVOKE ALL ON parcels FROM clerk; GRANT {} ON parcels TO clerk",
                                 fmt::join(privileges, ", ")));
    EXPECT_TRUE(is_permitted(sql)) << sql;
  }
}

TEST_F(RolesTest, ARevokeAppliesToPreparedStatements) {
  run_as_superuser("GRANT SELECT ON ALL TABLES IN SCHEMA public TO PUBLIC");
  const std::string execution = encode_bind({.statement = "read"}) + encode_execute() + kSync;
  EXPECT_EQ(clerk_.exchange(encode_parse("read", "TABLE parcels") + execution),
            "1 2 C(SELECT 0) Z(I)");
  run_as_superuser("REVOKE SELECT ON parcels FROM PUBLIC");
  EXPECT_THAT(clerk_.exchange(execution), EndsWith("E(42501) Z(I)"));
}

TEST_F(RolesTest, AViewReadsItsTablesWithTheOwnersPrivileges) {
  EXPECT_FALSE(is_permitted("TABLE parcel_count"));
  run_as_superuser("GRANT SELECT ON parcel_count TO clerk");
  EXPECT_TRUE(is_permitted("TABLE parcel_count"));
  EXPECT_FALSE(is_permitted("SELECT * FROM parcel_count, parcels"));
}

TEST_F(RolesTest, SequencesHaveTheirOwnPrivileges) {
  EXPECT_FALSE(is_permitted("SELECT nextval('parcels_id_seq')"));
  run_as_superuser("GRANT USAGE ON ALL SEQUENCES IN SCHEMA public TO clerk");
  EXPECT_TRUE(is_permitted("SELECT nextval('parcels_id_seq')"));
  EXPECT_FALSE(is_permitted("SELECT setval('parcels_id_seq', 9)"));
}

TEST_F(RolesTest, OnlySuperusersChangeTheSchemaAndRoles) {
  run_as_superuser("GRANT ALL ON parcels TO clerk; CREATE USER other");
  const std::vector<std::string> statements = {"CREATE TABLE copied AS TABLE parcels",
                                               "ALTER TABLE parcels ADD label text",
                                               "TRUNCATE parcels CASCADE",
                                               "GRANT SELECT ON parcels TO other",
                                               "ALTER ROLE other PASSWORD 'stolen'",
                                               "ALTER ROLE clerk SUPERUSER",
                                               "CREATE ROLE third",
                                               "DROP ROLE other"};
  for (const std::string& sql : statements) {
    EXPECT_FALSE(is_permitted(sql)) << sql;
  }
  run_as_superuser("ALTER ROLE clerk SUPERUSER");
  for (const std::string& sql : statements) {
    EXPECT_TRUE(is_permitted(sql)) << sql;
  }
}

TEST_F(RolesTest, LoginFollowsThePasswordAndTheLoginAttribute) {
  EXPECT_TRUE(is_permitted("ALTER ROLE CURRENT_USER PASSWORD 'second'"));
  EXPECT_EQ(log_in("clerk", "first"), "E(FATAL 28P01)");
  EXPECT_THAT(log_in("clerk", "second"), EndsWith("Z(I)"));
  run_as_superuser("ALTER ROLE clerk NOLOGIN");
  EXPECT_THAT(log_in("clerk", "second"), EndsWith("E(FATAL 28000)"));
  run_as_superuser("ALTER ROLE clerk LOGIN PASSWORD NULL");
  EXPECT_EQ(log_in("clerk", ""), "E(FATAL 28P01)");
}

TEST_F(RolesTest, ASessionOfADroppedRoleDoesNotInheritItsSuccessorsPrivileges) {
  run_as_superuser("DROP ROLE clerk; CREATE USER clerk SUPERUSER; GRANT ALL ON parcels TO PUBLIC");
  EXPECT_FALSE(is_permitted("TABLE parcels"));
  EXPECT_FALSE(is_permitted("ALTER ROLE clerk PASSWORD 'mine'"));
}

TEST_F(RolesTest, RejectsInvalidCommands) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"CREATE ROLE clerk", "42710"},
      {"CREATE ROLE depot", "42710"},
      {"CREATE ROLE pg_clerk", "42939"},
      {"ALTER ROLE depot PASSWORD 'other'", "42939"},
      {"ALTER ROLE clerk PASSWORD '" + std::string(1025, 'x') + "'", "54000"},
      {"SET SESSION AUTHORIZATION clerk", "0A000"},
      {"GRANT clerk TO depot", "0A000"},
      {"DROP ROLE missing", "42704"},
      {"GRANT SELECT ON parcels TO missing", "42704"},
      {"GRANT USAGE ON parcels TO clerk", "0LP01"},
      {"GRANT SELECT ON parcels_pkey TO clerk", "42809"},
      {"GRANT SELECT (id) ON parcels TO clerk", "0A000"},
      {"GRANT SELECT ON parcels TO clerk WITH GRANT OPTION", "0A000"},
      {"ALTER ROLE clerk VALID UNTIL '2030-01-01'", "0A000"}};
  for (const auto& [sql, sqlstate] : cases) {
    EXPECT_EQ(superuser_.expect_error(encode_query(sql)).get_field('C'), sqlstate) << sql;
  }
}

TEST_F(RolesTest, TheCatalogShowsRolesAndPrivileges) {
  run_as_superuser("GRANT SELECT, INSERT ON parcels TO clerk");
  EXPECT_THAT(clerk_.run_query("SELECT rolname, rolsuper FROM pg_roles ORDER BY 1"),
              HasSubstr("D(clerk,f) D(depot,t) C"));
  EXPECT_THAT(clerk_.run_query(R"(
      SELECT relacl, has_table_privilege('parcels', 'delete, INSERT'),
             has_table_privilege('clerk', oid, 'update')
      FROM pg_class WHERE relname = 'parcels')"),
              HasSubstr("D({depot=arwdDxt/depot,clerk=ar/depot},t,f)"));
}

TEST_F(RolesTest, AReplayCannotUseALostPrivilege) {
  for (const char* change : {"DROP TABLE notes; CREATE TABLE notes AS SELECT 0 AS id",
                             "REVOKE ALL ON notes FROM clerk; UPDATE notes SET id = 2"}) {
    run_as_superuser(
        "DROP TABLE IF EXISTS notes; CREATE TABLE notes AS SELECT 0 AS id;"
        "GRANT ALL ON notes TO clerk");
    clerk_.run_query("SET quorate.on_conflict = replay");
    clerk_.run_query("BEGIN; UPDATE notes SET id = 1; INSERT INTO notes VALUES (1)");
    run_as_superuser(change);
    EXPECT_EQ(clerk_.run_query("COMMIT"), "E(40001) Z(I)") << change;
  }
}

TEST_F(RolesTest, ARoleStoresOnlyItsOwnSettings) {
  run_as_superuser("CREATE USER driver; ALTER ROLE clerk SET app.depot = 7");
  EXPECT_TRUE(is_permitted("ALTER ROLE clerk SET timezone = 'Asia/Tokyo'"));
  EXPECT_THAT(log_in("clerk", "first"), HasSubstr("TimeZone=Asia/Tokyo"));
  for (const std::string& owner : {std::string("ROLE driver"), std::string("ROLE ALL"),
                                   "DATABASE " + kTestOptions.database_name}) {
    EXPECT_FALSE(is_permitted(fmt::format("ALTER {} SET work_mem = 64", owner))) << owner;
    EXPECT_FALSE(is_permitted(fmt::format("ALTER {} RESET ALL", owner))) << owner;
  }
  EXPECT_FALSE(is_permitted("ALTER ROLE clerk RESET app.depot"));
  EXPECT_TRUE(is_permitted("ALTER ROLE CURRENT_USER RESET ALL"));
  const std::string sql = "SELECT setconfig FROM pg_db_role_setting";
  EXPECT_THAT(superuser_.run_query(sql), HasSubstr("D({app.depot=7}) C(SELECT 1)"));
  run_as_superuser("DROP ROLE clerk");
  EXPECT_THAT(superuser_.run_query(sql), HasSubstr("C(SELECT 0)"));
}

TEST_F(RolesTest, DroppingARoleEndsItsSessionsOnly) {
  run_as_superuser("GRANT SELECT ON parcels TO clerk; CREATE USER other PASSWORD 'other'");
  TestClient other = server_.open_socket();
  other.log_in(get_parameters("other"), "other");
  EXPECT_THAT(clerk_.run_query("BEGIN; TABLE parcels"), EndsWith("Z(T)"));
  run_as_superuser("DROP ROLE clerk; CREATE USER clerk");
  server_.loop.advance(std::chrono::seconds(2));
  EXPECT_EQ(clerk_.exchange(""), "E(FATAL 57P01)");
  EXPECT_THAT(other.run_query("SELECT 1"), EndsWith("C(SELECT 1) Z(I)"));
  run_as_superuser("SELECT 1");
}

}  // namespace
}  // namespace quorate::pgwire
