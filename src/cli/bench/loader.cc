#include "cli/bench/loader.h"

#include <absl/strings/match.h>

#include <mutex>

#include "cli/bench/workload.h"
#include "cli/client/interrupt.h"
#include "cli/client/parallel.h"
#include "cli/client/retry.h"

namespace quorate::bench {
namespace {

constexpr auto kStatementTimeout = std::chrono::minutes(5);
constexpr auto kSchemaChangeTimeout = std::chrono::hours(24);
constexpr std::int64_t kBatchRowCount = 20'000;
// Fills more than a leaf of any index.
constexpr std::int64_t kLeadingRowCount = 1000;
constexpr std::size_t kBatchBytes = 5'000'000;

// Neighbouring ranges can share a page, so their batches can conflict.
Result<void> copy_batch(client::Connection& connection, const TableData& table,
                        std::string_view batch) {
  TRY(client::check_for_interrupt());
  return client::commit_exactly_once(connection, [&] {
    return connection.copy_from(fmt::format("COPY {} FROM STDIN", table.table_name), batch);
  });
}

Result<void> change_schema(const std::string& dsn, std::span<const std::string> statements) {
  client::Connection connection = TRY(client::open_with_retries(dsn, kStatementTimeout));
  connection.set_timeout(kSchemaChangeTimeout);
  for (const std::string& statement : statements) {
    TRY(client::commit_exactly_once(connection, [&]() -> Result<void> {
      TRY(connection.execute(statement));
      return {};
    }));
  }
  return {};
}

// Prints the amount that all connections have loaded, at intervals. Thread-safe.
class LoadProgress {
 public:
  void record_batch(const TableData& table, std::size_t byte_count) {
    const std::scoped_lock lock(mutex_);
    byte_count_ += byte_count;
    if (client::Clock::now() - start_time_ < next_report_time_) return;
    fmt::print(stderr, "{} s: {} MB of COPY input, now {}\n", next_report_time_.count(),
               byte_count_ / 1'000'000, table.table_name);
    next_report_time_ += kReportInterval;
  }

 private:
  static constexpr std::chrono::seconds kReportInterval{30};

  std::mutex mutex_;
  client::Clock::time_point start_time_ = client::Clock::now();
  std::chrono::seconds next_report_time_ = kReportInterval;
  std::uint64_t byte_count_ = 0;
};

// Loads the range of table that belongs to connection connection_index of region.
Result<void> load_range(client::Connection& connection, const TableData& table, int region,
                        int connection_index, const LoadOptions& options, LoadProgress& progress) {
  const std::int64_t row_count = table.row_count + table.row_count_per_scale * options.scale;
  std::int64_t first_row = row_count * connection_index / options.connection_count;
  std::int64_t end_row = row_count * (connection_index + 1) / options.connection_count;
  // kSchema loads the leading rows of each range, so that the connections of kRows share no leaf.
  // After a conflict they would take turns.
  if (options.step) {
    (options.step == LoadStep::kSchema ? end_row : first_row) =
        std::min(first_row + kLeadingRowCount, end_row);
  }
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
    // Batches are atomic, and have the same rows in every load.
    if (Result<void> result = copy_batch(connection, table, batch);
        !result && !(options.is_resumed && result.error()->code == ErrorCode::kUniqueViolation)) {
      return result;
    }
    progress.record_batch(table, batch.size());
  }
  return {};
}

Result<void> load_rows(const std::vector<std::string>& dsns, const Workload& workload,
                       const LoadOptions& options) {
  const int total_count = options.region_count * options.connection_count;
  const int own_count =
      (total_count + options.part_count - 1 - options.part_index) / options.part_count;
  LoadProgress progress;
  const int worker_count = options.step == LoadStep::kSchema ? 1 : own_count;
  return client::run_on_workers(
      worker_count, own_count, [&](int, std::int64_t own_index) -> Result<void> {
        const int index = options.part_index + static_cast<int>(own_index) * options.part_count;
        const int region = index / options.connection_count;
        const int dsn_index = std::ssize(dsns) > options.region_count ? index : region;
        client::Connection connection =
            TRY(client::open_with_retries(dsns[dsn_index % dsns.size()], kStatementTimeout));
        for (const TableData& table : workload.tables) {
          if (region == 0 || table.is_regional) {
            TRY(load_range(connection, table, region, index % options.connection_count, options,
                           progress));
          }
        }
        return {};
      });
}

}  // namespace

Result<Ledger> load_database(const std::vector<std::string>& dsns, const LoadOptions& options) {
  if (options.part_index >= options.part_count ||
      (options.part_count > 1 && options.step != LoadStep::kRows)) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "--part {} must be below --parts {}, and both require --step rows",
                      options.part_index, options.part_count);
  }
  Workload workload = TRY(build_workload(options.features));
  if (options.is_resumed && (options.step != LoadStep::kRows ||
                             !std::ranges::all_of(workload.tables, &TableData::has_unique_key))) {
    return make_error(
        ErrorCode::kInvalidParameterValue,
        "--resume requires --step rows, and a mix whose tables all have a unique key");
  }
  for (std::string& statement : workload.constraints) {
    if (!options.validates_foreign_keys && absl::StrContains(statement, "FOREIGN KEY"))
      statement += " NOT VALID";
  }
  const auto has_step = [&](LoadStep step) { return options.step.value_or(step) == step; };
  if (has_step(LoadStep::kSchema)) TRY(change_schema(dsns.front(), workload.schema));
  if (options.step != LoadStep::kConstraints) TRY(load_rows(dsns, workload, options));
  if (has_step(LoadStep::kConstraints)) TRY(change_schema(dsns.front(), workload.constraints));
  return Ledger{
      .scale = options.scale, .region_count = options.region_count, .features = options.features};
}

}  // namespace quorate::bench
