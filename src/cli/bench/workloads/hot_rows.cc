// A workload in which every transaction updates some of 44 rows in three small tables.

#include "cli/bench/workloads/definitions.h"

namespace quorate::bench {
namespace {

constexpr std::int64_t kTotalCount = 12;
// Variables::status selects one.
constexpr std::int64_t kSeriesCount = 8;
constexpr std::int64_t kDocumentSeriesId = 1;

// The rows have the keys 1 to row_count, followed by initial_values.
TableData define_rows(const std::string& table, std::int64_t row_count,
                      const char* initial_values) {
  return {.table_name = table,
          .is_regional = false,
          .row_count = row_count,
          .format_row = [initial_values](std::int64_t index, const Variables& /*row*/) {
            return fmt::format("{}\t{}\n", index + 1, initial_values);
          }};
}

Result<Completion> issue_number(ProcedureSession& session, const Variables& variables) {
  const std::string last_number = TRY(session.execute_with_parameters(
      "SELECT last_number FROM number_series WHERE id = $1 FOR UPDATE", kDocumentSeriesId));
  const std::int64_t number = TRY(parse_integer(last_number)) + 1;
  TRY(session.execute_with_parameters("UPDATE number_series SET last_number = $1 WHERE id = $2",
                                      number, kDocumentSeriesId));
  TRY(session.execute_with_parameters("INSERT INTO documents VALUES ($1, $2, $3)",
                                      variables.request_id, kDocumentSeriesId, number));
  return Completion::kCommit;
}

std::map<std::string, TransactionClass> define_classes() {
  return {
      {"move_stock",
       {.statements = {R"(UPDATE stock_levels
                              SET quantity = quantity + :delta, move_count = move_count + 1
                              WHERE id = :low_hub_id)",
                       R"(UPDATE stock_levels SET quantity = quantity - :delta
                              WHERE id = :high_hub_id)"},
        .commit_count_name = "move_stock"}},
      {"add_to_total",
       {.statements = {fmt::format(
            "UPDATE sales_totals SET sale_count = sale_count + 1 WHERE id = :hub_id % {} + 1",
            kTotalCount)},
        .commit_count_name = "add_to_total"}},
      {"skip_number",
       {.statements = {"UPDATE number_series SET last_number = last_number + 1 WHERE id = :status"},
        .commit_count_name = "skip_number"}},
      {"issue_number",
       {.procedure = issue_number,
        .has_idempotency_key = true,
        .commit_count_name = "issue_number"}}};
}

}  // namespace

Workload define_hot_rows() {
  using enum InvariantScope;
  return {
      .description = "three tables with 44 rows in all, which every transaction updates",
      .extends_freight = false,
      .schema = {R"(CREATE TABLE stock_levels (
                          id integer PRIMARY KEY, quantity bigint NOT NULL,
                          move_count bigint NOT NULL))",
                 "CREATE TABLE sales_totals (id integer PRIMARY KEY, sale_count bigint NOT NULL)",
                 "CREATE TABLE number_series (id integer PRIMARY KEY, last_number bigint NOT NULL)",
                 R"(CREATE TABLE documents (
                          request_id bigint PRIMARY KEY, series_id integer NOT NULL,
                          number bigint NOT NULL))",
                 "CREATE TABLE IF NOT EXISTS idempotency_keys (request_id bigint PRIMARY KEY)"},
      .tables = {define_rows("stock_levels", kHubCount, "0\t0"),
                 define_rows("sales_totals", kTotalCount, "0"),
                 define_rows("number_series", kSeriesCount, "0")},
      .classes = define_classes(),
      .commit_counts = {{"move_stock", "SELECT sum(move_count) FROM stock_levels"},
                        {"add_to_total", "SELECT sum(sale_count) FROM sales_totals"},
                        {"skip_number",
                         R"(SELECT sum(last_number) - (SELECT count(*) FROM documents)
                                               FROM number_series)"},
                        {"issue_number", "SELECT count(*) FROM documents"}},
      .invariants = {
          {"moves keep the total quantity",
           kEachWriter,
           {"SELECT sum(quantity) FROM stock_levels"},
           {"SELECT 0"}},
          {"no number is issued twice",
           kOnce,
           {"SELECT series_id, count(*) FROM documents GROUP BY series_id"},
           {"SELECT series_id, count(DISTINCT number) FROM documents GROUP BY series_id"}}}};
}

}  // namespace quorate::bench
