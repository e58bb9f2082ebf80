#include "cli/bench/loader.h"

#include "cli/bench/connection.h"
#include "cli/bench/interrupt.h"
#include "cli/bench/parallel.h"
#include "cli/bench/workload.h"

namespace quorate::bench {
namespace {

constexpr auto kStatementTimeout = std::chrono::minutes(5);
constexpr std::int64_t kBatchRowCount = 20'000;
constexpr int kMaxTries = 100;

// Neighbouring regions can share a page, so their batches can conflict.
Result<void> copy_batch(Connection& connection, const TableData& table, std::string_view batch) {
  for (int try_count = 1;; ++try_count) {
    TRY(check_for_interrupt());
    auto result = connection.copy_from(fmt::format("COPY {} FROM STDIN", table.table_name), batch);
    if (result || result.error()->code != ErrorCode::kSerializationFailure ||
        try_count == kMaxTries) {
      return result;
    }
  }
}

Result<void> load_table(Connection& connection, const TableData& table, int region, int scale) {
  VariableGenerator generator({.region_id = region, .request_id = region * kRequestIdsPerClient},
                              scale, region);
  const std::int64_t row_count = table.row_count + table.row_count_per_scale * scale;
  std::string batch;
  for (std::int64_t row_index = 0; row_index < row_count; ++row_index) {
    batch += table.format_row(row_index, generator.draw_variables());
    if ((row_index + 1) % kBatchRowCount == 0 || row_index + 1 == row_count) {
      TRY(copy_batch(connection, table, batch));
      batch.clear();
    }
  }
  return {};
}

}  // namespace

Result<Ledger> load_database(const std::vector<std::string>& dsns, const LoadOptions& options) {
  const Workload workload = TRY(build_workload(options.features));
  Connection schema_connection = TRY(Connection::open(dsns.front(), kStatementTimeout));
  for (const std::string& statement : workload.schema) {
    TRY(schema_connection.execute(statement));
  }
  TRY(run_in_parallel(kRegionCount, [&](int region) -> Result<void> {
    Connection connection = TRY(Connection::open(dsns[region % dsns.size()], kStatementTimeout));
    for (const TableData& table : workload.tables) {
      if (region == 0 || table.is_regional) {
        TRY(load_table(connection, table, region, options.scale));
      }
    }
    return {};
  }));
  return Ledger{.scale = options.scale, .features = options.features};
}

}  // namespace quorate::bench
