// Checks that definitions keep their meaning across sessions and later schema changes.

#include "tests/sql/ddl/stored_object.h"
#include "tests/sql/session/session_fixture.h"

namespace quorate {
namespace {

using StoredDefinitionTest = SessionFixture;

TEST_F(StoredDefinitionTest, GeneratedColumnsIgnoreIntervalStyle) {
  session_.run_statements(
      "SET IntervalStyle = iso_8601;"
      "CREATE TABLE trip (length interval, label text GENERATED ALWAYS AS (length::text) STORED);"
      "INSERT INTO trip VALUES ('1 day');"
      "ALTER TABLE trip ADD note text GENERATED ALWAYS AS (length::text) STORED");
  EXPECT_THAT(session_.select_rows("SELECT label, note, length::text FROM trip"),
              has_responses("1 day|1 day|P1D"));
}

TEST_F(StoredDefinitionTest, StoredTypeNamesIgnoreSearchPath) {
  session_.run_statements(
      "CREATE TYPE stage AS ENUM ();"
      "CREATE TABLE fields (kind regtype, label text GENERATED ALWAYS AS (kind::text) STORED);"
      "CREATE UNIQUE INDEX ON fields ((kind::text));"
      "INSERT INTO fields VALUES ('stage'); SET search_path = ''");
  const std::string insert = "INSERT INTO public.fields VALUES ('public.stage') RETURNING label";

  EXPECT_THAT(session_.execute_query(insert), has_responses("ERROR 23505"));
  session_.run_statements("DELETE FROM public.fields");
  EXPECT_THAT(session_.execute_query(insert), has_responses("stage", "INSERT 0 1"));
}

TEST_F(StoredDefinitionTest, IndexOnTypeNamesFollowsARename) {
  session_.run_statements(
      "CREATE TYPE stage AS ENUM (); CREATE TABLE fields (kind regtype);"
      "CREATE UNIQUE INDEX ON fields ((kind::text)); INSERT INTO fields VALUES ('stage')");

  session_.run_statements("ALTER TYPE stage RENAME TO phase; CREATE TYPE stage AS ENUM ()");

  EXPECT_THAT(session_.execute_query("INSERT INTO fields VALUES ('phase')"),
              has_responses("ERROR 23505"));
  EXPECT_THAT(session_.execute_query("INSERT INTO fields VALUES ('stage')"),
              has_responses("INSERT 0 1"));
}

TEST_F(StoredDefinitionTest, ReleasedViewIgnoresNewSystemColumns) {
  session_.run_statements(
      "CREATE VIEW settings AS SELECT name, setting, amhandler FROM pg_settings, pg_am");
  const auto store_wildcard = [](Transaction& transaction) -> Result<void> {
    auto view = std::get<ViewSchema>(*TRY(read_catalog_objects(transaction)).rbegin()->second);
    view.sql = "SELECT s.*, amhandler FROM pg_settings s, pg_am";
    return store_unchecked_object(transaction, view);
  };
  ASSERT_TRUE(writer_.create_runner()->run_one_shot({}, store_wildcard));

  EXPECT_THAT(session_.select_rows("SELECT * FROM settings WHERE name = 'jit' LIMIT 1"),
              has_responses("jit|off|-"));
}

TEST_F(StoredDefinitionTest, CascadedColumnDropRemovesAReleasedViewWithAliases) {
  session_.run_statements(
      "CREATE TYPE stage AS ENUM (); CREATE TABLE parcels (stage stage, price int, cost int);"
      "INSERT INTO parcels VALUES (NULL, 100, 60);"
      "CREATE FUNCTION list_parcels() RETURNS SETOF parcels LANGUAGE sql AS 'TABLE parcels';"
      "CREATE VIEW prices AS SELECT amount FROM list_parcels() AS p (stage, amount)");
  const auto remove_table_dependency = [](Transaction& transaction) -> Result<void> {
    const Catalog::ObjectMap objects = TRY(read_catalog_objects(transaction));
    auto view = std::get<ViewSchema>(*objects.rbegin()->second);
    std::erase_if(view.dependencies, [&](ObjectId id) {
      return std::holds_alternative<TableSchema>(*objects.at(id));
    });
    view.column_id_limits.assign(view.dependencies.size(), 0);
    return store_unchecked_object(transaction, view);
  };
  ASSERT_TRUE(writer_.create_runner()->run_one_shot({}, remove_table_dependency));

  session_.execute_query("DROP TYPE stage CASCADE");

  EXPECT_THAT(session_.execute_query("TABLE prices"), has_responses("ERROR 42P01"));
}

TEST_F(StoredDefinitionTest, ReleasedViewFollowsARenamedType) {
  session_.run_statements(
      "CREATE TYPE stage AS ENUM (); CREATE VIEW kinds AS SELECT NULL::regtype[] AS types");
  ASSERT_TRUE(
      writer_.create_runner()->run_one_shot({}, [](Transaction& transaction) -> Result<void> {
        ViewSchema view =
            std::get<ViewSchema>(*TRY(read_catalog_objects(transaction)).rbegin()->second);
        view.sql = "SELECT '{stage,int4}'::regtype[] AS types";
        return store_unchecked_object(transaction, view);
      }));
  EXPECT_THAT(
      session_.select_rows(
          "SELECT set_config('search_path', '', true), pg_get_viewdef('public.kinds'::regclass)"),
      testing::ElementsAre(testing::HasSubstr("'public.stage'")));
  EXPECT_THAT(session_.execute_query("DROP TYPE stage"), has_responses("ERROR 2BP01"));
  session_.execute_query("ALTER TYPE stage RENAME TO phase");
  EXPECT_THAT(session_.execute_query("TABLE kinds"), has_responses("{phase,integer}", "SELECT 1"));
}

}  // namespace
}  // namespace quorate
