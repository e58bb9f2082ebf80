#include "cli/backup/backup.h"

#include <thread>

#include "cli/backup/backup_file.h"
#include "cli/backup/progress.h"
#include "cli/client/interrupt.h"
#include "cli/client/maintenance_session.h"

namespace quorate {
namespace {

// A step is restored by one transaction.
constexpr std::size_t kStepBytes = std::size_t{1} << 20U;
// The largest row that COPY FROM accepts.
constexpr std::size_t kMaxRowBytes = std::size_t{256} << 20U;
constexpr auto kRetryDelay = std::chrono::seconds(1);

class BackupJob {
 public:
  BackupJob(client::Connection connection, BackupWriter writer)
      : connection_(std::move(connection)), writer_(std::move(writer)) {}

  Result<void> run() {
    client::Rows script;
    TRY(client::retry_transient_errors([&]() -> Result<void> {
      TRY(connection_.roll_back());
      TRY(connection_.execute("BEGIN READ ONLY"));
      script = TRY(connection_.execute("TABLE quorate_restore_script"));
      TRY(connection_.execute("SAVEPOINT before_copy"));
      return {};
    }));
    for (const client::Row& row : script) {
      BackupStep step{.stage = row.at(0), .table_name = row.at(1), .statement = row.at(2)};
      TRY(step.statement.empty() ? copy_table(step) : writer_.append_step(step));
    }
    TRY(writer_.finish());
    progress_.print_line(fmt::format("backup complete: {} tables, {} rows, {} bytes", table_count_,
                                     row_count_, writer_.get_size()));
    return {};
  }

 private:
  Result<void> copy_table(BackupStep& step) {
    ++table_count_;
    std::uint64_t copied_count = 0;
    auto last_progress_time = client::Clock::now();
    while (true) {
      const std::uint64_t initial_count = copied_count;
      Result<void> result = copy_remaining_rows(step, copied_count);
      if (result) return flush_rows(step);
      if (copied_count > initial_count) last_progress_time = client::Clock::now();
      if (result.error()->code != ErrorCode::kUnavailable ||
          client::Clock::now() - last_progress_time > kMaintenanceResponseTimeout) {
        return result;
      }
      progress_.print_line(
          fmt::format("reading {} again: {}", step.table_name, result.error()->message));
      std::this_thread::sleep_for(kRetryDelay);
      TRY(client::check_for_interrupt());
      TRY(connection_.execute("ROLLBACK TO before_copy"));
    }
  }

  // Skips the first copied_count rows, which one snapshot returns in the same order each time.
  Result<void> copy_remaining_rows(BackupStep& step, std::uint64_t& copied_count) {
    std::uint64_t received_count = 0;
    return connection_.copy_to(fmt::format("COPY {} TO STDOUT", step.table_name),
                               [&](std::string_view row) {
                                 if (++received_count <= copied_count)
                                   return client::check_for_interrupt();
                                 ++copied_count;
                                 return append_row(row, step);
                               });
  }

  Result<void> append_row(std::string_view row, BackupStep& step) {
    if (row.size() > kMaxRowBytes) {
      return make_error(ErrorCode::kProgramLimitExceeded,
                        "a row of {} has {} bytes as text, but at most {} can be restored",
                        step.table_name, row.size(), kMaxRowBytes);
    }
    if (step.rows.size() + row.size() > kStepBytes) TRY(flush_rows(step));
    step.rows += row;
    ++step.row_count;
    return {};
  }

  Result<void> flush_rows(BackupStep& step) {
    TRY(client::check_for_interrupt());
    if (step.row_count == 0) return {};
    TRY(writer_.append_step(step));
    row_count_ += std::exchange(step.row_count, 0);
    step.rows.clear();
    progress_.print_line_if_due(fmt::format("{} rows and {} MiB written, now reading {}",
                                            row_count_, writer_.get_size() >> 20U,
                                            step.table_name));
    return {};
  }

  client::Connection connection_;
  BackupWriter writer_;
  ProgressPrinter progress_;
  std::size_t table_count_ = 0;
  std::uint64_t row_count_ = 0;
};

}  // namespace

Result<void> create_backup(std::span<const std::string> dsns,
                           const std::filesystem::path& output_file) {
  BackupWriter writer = TRY(BackupWriter::create(output_file));
  return BackupJob(TRY(open_any_maintenance_session(dsns)), std::move(writer)).run();
}

}  // namespace quorate
