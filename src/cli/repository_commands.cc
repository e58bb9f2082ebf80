#include "cli/repository_commands.h"

#include "cli/client/interrupt.h"
#include "cli/cluster_location.h"
#include "cli/command_support.h"
#include "cli/repository/archive_service.h"
#include "cli/repository/prune.h"
#include "cli/repository/repository_status.h"
#include "node/node_process.h"

namespace quorate {
namespace {

constexpr std::uint32_t kMaxRetentionDays = 36'500;

void add_archive_command(CLI::App& application) {
  struct Options {
    ClusterLocation location;
    std::string repository;
    std::optional<SocketAddress> metrics_address;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *application.add_subcommand(
      "archive", "Copy the commit logs to a repository continuously, for restores by time");
  add_location_options(command, options->location);
  add_repository_option(command, options->repository)->required();
  add_address_option(command, "--metrics-listen", options->metrics_address,
                     "Address at which to serve /metrics and /ready");
  set_action(command, [options] {
    client::install_interrupt_handler();
    configure_process("archive");
    return run_archive_service(options->location.get_cluster_file(),
                               Repository(options->repository), options->metrics_address);
  });
}

void add_status_command(CLI::App& parent) {
  const auto path = std::make_shared<std::string>();
  CLI::App& command = *parent.add_subcommand(
      "status", "List the times that can be restored; fail if the archive is stalled or has a gap");
  add_repository_option(command, *path)->required();
  set_action(command, [path]() -> Result<void> {
    const Repository repository(*path);
    fmt::print("{}", TRY(format_backup_table(repository)));
    std::fflush(stdout);
    const NodeReport report = get_repository_report(repository, get_unix_time());
    if (report.is_ready) return check_newest_backup(repository);
    return make_error(ErrorCode::kUnavailable, "{}", report.detail);
  });
}

void add_prune_command(CLI::App& parent) {
  struct Options {
    std::string repository;
    std::optional<std::uint32_t> day_count;
    std::optional<UnixTime> oldest_time;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *parent.add_subcommand("prune", "Remove the backups and logs that only older times need");
  add_repository_option(command, options->repository)->required();
  CLI::App& retention = *command.add_option_group("Retention")->require_option(1);
  add_count_option(retention, "--keep-days", options->day_count, 0, kMaxRetentionDays,
                   "Keep every time within this many days restorable");
  add_time_option(retention, "--keep-since", options->oldest_time,
                  "Keep every time from this one on restorable");
  set_action(command, [options]() -> Result<void> {
    const Duration age = std::chrono::days(options->day_count.value_or(0));
    const PruneResult removed =
        TRY(prune_repository(Repository(options->repository),
                             options->oldest_time.value_or(get_unix_time() - age.count())));
    fmt::print("removed {} backups and {} log files\n", removed.backup_count,
               removed.log_file_count);
    return {};
  });
}

}  // namespace

CLI::Option* add_repository_option(CLI::App& command, std::string& path) {
  return command
      .add_option("--repository", path, "Directory or S3 URL of page backups and archived logs")
      ->check([](const std::string& text) { return text.empty() ? "expected a directory" : ""; });
}

CLI::Option* add_time_option(CLI::App& command, const std::string& name,
                             std::optional<UnixTime>& time, const std::string& description) {
  return add_parsed_option(command, name, time, parse_unix_time, description)->type_name("TIME");
}

void add_repository_commands(CLI::App& application) {
  add_archive_command(application);
  CLI::App& repository = *application.add_subcommand("repository", "Manage a backup repository");
  repository.require_subcommand(1);
  add_status_command(repository);
  add_prune_command(repository);
}

}  // namespace quorate
