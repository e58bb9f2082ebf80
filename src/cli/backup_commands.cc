#include "cli/backup_commands.h"

#include "cli/backup/backup.h"
#include "cli/backup/restore.h"
#include "cli/client/interrupt.h"
#include "cli/cluster/status.h"
#include "cli/cluster_commands.h"
#include "cli/cluster_location.h"
#include "cli/command_support.h"
#include "cli/repository/redo_verification.h"
#include "cli/repository/volume_backup.h"
#include "cli/repository/volume_restore.h"
#include "cli/repository_commands.h"
#include "node/node_process.h"
#include "runtime/machine.h"

namespace quorate {
namespace {

// `restore --verify-only` fills this fraction of the memory with pages and their redo.
constexpr std::size_t kRedoMemoryDivisor = 8;

constexpr std::size_t kDefaultConnectionCount = 6;
constexpr std::size_t kMaxConnectionCount = 256;
constexpr std::uint32_t kMaxNodeMbPerSecond = 100'000;

// Exactly one member is set.
struct Target : ClusterLocation {
  std::vector<std::string> dsns;
};

struct BackupOptions {
  std::string output_file;
  std::string repository;
  Target source;
  VolumeBackupOptions volume;
};

struct RestoreOptions {
  std::string input_file;
  std::string repository;
  RestoreTarget restore_target;
  Target target;
  ClusterStartOptions new_cluster;
  std::size_t connection_count = kDefaultConnectionCount;
  bool is_verify_only = false;
  std::optional<std::uint32_t> part_number;
  std::optional<std::uint32_t> part_count;
};

CLI::App& add_target_options(CLI::App& command, Target& target) {
  CLI::App& group = *command.add_option_group("Database")->require_option(1);
  add_data_directory_option(group, target.data_directory);
  group.add_option("--cluster-file", target.cluster_file, "File of a cluster on many machines");
  group.add_option("--dsn", target.dsns,
                   "Connection string of a superuser; pass the password in PGPASSWORD");
  return group;
}

// Returns at least one connection string.
Result<std::vector<std::string>> resolve_dsns(const Target& target) {
  if (!target.dsns.empty()) return target.dsns;
  return wait_for_writer_dsns([&] {
    return target.cluster_file.empty() ? get_cluster_status(target.data_directory)
                                       : get_remote_cluster_status(target.cluster_file);
  });
}

Result<void> restore_from_file(RestoreOptions options) {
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

// Returns the result of restore_volume.
Result<std::uint64_t> restore_local_cluster(const RestoreSource& source,
                                            ClusterStartOptions options,
                                            ProgressPrinter& progress) {
  options.segment_count = options.segment_count.value_or(source.volume.segment_count);
  TRY(check_segment_count(source, *options.segment_count));
  const ClusterConfig config = TRY(start_restore_target(options));
  Result<std::uint64_t> result = restore_volume(source, config, progress);
  if (!result) {
    TRY(stop_cluster(options.data_directory));
    return result;
  }
  fmt::print("{}\n", TRY(start_cluster(options)));
  return result;
}

Result<void> restore_from_repository(RestoreOptions options) {
  client::install_interrupt_handler();
  configure_process("restore");
  const RestorePart part{options.part_number.value_or(1) - 1, options.part_count.value_or(1)};
  if (part.index >= part.count) {
    return make_error(ErrorCode::kInvalidParameterValue, "--part {} exceeds --parts {}",
                      part.index + 1, part.count);
  }
  ProgressPrinter progress;
  const RestoreSource source =
      TRY(select_restore_source(Repository(options.repository), options.restore_target, progress));
  // This is returned last, because the restore may be the intended one.
  Result<void> point_check = check_restore_point(source);
  if (!point_check && !options.is_verify_only) {
    progress.print_line("warning: " + point_check.error()->message);
  }
  std::uint64_t partial_page_count = 0;
  if (options.is_verify_only) {
    TRY(verify_page_files(source.repository, source.chain, progress));
    TRY(verify_archived_redo(source, get_memory_bytes() / kRedoMemoryDivisor, progress));
  } else if (options.target.is_local()) {
    options.new_cluster.data_directory = options.target.data_directory;
    partial_page_count = TRY(restore_local_cluster(source, options.new_cluster, progress));
  } else {
    partial_page_count =
        TRY(restore_volume(source, TRY(options.target.load_config()), progress, part));
  }
  if (partial_page_count == 0) return point_check;
  return make_error(ErrorCode::kDataCorrupted,
                    "the data is restored, but {} of its pages cannot be read, because their "
                    "archived redo does not apply. "
                    "Run `quorate cluster verify --tables`, and REINDEX the tables that it names",
                    partial_page_count);
}

Result<void> execute_backup(const BackupOptions& options) {
  client::install_interrupt_handler();
  if (options.repository.empty()) {
    return create_backup(TRY(resolve_dsns(options.source)), options.output_file);
  }
  configure_process("backup");
  return back_up_volume(options.source.get_cluster_file(), Repository(options.repository),
                        options.volume);
}

void add_backup_command(CLI::App& application) {
  const auto options = std::make_shared<BackupOptions>();
  CLI::App& command = *application.add_subcommand("backup", "Back up a running cluster");
  CLI::App& source = add_target_options(command, options->source);
  CLI::App& destination = *command.add_option_group("Destination")->require_option(1);
  CLI::Option* const repository =
      add_repository_option(destination, options->repository)->excludes(source.get_option("--dsn"));
  destination.add_option("--output", options->output_file, "Logical backup file to create");
  command.add_flag("--full", options->volume.is_full, "Copy the unchanged pages too")
      ->needs(repository);
  command
      .add_option("--node-mb-per-s", options->volume.node_mb_per_second,
                  "MiB of pages that each storage node reads per second")
      ->capture_default_str()
      ->check(CLI::Range(1U, kMaxNodeMbPerSecond))
      ->needs(repository);
  set_action(command, [options] { return execute_backup(*options); });
}

void add_restore_command(CLI::App& application) {
  const auto options = std::make_shared<RestoreOptions>();
  CLI::App& command = *application.add_subcommand(
      "restore", "Load a backup into an empty cluster; --data-dir creates one if necessary");
  CLI::App& source = *command.add_option_group("Source")->require_option(1);
  CLI::Option* const repository = add_repository_option(source, options->repository);
  CLI::Option* const input =
      source.add_option("--input", options->input_file, "Logical backup file");
  add_time_option(command, "--to-time", options->restore_target.time,
                  "Omit the commits after this time (default: the end of the archive)")
      ->needs(repository);
  add_count_option(command, "--occurrence", options->restore_target.occurrence_number, 1,
                   std::numeric_limits<std::uint32_t>::max(),
                   "Which occurrence of --to-time to restore, if the clocks went back")
      ->needs("--to-time");
  command
      .add_flag("--accept-unverified-history", options->restore_target.accepts_unverified_history,
                "Use files of an earlier release that could hide a rollback of the cluster")
      ->needs(repository);
  command.add_option("--connections", options->connection_count, "Concurrent connections")
      ->capture_default_str()
      ->check(CLI::Range(std::size_t{1}, kMaxConnectionCount))
      ->needs(input);
  CLI::App& target = add_target_options(command, options->target);
  target.add_flag("--verify-only", options->is_verify_only, "Only check the backup");
  repository->excludes(target.get_option("--dsn"));
  CLI::Option* const parts =
      add_count_option(command, "--parts", options->part_count, 1, kMaxSegmentCount,
                       "Number of machines that run this command together");
  parts->needs(repository, target.get_option("--cluster-file"));
  parts->needs(add_count_option(command, "--part", options->part_number, 1, kMaxSegmentCount,
                                "This machine's number, from 1")
                   ->needs(parts));
  CLI::App& creation = *command.add_option_group("New cluster");
  add_cluster_creation_options(creation, options->new_cluster);
  for (CLI::Option* option : creation.get_options()) {
    option->needs(target.get_option("--data-dir"));
  }
  set_action(command, [options] {
    return options->repository.empty() ? restore_from_file(*options)
                                       : restore_from_repository(*options);
  });
}

}  // namespace

void add_backup_commands(CLI::App& application) {
  add_backup_command(application);
  add_restore_command(application);
}

}  // namespace quorate
