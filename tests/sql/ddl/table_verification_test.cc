#include "btree/search.h"
#include "btree/update.h"
#include "sql/catalog/catalog_store.h"
#include "sql/catalog/system_trees.h"
#include "tests/sql/ddl/stored_object.h"
#include "tests/sql/session/session_fixture.h"
#include "tests/support/engine/blocking_transaction.h"
#include "txn/pages/page_transaction.h"

namespace quorate {
namespace {

using testing::IsEmpty;

class TableVerificationTest : public SessionFixture {
 protected:
  TableVerificationTest() {
    session_.run_statements(R"(
        CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE, parent_id int REFERENCES t,
                        weight int NOT NULL CHECK (weight > 0), body text);
        CREATE INDEX by_weight ON t ((100 / weight)) WITH (shard_by_writer = on) WHERE id > 1;
        INSERT INTO t VALUES (1, 1, NULL, 1, repeat('x', 6000)),
                             (2, 2, 1, 1, ''), (3, NULL, 1, 1, '');
        ALTER TABLE t ADD CHECK (id <> 1 OR code <> 1) NOT VALID, ADD CHECK (random() < 2))");
    EXPECT_THAT(list_problems(), IsEmpty());
    session_.run_statements("ALTER TABLE t DROP CONSTRAINT t_check");
    run_transaction([&](Transaction& transaction) -> Result<void> {
      for (const auto& [id, object] : TRY(read_catalog_objects(transaction))) {
        if (const auto* table = std::get_if<TableSchema>(object.get())) table_ = *table;
      }
      return {};
    });
  }

  Transcript list_problems() {
    constexpr std::string_view kQuery = "SELECT unnest(quorate_verify_table('t'))";
    Transcript problems = peer_.select_rows(kQuery);
    const auto ranged_session =
        TestSession::connect(peer_database_, {.user_name = "quorate", .rows_per_scan_range = 1});
    EXPECT_EQ(ranged_session.value()->select_rows(kQuery), problems);
    return problems;
  }

  void run_transaction(TransactionRunner::Body body) {
    ASSERT_TRUE(writer_.create_runner()->run_one_shot({}, body));
  }

  void store_definition(const CatalogObject& table) {
    run_transaction([&](Transaction& transaction) -> Result<void> {
      return store_unchecked_object(transaction, table);
    });
  }

  // Runs sql while the table has no secondary index and no constraint.
  void run_unchecked(std::string_view sql) {
    TableSchema bare_table = table_;
    bare_table.indexes.resize(1);
    bare_table.checks.clear();
    bare_table.foreign_keys.clear();
    bare_table.columns[3].is_not_null = false;
    store_definition(bare_table);
    session_.run_statements(sql);
    store_definition(table_);
  }

  // Posts the separator of a split that was rolled back, after the last key of the first leaf.
  void link_page_outside_chain(TreeId tree) {
    run_transaction([&](Transaction& transaction) {
      auto& pages = dynamic_cast<PageTransaction&>(
          dynamic_cast<BlockingTransaction&>(transaction).get_target());
      return BlockingCaller(writer_.get_volume()).run_call([&] {
        return pages.restructure(tree, [&](PageSource& source) -> Result<void> {
          const PageRef leaf = TRY(find_position(source, tree, "")).page.image;
          const PageHandle page = source.allocate_page();
          source.edit_page(page).apply(FormatPage());
          return post_separator(source,
                                {.tree = tree,
                                 .key = get_next_key(leaf->get_key(leaf->get_entry_count() - 1)),
                                 .page = page.id});
        });
      });
    });
    writer_.get_volume().replicate_commits(/*slot=*/0);
  }

  void insert_even_ids() {
    session_.run_statements(
        "INSERT INTO t SELECT i, i, NULL, 1, repeat('x', 60000 / i) "
        "FROM generate_series(4, 3000, 2) i");
  }

  TableSchema table_;
};

TEST_F(TableVerificationTest, FindsAndRepairsAChildOutsideTheSiblingChain) {
  insert_even_ids();
  for (const auto& [tree, contents] : {std::pair(table_.indexes[1].tree, R"(index "t_code_key")"),
                                       std::pair(table_.overflow_tree, "the overflow values"),
                                       std::pair(table_.indexes[0].tree, "the rows")}) {
    const Transcript expected_rows = peer_.select_rows("SELECT id, code, md5(body) FROM t");
    link_page_outside_chain(tree);
    EXPECT_THAT(list_problems(),
                testing::ElementsAre(testing::ContainsRegex(fmt::format(
                    "the tree of {} is damaged: .* outside the sibling chain", contents))));
    session_.run_statements("REINDEX TABLE t");
    EXPECT_THAT(list_problems(), IsEmpty());
    EXPECT_EQ(peer_.select_rows("SELECT id, code, md5(body) FROM t"), expected_rows);
  }
}

TEST_F(TableVerificationTest, RepairKeepsARowThatOnlyASearchFinds) {
  insert_even_ids();
  link_page_outside_chain(table_.get_clustered_index().tree);
  session_.run_statements("INSERT INTO t (id, weight) SELECT generate_series(2999, 5, -2), 1");
  const std::string_view count_rows = "SELECT count(coalesce(body, '')) FROM t";
  ASSERT_NE(peer_.select_rows(count_rows), Transcript{"3000"});
  session_.run_statements("REINDEX TABLE t");
  EXPECT_THAT(peer_.select_rows(count_rows), has_responses("3000"));
  EXPECT_THAT(list_problems(), IsEmpty());
}

TEST_F(TableVerificationTest, FindsMissingAndStaleIndexEntries) {
  run_unchecked("UPDATE t SET code = 7, weight = 2 WHERE id = 2; DELETE FROM t WHERE id = 3");
  EXPECT_THAT(
      list_problems(),
      has_responses(
          R"(table "t": index "by_weight" has entries that match no row (count: 2))",
          R"(table "t": index "by_weight" lacks the entries of rows (count: 1, first: Key (id)=(2)))",
          R"(table "t": index "t_code_key" has entries that match no row (count: 2))",
          R"(table "t": index "t_code_key" lacks the entries of rows (count: 1, first: Key (id)=(2)))"));
  session_.run_statements("REINDEX INDEX by_weight");
  EXPECT_EQ(list_problems().size(), 2);
  session_.run_statements("REINDEX TABLE t");
  EXPECT_THAT(list_problems(), IsEmpty());
}

TEST_F(TableVerificationTest, FindsUniqueEntriesThatLeadToOtherRows) {
  run_unchecked("UPDATE t SET code = 3 - code");
  EXPECT_THAT(
      list_problems(),
      has_responses(
          R"(table "t": index "t_code_key" has entries that match no row (count: 2))",
          R"(table "t": index "t_code_key" lacks the entries of rows (count: 2, first: Key (id)=(2)))"));
}

TEST_F(TableVerificationTest, PartitionedTableIncludesItsPartitions) {
  run_unchecked("UPDATE t SET weight = -1 WHERE id = 1");
  session_.run_statements(
      "CREATE TABLE all_rows (LIKE t) PARTITION BY LIST (id);"
      "ALTER TABLE all_rows ATTACH PARTITION t DEFAULT");
  ASSERT_THAT(list_problems(), testing::Not(IsEmpty()));
  EXPECT_EQ(peer_.select_rows("SELECT unnest(quorate_verify_table('all_rows'))"), list_problems());
}

TEST_F(TableVerificationTest, FindsViolatedConstraints) {
  run_unchecked("INSERT INTO t VALUES (0, 1, 404, NULL), (4, NULL, NULL, 0)");
  EXPECT_THAT(
      list_problems(),
      has_responses(
          R"(table "t": an expression of index "by_weight" fails (count: 1, first: Key (id)=(4)))",
          R"(table "t": index "t_code_key" is unique, but rows have duplicate keys )"
          "(count: 1, first: Key (id)=(1))",
          R"(table "t": index "t_code_key" lacks the entries of rows (count: 2, first: Key (id)=(0)))",
          R"(table "t": rows violate NOT NULL of column "weight" (count: 1, first: Key (id)=(0)))",
          R"(table "t": rows violate check constraint "t_weight_check" )"
          "(count: 1, first: Key (id)=(4))",
          R"(table "t": rows violate foreign key "t_parent_id_fkey" (count: 1, first: Key (id)=(0)))"));
  EXPECT_THAT(session_.execute_query("REINDEX INDEX t_code_key"), has_responses("ERROR 23505"));
}

TEST_F(TableVerificationTest, FindsLostLeakedAndSharedOverflowChunks) {
  session_.run_statements("UPDATE t SET code = NULL, parent_id = NULL");
  run_transaction([&](Transaction& transaction) -> Result<void> {
    const auto scan_tree = [&](TreeId tree) {
      return transaction.scan(tree, {}, ScanDirection::kForward, ReadMode::kSnapshot);
    };
    const std::unique_ptr<Cursor> chunks = scan_tree(table_.overflow_tree);
    TRY(chunks->advance());
    TRY(transaction.erase(table_.overflow_tree, chunks->get_key()));
    TRY(transaction.put(table_.overflow_tree, "leaked", "chunk"));
    const std::unique_ptr<Cursor> rows = scan_tree(table_.get_clustered_index().tree);
    TRY(rows->advance());
    const std::string first_row(rows->get_value());
    TRY(rows->advance());
    return transaction.put(table_.get_clustered_index().tree, rows->get_key(), first_row);
  });
  EXPECT_THAT(
      list_problems(),
      has_responses(R"(table "t": column "body" is unreadable (count: 2, first: Key (id)=(1)))",
                    R"(table "t": overflow chunks belong to no row (count: 1))",
                    R"(table "t": overflow chunks belong to several rows (count: 2))"));
  session_.run_statements("UPDATE t SET body = NULL; REINDEX TABLE t");
  EXPECT_THAT(list_problems(), IsEmpty());
}

TEST_F(TableVerificationTest, ReportsExpressionsThatNameNoRelation) {
  table_.checks.front().sql = "nextval('dropped') > 0";
  table_.columns[1].default_sql = "nextval('dropped')";
  table_.indexes.back().predicate_sql = "'dropped'::regclass IS NOT NULL";
  store_definition(table_);
  const auto describe_problem = [](std::string_view object) {
    return fmt::format(R"(table "t": {} is invalid: relation "dropped" does not exist (count: 1))",
                       object);
  };
  EXPECT_THAT(list_problems(), has_responses(describe_problem(R"(check constraint "t_check1")"),
                                             describe_problem(R"(index "by_weight")"),
                                             describe_problem(R"(the default of column "code")")));
}

TEST_F(TableVerificationTest, RowOfManySmallValuesCanExceedAnEntry) {
  session_.run_statements("CREATE TABLE wide AS SELECT 1 AS id, repeat('x', 6000) AS body");
  for (int index = 0; index < 400; ++index) {
    session_.run_statements(
        fmt::format("ALTER TABLE wide ADD delay_{0} interval DEFAULT '{0} s'", index));
  }
  const Transcript expected = session_.select_rows("TABLE wide");
  // A dump has no initial values, and adds the primary key after the rows.
  for (const std::string_view sql :
       {"CREATE TABLE loaded AS TABLE wide", "ALTER TABLE loaded ADD PRIMARY KEY (id)",
        "CREATE INDEX ON loaded (delay_399)", "UPDATE loaded SET body = body || ''",
        "UPDATE loaded SET id = 2, delay_399 = NULL; UPDATE loaded SET id = 1, delay_399 = '399 s'",
        "DELETE FROM loaded; INSERT INTO loaded TABLE wide", "REINDEX TABLE loaded"}) {
    session_.run_statements(sql);
    EXPECT_EQ(peer_.select_rows("TABLE loaded"), expected) << sql;
    EXPECT_THAT(peer_.select_rows("SELECT quorate_verify_tables()"), has_responses("{}")) << sql;
  }
}

TEST_F(TableVerificationTest, RequiresATableAndASuperuser) {
  EXPECT_THAT(session_.execute_query("SELECT quorate_verify_table('by_weight')"),
              has_responses("ERROR 42809"));
  session_.run_statements("CREATE USER clerk");
  EXPECT_THAT(TestSession(database_, {}, "clerk").execute_query("SELECT quorate_verify_tables()"),
              has_responses("ERROR 42501"));
}

}  // namespace
}  // namespace quorate
