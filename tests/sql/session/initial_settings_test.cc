#include "sql/catalog/catalog_store.h"
#include "sql/catalog/system_trees.h"
#include "tests/sql/session/session_fixture.h"

namespace quorate {
namespace {

class InitialSettingsTest : public SessionFixture {
 protected:
  // Uses a new session on the other writer.
  Transcript select_after_login(std::string_view sql, std::vector<SettingValue> settings = {}) {
    return TestSession(peer_database_, std::move(settings)).select_rows(sql);
  }

  static constexpr std::string_view kShowTimeout = "SHOW statement_timeout";
  static constexpr std::string_view kSelectCase =
      "SELECT current_setting('lc_ctype'), lower('ÜB'), initcap('üb'), 'Ü' ILIKE 'ü', 'Ü' ~* '[ü]',"
      " 'ü' ~ '\\w'";
};

TEST_F(InitialSettingsTest, FollowThePrecedenceOfPostgres) {
  const std::vector<std::string> owners = {"ROLE ALL", "DATABASE quorate", "ROLE CURRENT_USER",
                                           "USER SESSION_USER IN DATABASE quorate"};
  for (std::size_t count = owners.size(); count > 0; --count) {
    session_.run_statements(
        fmt::format("ALTER {} SET statement_timeout = '{}min'", owners[count - 1], count));
  }
  EXPECT_THAT(session_.select_rows(kShowTimeout), has_responses("0"));
  EXPECT_THAT(select_after_login(kShowTimeout, {{"statement_timeout", "9min"}}),
              has_responses("9min"));
  for (std::size_t count = owners.size(); count > 0; --count) {
    EXPECT_THAT(select_after_login(kShowTimeout), has_responses(fmt::format("{}min", count)));
    session_.run_statements(fmt::format("ALTER {} RESET statement_timeout", owners[count - 1]));
  }
  EXPECT_THAT(select_after_login(kShowTimeout), has_responses("0"));
}

TEST_F(InitialSettingsTest, AreWhatResetRestores) {
  session_.run_statements("ALTER DATABASE quorate SET quorate.on_conflict = replay");
  TestSession session(database_);
  session.run_statements("SET quorate.on_conflict = error");
  session.run_statements("DISCARD ALL");
  EXPECT_THAT(session.select_rows("SHOW quorate.on_conflict"), has_responses("replay"));
}

TEST_F(InitialSettingsTest, OnlyAStoredMonthFirstOrderCountsAsChosen) {
  const auto get_date_order = [&] {
    return TestSession(database_, {{"DateStyle", "ISO, MDY"}})
        .get_session()
        .get_evaluation_context()
        .date_order;
  };
  EXPECT_EQ(get_date_order(), DateOrder::kDefault);
  session_.run_statements("ALTER ROLE ALL SET DateStyle = MDY");
  EXPECT_EQ(get_date_order(), DateOrder::kMonthFirst);
}

TEST_F(InitialSettingsTest, RestoreScriptKeepsTheCollationOfAColumn) {
  session_.run_statements(R"(CREATE TABLE codes (code text COLLATE "C", label text))");
  EXPECT_THAT(
      session_.select_rows("SELECT statement FROM quorate_restore_script WHERE stage = 'tables'"),
      has_responses(R"(CREATE TABLE public.codes (code text COLLATE "C", label text))"));
}

TEST_F(InitialSettingsTest, AreTransactionalAndListed) {
  session_.run_statements(
      "SET work_mem = 8192; ALTER DATABASE quorate SET work_mem FROM CURRENT;"
      "ALTER DATABASE quorate SET TIME ZONE 'UTC'; ALTER DATABASE quorate SET datestyle = iso, dmy;"
      "ALTER DATABASE quorate SET timezone = 'Asia/Tokyo'; ALTER ROLE CURRENT_USER SET app.depot = "
      "7;"
      "ALTER ROLE ALL SET jit = on; ALTER ROLE ALL SET jit TO DEFAULT");
  session_.run_statements("BEGIN; ALTER DATABASE quorate RESET ALL");
  EXPECT_THAT(session_.select_rows("TABLE pg_db_role_setting"),
              has_responses("0|10|{app.depot=7}"));
  session_.run_statements("ROLLBACK");
  EXPECT_THAT(peer_.select_rows("TABLE pg_db_role_setting"),
              has_responses(R"(1|0|{work_mem=8MB,TimeZone=Asia/Tokyo,"DateStyle=iso, dmy"})",
                            "0|10|{app.depot=7}"));
  EXPECT_THAT(peer_.select_rows("SELECT rolconfig FROM pg_roles"), has_responses("{app.depot=7}"));
}

TEST_F(InitialSettingsTest, RefuseWhatASessionCouldNotStartWith) {
  for (const auto& [sql, sqlstate] : std::vector<std::pair<std::string, std::string>>{
           {"ALTER ROLE ALL SET statement_timeout = 'long'", "22023"},
           {"ALTER ROLE ALL SET quorate.on_conflicts = replay", "42704"},
           {"ALTER ROLE ALL SET server_version = 1", "55P02"},
           {"ALTER ROLE ALL SET lc_ctype = 'C'", "55P02"},
           {"ALTER ROLE ALL SET client_encoding = latin1", "0A000"},
           {"ALTER ROLE ALL SET transaction_isolation = serializable", "0A000"},
           {"ALTER ROLE ALL SET TRANSACTION READ ONLY", "0A000"},
           {"ALTER ROLE ALL SET ROLE clerk", "0A000"},
           {"ALTER ROLE absent RESET ALL", "42704"},
           {"ALTER ROLE public RESET ALL", "42704"},
           {"ALTER DATABASE absent RESET ALL", "3D000"}}) {
    EXPECT_THAT(session_.execute_query(sql), has_responses("ERROR " + sqlstate)) << sql;
  }
}

TEST_F(InitialSettingsTest, RestoreScriptReproducesThemAndTheLocale) {
  session_.run_statements(
      "ALTER DATABASE quorate SET lc_ctype = 'C'; CREATE USER clerk;"
      "ALTER DATABASE quorate SET datestyle = iso, dmy; ALTER ROLE ALL SET app.note = 'it''s';"
      "ALTER ROLE clerk SET work_mem = 64; ALTER ROLE clerk IN DATABASE quorate SET jit = on;"
      "ALTER ROLE CURRENT_USER SET quorate.max_retries = 3");
  TestWriter target_writer;
  Database target_database(loop_, target_writer);
  TestSession target(target_database);
  EXPECT_THAT(target.select_rows("TABLE quorate_restore_script"), has_responses());
  for (const std::string& sql :
       session_.select_rows("SELECT statement FROM quorate_restore_script")) {
    target.run_statements(sql);
  }
  const std::string sql =
      "SELECT setdatabase, rolname, setconfig FROM pg_db_role_setting"
      " LEFT JOIN pg_roles ON oid = setrole ORDER BY 3";
  EXPECT_EQ(target.select_rows(sql).size(), 5);
  EXPECT_EQ(target.select_rows(sql), session_.select_rows(sql));
  EXPECT_THAT(target.select_rows(kSelectCase), has_responses("C|Üb|üB|f|f|f"));
}

TEST_F(InitialSettingsTest, LocaleIsFixedOnceATableExists) {
  session_.run_statements("CREATE TABLE parcels ()");
  EXPECT_THAT(session_.execute_query("ALTER DATABASE quorate SET lc_ctype = 'C'"),
              has_responses("ERROR 55P02"));
  EXPECT_THAT(select_after_login(kSelectCase), has_responses("C.utf8|üb|Üb|t|t|t"));
}

TEST_F(InitialSettingsTest, CatalogWithoutALocaleKeepsAsciiCase) {
  ASSERT_TRUE(writer_.create_runner()->run_one_shot({}, [](Transaction& transaction) {
    transaction.mark_schema_change(kCatalogTree);
    return write_catalog_header(transaction, {.change_count = 1});
  }));
  session_.run_statements("CREATE TABLE parcels ()");
  EXPECT_THAT(select_after_login(kSelectCase), has_responses("C|Üb|üB|f|f|f"));
}

}  // namespace
}  // namespace quorate
