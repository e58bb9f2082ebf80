#include "cli/backup/backup_commands.h"

#include "cli/backup/backup.h"
#include "cli/backup/restore.h"
#include "cli/client/interrupt.h"
#include "cli/cluster/cluster_directory.h"
#include "cli/cluster/status.h"
#include "cli/cluster_commands.h"
#include "cli/command_support.h"

namespace quorate {
namespace {

constexpr std::size_t kDefaultConnectionCount = 6;
constexpr std::size_t kMaxConnectionCount = 256;

// Exactly one member is set.
struct Target {
  std::string data_directory;
  std::string cluster_file;
  std::vector<std::string> dsns;
};

struct RestoreOptions {
  std::string input_file;
  Target target;
  ClusterStartOptions new_cluster;
  std::size_t connection_count = kDefaultConnectionCount;
  bool is_verify_only = false;
};

CLI::App& add_target_options(CLI::App& command, Target& target) {
  CLI::App& group = *command.add_option_group("Database")->require_option(1);
  group.add_option("--data-dir", target.data_directory, "Directory of a local cluster");
  group.add_option("--cluster-file", target.cluster_file, "File of a cluster on many machines");
  group.add_option("--dsn", target.dsns,
                   "Connection string of a superuser; pass the password in PGPASSWORD");
  return group;
}

// Returns at least one connection string.
Result<std::vector<std::string>> resolve_dsns(const Target& target) {
  if (!target.dsns.empty()) return target.dsns;
  return get_running_writer_dsns(TRY(target.cluster_file.empty()
                                         ? get_cluster_status(target.data_directory)
                                         : get_remote_cluster_status(target.cluster_file)));
}

Result<void> execute_restore(RestoreOptions options) {
  ProgressPrinter progress;
  const BackupReader reader = TRY(BackupReader::open(options.input_file));
  const RestorePlan plan = TRY(plan_restore(reader, options.connection_count, progress));
  if (options.is_verify_only) return {};
  if (!options.target.data_directory.empty()) {
    options.new_cluster.data_directory = options.target.data_directory;
    fmt::print("{}\n", TRY(start_cluster(options.new_cluster)));
  }
  const std::vector<std::string> writer_dsns = TRY(resolve_dsns(options.target));
  std::vector<std::string> dsns;
  while (dsns.size() < options.connection_count) {
    dsns.push_back(writer_dsns[dsns.size() % writer_dsns.size()]);
  }
  return restore_backup(reader, plan, dsns, progress);
}

void add_backup_command(CLI::App& application) {
  const auto output_file = std::make_shared<std::string>();
  const auto source = std::make_shared<Target>();
  CLI::App& command =
      *application.add_subcommand("backup", "Write one snapshot of a running cluster to a file");
  command.add_option("--output", *output_file, "File to create")->required();
  add_target_options(command, *source);
  set_action(command, [output_file, source]() -> Result<void> {
    client::install_interrupt_handler();
    return create_backup(TRY(resolve_dsns(*source)).front(), *output_file);
  });
}

void add_restore_command(CLI::App& application) {
  const auto options = std::make_shared<RestoreOptions>();
  CLI::App& command = *application.add_subcommand(
      "restore", "Load a backup into an empty cluster; --data-dir creates one if necessary");
  command.add_option("--input", options->input_file, "Backup file")->required();
  command.add_option("--connections", options->connection_count, "Concurrent connections")
      ->capture_default_str()
      ->check(CLI::Range(std::size_t{1}, kMaxConnectionCount));
  CLI::App& target = add_target_options(command, options->target);
  target.add_flag("--verify-only", options->is_verify_only, "Only check the backup file");
  CLI::App& creation = *command.add_option_group("New cluster");
  add_cluster_creation_options(creation, options->new_cluster);
  for (CLI::Option* option : creation.get_options()) {
    option->needs(target.get_option("--data-dir"));
  }
  set_action(command, [options] { return execute_restore(*options); });
}

}  // namespace

void add_backup_commands(CLI::App& application) {
  add_backup_command(application);
  add_restore_command(application);
}

}  // namespace quorate
