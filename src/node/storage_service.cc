#include <spdlog/spdlog.h>

#include "node/backup_source.h"
#include "node/node_process.h"
#include "node/quarantine_directory.h"
#include "node/writer_time_file.h"
#include "platform/file_disk.h"
#include "platform/rocksdb_store.h"
#include "runtime/completion_waiter.h"
#include "storage/storage_node.h"

namespace quorate {
namespace {

constexpr std::uint32_t kDefaultCacheMb = 256;
constexpr Duration kReadinessPollInterval = std::chrono::milliseconds(10);
constexpr Duration kSpacePollInterval = std::chrono::milliseconds(500);
constexpr std::size_t kColdLogCheckBytes = std::size_t{16} << 20U;
constexpr std::uintmax_t kDefaultReservePercent = 15;
// A page copy may use the reserve beyond this, which suffices for the WAL and for compactions.
constexpr std::uintmax_t kMaxCopyReserveBytes = std::uintmax_t{4} << 30U;

struct DiskSpace {
  std::uintmax_t capacity = 0;
  std::uintmax_t available = 0;
  std::uintmax_t reserve = 0;
};

std::optional<DiskSpace> measure_space(const std::filesystem::path& path,
                                       std::optional<std::uint32_t> reserve_mb) {
  std::error_code error;
  const auto space = std::filesystem::space(path, error);
  if (error) return std::nullopt;
  return DiskSpace{.capacity = space.capacity,
                   .available = space.available,
                   .reserve = reserve_mb ? std::uintmax_t{*reserve_mb} << 20U
                                         : space.capacity / 100 * kDefaultReservePercent};
}

StorageOptions get_storage_options(const NodeEnvironment& environment) {
  StorageOptions options{
      .creates_volume = environment.data_directory->is_new_volume(),
      .secret_fingerprint = compute_secret_fingerprint(environment.config),
      .has_unverified_pages = environment.data_directory->has_unverified_pages()};
  if (const std::optional<std::uint32_t> rate = environment.config.repair_mb_per_s) {
    options.copy_bytes_per_second = std::size_t{*rate} << 20U;
  }
  if (const std::optional<std::uint32_t> retention_mb = environment.config.log_retention_mb) {
    const std::size_t margin_bytes = options.max_log_bytes - options.log_retention_bytes;
    options.log_retention_bytes = std::size_t{*retention_mb} << 20U;
    options.max_log_bytes = options.log_retention_bytes + margin_bytes;
  }
  return options;
}

void add_restart_state(const StorageStatus& status, NodeReport& report) {
  const RestartObstacles& obstacles = status.restart_obstacles;
  for (const Member& member : report.membership.members) {
    if (obstacles.missing_nodes.test(get_node_index(member.info.id))) {
      report.awaited_nodes.push_back(member.info.id);
    }
  }
  report.shows_loss =
      obstacles.shows_loss() || (status.halt && status.halt->cause == HaltCause::kLostEntry);
  report.is_fenced = status.halt && status.halt->cause == HaltCause::kFenced;
  const std::string detail =
      status.halt ? status.halt->description : obstacles.format_description(report.membership);
  if (!detail.empty()) report.detail = detail;
}

void add_quarantine_state(const QuarantineStatus& quarantine, NodeReport& report) {
  report.quarantined_snapshots = quarantine.snapshot_names;
  report.metrics.push_back({"quarantined_snapshots", quarantine.snapshot_names.size()});
  if (!quarantine.error.empty()) {
    report.detail = "cannot quarantine the replicas that have moved away: " + quarantine.error;
  } else if (quarantine.is_creating_snapshot) {
    report.detail = "quarantining the replicas that have moved away";
  } else {
    return;
  }
  report.is_ready = false;
  // The peers are not missing. They have a later membership.
  report.awaited_nodes.clear();
}

class StorageService final : public NodeService {
 public:
  StorageService(const NodeEnvironment& environment, std::unique_ptr<Disk> disk,
                 std::unique_ptr<Disk> cold_disk, std::unique_ptr<KeyValueStore> store,
                 std::unique_ptr<DiskSnapshots> snapshots)
      : loop_(environment.loop),
        data_directory_(*environment.data_directory),
        reserve_mb_(environment.config.disk_reserve_mb),
        cold_log_mb_(environment.config.cold_log_mb),
        disk_(std::move(disk)),
        cold_disk_(std::move(cold_disk)),
        store_(std::move(store)),
        snapshots_(std::move(snapshots)),
        node_(get_topology(environment.config), environment.node.id,
              get_storage_options(environment), loop_, environment.network, *disk_, *cold_disk_,
              *store_, *snapshots_),
        backup_source_(loop_, node_, data_directory_.get_path() / "archived"),
        writer_time_file_(loop_, node_, data_directory_.get_path() / "writer-time") {}

  Result<void> start() override {
    backup_source_.start();
    writer_time_file_.start();
    TRY(node_.start());
    poll_free_space();
    // Until the node has been ready once, a crash repeats the creation.
    if (data_directory_.is_new_volume()) {
      clear_marker_when([this] { return node_.get_status().is_ready; },
                        &DataDirectory::clear_new_volume_marker);
    }
    if (data_directory_.has_unverified_pages()) {
      clear_marker_when([this] { return node_.are_pages_verified(); },
                        &DataDirectory::clear_unverified_pages_marker);
    }
    return {};
  }

  [[nodiscard]] NodeReport get_report() const override {
    const StorageStatus status = node_.get_status();
    NodeReport report{.is_ready = status.is_ready && status.has_quorum && !status.is_disk_stalled &&
                                  !status.is_lagging,
                      .metrics = {{"disk_stalled", status.is_disk_stalled ? 1U : 0U},
                                  {"log_bytes", status.log_bytes},
                                  {"cold_log_bytes", node_.get_logs().get_cold_logs().get_bytes()},
                                  {"held_attempt_bytes", status.held_attempt_bytes},
                                  {"applied_entries", count_entries(status.applied)},
                                  {"checkpointed_entries", count_entries(status.checkpointed)},
                                  {"incomplete_segments", status.incomplete_segments.size()},
                                  {"copied_bytes_total", status.copied_bytes},
                                  {"damaged_page_ranges", status.damaged_range_count},
                                  {"scrubbed_bytes_total", status.scrubbed_bytes},
                                  {"page_mismatches_total", status.page_mismatch_count}},
                      .applied = status.applied,
                      .membership = node_.get_placement().get_membership()};
    if (free_space_ != FreeSpace::kAmple) report.detail = "too little free space for more replicas";
    if (const Member* const writer = status.unlinked_writer
                                         ? report.membership.find_member(*status.unlinked_writer)
                                         : nullptr) {
      report.is_ready = false;
      report.detail = fmt::format("no direct link to {}", writer->info.name);
    }
    if (status.is_lagging) {
      report.detail =
          fmt::format("over {} s behind the other replicas", CatchUpMonitor::kMaxLag.count());
    }
    if (!status.has_quorum) report.detail = "fewer than 4 replicas of a log answer";
    if (!status.is_ready) report.detail = "catching up with the other replicas";
    if (!status.incomplete_segments.empty() && status.copied_bytes > 0) {
      report.detail = fmt::format("copying {} segments, {} MiB so far",
                                  status.incomplete_segments.size(), status.copied_bytes >> 20U);
      if (free_space_ != FreeSpace::kAmple) report.detail += ", with little free disk space";
    }
    if (status.damaged_range_count > 0) {
      report.detail =
          fmt::format("repairing {} ranges of damaged pages", status.damaged_range_count);
    }
    if (status.nodes_with_other_pages.any()) {
      report.detail =
          fmt::format("the pages may be of another cluster: they differ from those of {} replicas",
                      status.nodes_with_other_pages.count());
    }
    if (status.is_scanning_origins) report.detail = "the checkpoint is damaged; reading all pages";
    if (status.is_rolling_back) report.detail = "erasing the page versions that were discarded";
    if (!status.page_store_error.empty()) report.detail = status.page_store_error;
    if (report.membership.version == 0) {
      report.detail = "waiting for the membership from a peer";
      if (status.is_wal_lost) report.detail.insert(0, "the WAL is lost; ");
    }
    if (status.is_disk_stalled) report.detail = "disk is stalled or full";
    add_restart_state(status, report);
    add_quarantine_state(status.quarantine, report);
    report.metrics.push_back({"restart_awaited_nodes", report.awaited_nodes.size()});
    return report;
  }

  [[nodiscard]] PageDatabase* find_page_database() override { return &node_.get_database(); }
  Result<BackupReply> serve_backup(const BackupRequest& request) override {
    return backup_source_.serve_request(request);
  }

  [[nodiscard]] std::optional<DiskSummary> get_disk_summary(
      const LogPositions& available) const override {
    return node_.get_disk_summary(available);
  }
  LogIndex count_cold_entries(EntryId previous) override {
    const auto entries = wait_for_completion<std::vector<LogEntry>>([&](auto completion) {
      node_.read_cold_entries(previous, kColdLogCheckBytes, std::move(completion));
    });
    return entries ? entries->size() : 0;
  }
  void suspend_appends() override { node_.suspend_appends(); }
  Result<void> force_restart(const ForcedRestartPlan& plan) override {
    return node_.force_restart(plan);
  }
  [[nodiscard]] ForcedRestartList get_forced_restarts() const override {
    return node_.get_history_guard().get_forced_restarts();
  }
  [[nodiscard]] bool is_stale() const override {
    return node_.get_history_guard().is_halted_by(HaltCause::kStaleProcess);
  }
  [[nodiscard]] std::optional<std::uint8_t> find_conflicting_zone() const override {
    return node_.find_conflicting_zone();
  }

 private:
  // The cold logs leave the reserve, and half of the other space, to the WAL and the pages.
  void limit_cold_logs(const DiskSpace& space, std::uint64_t cold_bytes) {
    std::uint64_t capacity =
        (std::max(space.available + cold_bytes, space.reserve) - space.reserve) / 2;
    if (cold_log_mb_) capacity = std::min(capacity, std::uint64_t{*cold_log_mb_} << 20U);
    node_.set_cold_log_capacity(capacity);
  }

  void poll_free_space() {
    std::optional<DiskSpace> space = measure_space(data_directory_.get_path(), reserve_mb_);
    if (const std::optional<DiskSpace> wal_space =
            measure_space(data_directory_.get_wal_path(), reserve_mb_)) {
      const std::uint64_t cold_bytes = node_.get_logs().get_cold_logs().get_bytes();
      limit_cold_logs(*wal_space, cold_bytes);
      // Cold logs shrink as the pages on their file system grow, so they must not prevent a repair.
      if (space && space->capacity == wal_space->capacity) space->available += cold_bytes;
    }
    if (!space || space->available < space->reserve) {
      free_space_ = FreeSpace::kBelowReserve;
    } else {
      free_space_ = space->available < 2 * space->reserve ? FreeSpace::kLow : FreeSpace::kAmple;
    }
    node_.set_free_space(free_space_);
    loop_.schedule(kSpacePollInterval, [this] { poll_free_space(); });
  }

  void clear_marker_when(const std::function<bool()>& is_due,
                         Result<void> (DataDirectory::*clear_marker)()) {
    const auto retry = [=, this] { clear_marker_when(is_due, clear_marker); };
    if (!is_due()) {
      loop_.schedule(kReadinessPollInterval, retry);
    } else if (const Result<void> result = (data_directory_.*clear_marker)(); !result) {
      spdlog::error("{}", result.error()->message);
      loop_.schedule(std::chrono::seconds(1), retry);
    }
  }

  EventLoop& loop_;
  DataDirectory& data_directory_;
  std::optional<std::uint32_t> reserve_mb_;
  std::optional<std::uint32_t> cold_log_mb_;
  FreeSpace free_space_ = FreeSpace::kAmple;
  std::unique_ptr<Disk> disk_;
  std::unique_ptr<Disk> cold_disk_;
  std::unique_ptr<KeyValueStore> store_;
  std::unique_ptr<DiskSnapshots> snapshots_;
  StorageNode node_;
  BackupSource backup_source_;
  WriterTimeFile writer_time_file_;
};

}  // namespace

Result<std::unique_ptr<NodeService>> create_storage_service(const NodeEnvironment& environment) {
  CHECK(environment.data_directory != nullptr);
  const DataDirectory& directory = *environment.data_directory;
  const std::size_t cache_mb = environment.options.cache_mb.value_or(
      environment.config.storage_cache_mb.value_or(kDefaultCacheMb));
  std::unique_ptr<Disk> disk = TRY(open_file_disk(environment.loop, directory.get_wal_path()));
  std::unique_ptr<Disk> cold_disk = TRY(open_file_disk(environment.loop, directory.get_wal_path()));
  const DiskSpace page_space =
      measure_space(directory.get_pages_path(), environment.config.disk_reserve_mb)
          .value_or(DiskSpace());
  std::unique_ptr<LocalKeyValueStore> local_store =
      create_rocksdb_store(environment.loop, directory.get_pages_path(), cache_mb << 20U,
                           std::min(page_space.reserve, kMaxCopyReserveBytes));
  auto snapshots = std::make_unique<QuarantineDirectory>(environment.loop, directory, *local_store);
  std::unique_ptr<KeyValueStore> store = std::move(local_store);
  if (DiskFaultInjector* const injector = environment.disk_fault_injector) {
    disk = injector->decorate(std::move(disk));
    cold_disk = injector->decorate(std::move(cold_disk));
    store = injector->decorate(std::move(store));
  }
  return std::make_unique<StorageService>(environment, std::move(disk), std::move(cold_disk),
                                          std::move(store), std::move(snapshots));
}

}  // namespace quorate
