#include "sql/catalog/catalog_cache.h"

#include "sql/context/session_context.h"
#include "tests/sql/session/session_fixture.h"

namespace quorate {
namespace {

class CatalogCacheTest : public SessionFixture {
 protected:
  CatalogCacheTest() {
    // Gives the tests the catalog of a statement, and the cached plan of its argument.
    const auto inspect_plan = [this](StatementContext& statement_context,
                                     std::span<const Value> arguments) -> Result<Value> {
      auto& context = dynamic_cast<SessionContext&>(statement_context);
      const auto statement =
          TRY(context.shared.statements.get_statement(arguments[0].get_string(), {}));
      last_plan_ = TRY(statement->get_plan(context, context.get_catalog()));
      return Value();
    };
    database_.get_system_objects().add_function({.name = "inspect_plan",
                                                 .argument_types = {{TypeId::kText}},
                                                 .result_type = {TypeId::kText},
                                                 .evaluate = inspect_plan});
    peer_.run_statements(
        "CREATE TYPE color AS ENUM ('red'); CREATE SEQUENCE numbers;"
        "CREATE TABLE items (id int PRIMARY KEY); CREATE VIEW all_items AS TABLE items;"
        "CREATE TABLE others (id int); INSERT INTO items VALUES (1), (2)");
  }

  std::shared_ptr<CachedPlan> get_cached_plan(std::string_view sql = "TABLE items") {
    session_.run_statements(fmt::format("SELECT inspect_plan($${}$$)", sql));
    return std::exchange(last_plan_, nullptr);
  }

  static const TableSchema* find_table(const CachedPlan& plan, std::string_view name) {
    const std::optional<Relation> relation = plan.catalog->find_relation("", name);
    return relation ? get_relation_as<TableSchema>(*relation) : nullptr;
  }

  std::shared_ptr<CachedPlan> last_plan_;
};

TEST_F(CatalogCacheTest, UnrelatedChangeKeepsDefinitionsAndPlans) {
  const auto before = get_cached_plan();
  peer_.run_statements("CREATE TABLE added (id serial PRIMARY KEY); DROP TABLE others");
  const auto after = get_cached_plan();
  EXPECT_NE(find_table(*after, "added"), nullptr);
  EXPECT_EQ(find_table(*after, "others"), nullptr);
  EXPECT_NE(find_table(*before, "others"), nullptr);
  EXPECT_EQ(find_table(*after, "items"), find_table(*before, "items"));
  EXPECT_EQ(after->plan, before->plan);
}

TEST_F(CatalogCacheTest, ChangeOfADependencyReplacesThePlan) {
  for (const auto& [query, change] : std::initializer_list<std::pair<const char*, const char*>>{
           {"TABLE items", "CREATE INDEX by_id ON items (id DESC)"},
           {"TABLE all_items", "ALTER TABLE items ADD code int"},
           {"TABLE all_items", "CREATE OR REPLACE VIEW all_items AS TABLE others"},
           {"SELECT nextval('numbers')", "DROP SEQUENCE numbers; CREATE SEQUENCE numbers"},
           {"SELECT 'by_id'::regclass", "DROP INDEX by_id; CREATE INDEX by_id ON others (id)"},
           {"SELECT 'red'::color", "DROP TYPE color; CREATE TYPE color AS ENUM ('blue', 'red')"}}) {
    const auto before = get_cached_plan(query);
    peer_.run_statements(change);
    EXPECT_NE(get_cached_plan(query)->plan, before->plan) << change;
  }
}

TEST_F(CatalogCacheTest, KeptPlanEnforcesANewForeignKey) {
  session_.run_statements("PREPARE remove AS DELETE FROM items WHERE id = $1; EXECUTE remove(1)");
  peer_.run_statements(
      "CREATE TABLE parts (id int REFERENCES items); INSERT INTO parts VALUES (2)");
  EXPECT_THAT(session_.execute_query("EXECUTE remove(2)"), has_responses("ERROR 23503"));
}

TEST_F(CatalogCacheTest, TablesCanSwapNames) {
  EXPECT_THAT(session_.select_rows("TABLE others"), has_responses());
  peer_.run_statements(
      "DROP VIEW all_items; ALTER TABLE items RENAME TO swapped; ALTER TABLE others RENAME TO "
      "items; ALTER TABLE swapped RENAME TO others");
  EXPECT_THAT(session_.select_rows("TABLE others"), has_responses("1", "2"));
  EXPECT_THAT(session_.select_rows("TABLE items"), has_responses());
}

TEST_F(CatalogCacheTest, ReadsAllObjectsAfterMoreChangesThanAreRecorded) {
  EXPECT_NE(find_table(*get_cached_plan(), "others"), nullptr);
  std::string changes = "DROP TABLE others;";
  for (int count = 0; count < 4096; ++count) {
    changes += "COMMENT ON TABLE items IS 'changed';";
  }
  peer_.run_statements(changes);
  EXPECT_EQ(find_table(*get_cached_plan(), "others"), nullptr);
}

TEST_F(CatalogCacheTest, CatalogFunctionsFindEachOfManyTables) {
  std::string changes;
  for (int index = 0; index < 500; ++index) {
    changes += fmt::format("CREATE TABLE many_{} (id serial PRIMARY KEY);", index);
  }
  peer_.run_statements(changes);
  EXPECT_THAT(
      session_.select_rows(
          "SELECT count(DISTINCT pg_get_indexdef(conindid)), count(pg_get_constraintdef(oid)), "
          "count(DISTINCT pg_get_serial_sequence(conrelid::regclass::text, 'id')) "
          "FROM pg_constraint WHERE conname LIKE 'many%' AND pg_table_is_visible(conindid)"),
      has_responses("500|500|500"));
}

}  // namespace
}  // namespace quorate
