#include "cli/bench/loader.h"

#include "cli/bench/workload.h"
#include "cli/client/interrupt.h"
#include "cli/client/parallel.h"
#include "cli/client/retry.h"

namespace quorate::bench {
namespace {

constexpr auto kStatementTimeout = std::chrono::minutes(5);
constexpr std::int64_t kBatchRowCount = 20'000;
constexpr std::size_t kBatchBytes = 5'000'000;

// Neighbouring ranges can share a page, so their batches can conflict.
Result<void> copy_batch(client::Connection& connection, const TableData& table,
                        std::string_view batch) {
  TRY(client::check_for_interrupt());
  return client::commit_exactly_once(connection, [&] {
    return connection.copy_from(fmt::format("COPY {} FROM STDIN", table.table_name), batch);
  });
}

Result<void> change_schema(client::Connection& connection, const std::string& statement) {
  return client::commit_exactly_once(connection, [&]() -> Result<void> {
    TRY(connection.execute(statement));
    return {};
  });
}

// Loads the range of table that belongs to connection connection_index of region.
Result<void> load_range(client::Connection& connection, const TableData& table, int region,
                        int connection_index, const LoadOptions& options) {
  const std::int64_t row_count = table.row_count + table.row_count_per_scale * options.scale;
  const std::int64_t first_row = row_count * connection_index / options.connection_count;
  const std::int64_t end_row = row_count * (connection_index + 1) / options.connection_count;
  const std::int64_t request_id = region * kRequestIdsPerClient + first_row;
  VariableGenerator generator(
      {.region_count = options.region_count, .region_id = region, .request_id = request_id},
      options.scale, request_id);
  for (std::int64_t row_index = first_row; row_index < end_row;) {
    std::string batch;
    for (const std::int64_t batch_end = std::min(row_index + kBatchRowCount, end_row);
         row_index < batch_end && batch.size() < kBatchBytes; ++row_index) {
      batch += table.format_row(row_index, generator.draw_variables());
    }
    TRY(copy_batch(connection, table, batch));
  }
  return {};
}

}  // namespace

Result<Ledger> load_database(const std::vector<std::string>& dsns, const LoadOptions& options) {
  const Workload workload = TRY(build_workload(options.features));
  client::Connection schema_connection =
      TRY(client::open_with_retries(dsns.front(), kStatementTimeout));
  for (const std::string& statement : workload.schema) {
    TRY(change_schema(schema_connection, statement));
  }
  const int task_count = options.region_count * options.connection_count;
  TRY(client::run_in_parallel(task_count, [&](int task_index) -> Result<void> {
    const int region = task_index / options.connection_count;
    client::Connection connection =
        TRY(client::open_with_retries(dsns[region % dsns.size()], kStatementTimeout));
    for (const TableData& table : workload.tables) {
      if (region == 0 || table.is_regional) {
        TRY(load_range(connection, table, region, task_index % options.connection_count, options));
      }
    }
    return {};
  }));
  for (const std::string& statement : workload.constraints) {
    TRY(change_schema(schema_connection, statement));
  }
  return Ledger{
      .scale = options.scale, .region_count = options.region_count, .features = options.features};
}

}  // namespace quorate::bench
