#include <fmt/format.h>
#include <gtest/gtest.h>

#include "tests/support/engine/test_writer.h"
#include "tests/support/manual_event_loop.h"
#include "tests/support/postgres_server.h"
#include "tests/support/test_session.h"

namespace quorate {
namespace {

constexpr const char* kSchema = R"(
  CREATE TABLE depots (region smallint, code char(3), name varchar(20) NOT NULL UNIQUE,
                       PRIMARY KEY (region, code));
  CREATE TABLE "Parcels" (
    id bigint GENERATED ALWAYS AS IDENTITY (START 5 INCREMENT 2) PRIMARY KEY,
    obsolete int, code char(3), region smallint, "order" serial, weight numeric(8, 2),
    priority int DEFAULT 5, scanned_at timestamptz(3) DEFAULT now(), tags text[], day date,
    FOREIGN KEY (region, code) REFERENCES depots ON UPDATE CASCADE ON DELETE SET NULL);
  ALTER TABLE "Parcels" DROP COLUMN obsolete;
  CREATE INDEX by_weight ON "Parcels" (weight DESC, "order" NULLS FIRST, day DESC NULLS LAST);
  CREATE TABLE log (line text CHECK (line <> ''), ratio float8);
  CREATE VIEW names AS SELECT name FROM depots)";

// Each is run with ORDER BY 1, 2.
const std::vector<std::string> kQueries = {
    R"(SELECT relname, relkind, relhasindex, relchecks, relhastriggers, relpersistence, amname,
              pg_table_is_visible(c.oid), c.oid::regclass
       FROM pg_class c LEFT JOIN pg_am a ON a.oid = relam WHERE relnamespace = 2200)",
    R"(SELECT relname, attnum, attname, format_type(atttypid, atttypmod), attlen, attnotnull,
              attidentity, pg_get_expr(adbin, adrelid)
       FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
       LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
       WHERE relnamespace = 2200 AND relkind <> 'S' AND attnum > 0 AND NOT attisdropped)",
    R"(SELECT relname, indrelid::regclass, indnatts, indisunique, indisprimary, indkey, indoption,
              indkey[0], pg_get_indexdef(indexrelid), pg_get_indexdef(indexrelid, 2, true)
       FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE relnamespace = 2200)",
    R"(SELECT conname, contype, conrelid::regclass, conindid::regclass, confrelid::regclass, conkey,
              confkey, confupdtype, confdeltype,
              CASE WHEN contype <> 'c' THEN pg_get_constraintdef(oid) END
       FROM pg_constraint WHERE connamespace = 2200)",
    R"(SELECT seqrelid::regclass::text, seqtypid, seqstart, seqincrement, seqmax, seqmin, seqcycle,
              refobjid::regclass, refobjsubid, deptype
       FROM pg_sequence JOIN pg_depend ON objid = seqrelid AND refclassid = 'pg_class'::regclass)",
    R"(SELECT pg_get_serial_sequence('"Parcels"', 'order'), pg_get_serial_sequence('log', 'line'))",
    R"(SELECT oid, typname, typlen, typtype, typcategory, typelem, typarray, format_type(oid, NULL)
       FROM pg_type WHERE typname IN ('int8', '_int8', 'text', 'timestamptz', 'jsonb', 'void'))",
    "SELECT indexname, tablename, indexdef FROM pg_indexes WHERE schemaname = 'public'",
    "SELECT table_name, table_type FROM information_schema.tables WHERE table_schema = 'public'",
    R"(SELECT table_name, ordinal_position, column_name, column_default, is_nullable, data_type,
              character_maximum_length, numeric_precision, numeric_scale, datetime_precision,
              udt_name, is_identity, identity_generation
       FROM information_schema.columns WHERE table_schema = 'public')",
    R"(SELECT constraint_name, table_name, constraint_type FROM information_schema.table_constraints
       WHERE table_schema = 'public' AND constraint_name NOT LIKE '%not_null')",
    R"(SELECT constraint_name, column_name, ordinal_position, position_in_unique_constraint
       FROM information_schema.key_column_usage WHERE table_schema = 'public')",
    R"(SELECT constraint_name, column_name, table_name
       FROM information_schema.constraint_column_usage WHERE table_schema = 'public')",
    R"(SELECT constraint_name, unique_constraint_name, match_option, update_rule, delete_rule
       FROM information_schema.referential_constraints)",
};

Transcript format_rows(const PostgresResult& result) {
  Transcript lines;
  for (const PostgresResult::Row& row : result.rows) {
    std::vector<std::string> fields;
    for (const std::optional<std::string>& field : row) {
      fields.push_back(field.value_or("NULL"));
    }
    lines.push_back(fmt::to_string(fmt::join(fields, "|")));
  }
  return lines;
}

TEST(SystemCatalogTest, DescribesASchemaAsPostgresDoes) {
  ManualEventLoop loop;
  TestWriter transactions;
  Database database(loop, transactions);
  TestSession session(database);
  const PostgresServer server;
  PostgresConnection postgres = server.connect();
  ASSERT_EQ(postgres.execute(kSchema).error_message, "");
  session.run_statements(kSchema);

  for (const std::string& query : kQueries) {
    const std::string sql = query + " ORDER BY 1, 2";
    const Transcript expected = format_rows(postgres.execute(sql));
    ASSERT_FALSE(expected.empty()) << sql;
    EXPECT_EQ(session.select_rows(sql), expected) << sql;
  }
}

}  // namespace
}  // namespace quorate
