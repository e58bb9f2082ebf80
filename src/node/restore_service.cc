#include <spdlog/spdlog.h>

#include <regex>

#include "base/checksum.h"
#include "node/node_process.h"
#include "platform/file_disk.h"
#include "platform/rocksdb_store.h"
#include "protocol/log_history.h"
#include "runtime/background.h"
#include "runtime/completion_waiter.h"
#include "storage/cluster_progress.h"
#include "storage/log/durable_log.h"
#include "storage/pages/page_database.h"
#include "storage/storage_options.h"
#include "txn/internal_trees.h"

namespace quorate {
namespace {

constexpr std::size_t kCacheBytes = std::size_t{64} << 20U;
constexpr Duration kOpenPollInterval = std::chrono::milliseconds(10);
// Lets the reply to FinishRestore leave before the process is replaced.
constexpr Duration kRestartDelay = std::chrono::milliseconds(100);

// B5: the logs of the new volume continue those of the old one, so that no page id, epoch or entry
// that the pages mention is used again.
LogHeaders create_close_markers(const LogHeaders& last_headers) {
  // E4: the id of the new epoch must be equal on every node.
  const LowWaterMark low_water_mark = make_first_sequence(compute_checksum(encode(last_headers)));
  LogHeaders markers;
  std::ranges::transform(last_headers, markers.begin(), [&](const EntryHeader& last) {
    return EntryHeader{.position = {last.position.epoch + 1, last.position.index + 1},
                       .kind = EntryKind::kCloseMarker,
                       .dependencies = get_indexes(last_headers),
                       .low_water_mark = low_water_mark,
                       .next_page_number = last.next_page_number,
                       .membership_version = kInitialMembershipVersion};
  });
  return markers;
}

// Regular expressions for the names that a node creates in one of its subdirectories.
struct EntryPatterns {
  const char* files;
  const char* directories;
};

constexpr EntryPatterns kWalPatterns{
    .files = R"(wal-[0-9a-f]{16}|log-\d{1,3}-(0|[1-9]\d*)|records-lost|written-sequence)",
    .directories = R"(owner-[0-9a-f]{8}-\d+)"};
constexpr EntryPatterns kPagePatterns{
    .files = R"(\d{6,}\.(log|sst|blob|dbtmp)(\.trash)?|(MANIFEST|OPTIONS)-\d+(\.dbtmp)?|)"
             R"(CURRENT|IDENTITY|LOCK|batch\.tmp|(compaction-\d+|read-probe|lost-keys)(\.tmp)?)",
    .directories = R"(owner-[0-9a-f]{8}-\d+|loading|detached|damaged|unreadable)"};

// Removes only the entries that match patterns. path can be a mount point or a symbolic link to
// a disk that has other contents.
Result<void> clear_directory(const std::filesystem::path& path, const EntryPatterns& patterns) {
  const std::regex file_pattern(patterns.files);
  const std::regex directory_pattern(patterns.directories);
  if (!TRY(probe_path(path))) return {};
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path, error), end; entry != end;
       entry.increment(error)) {
    // An entry whose type is unreadable, such as a dangling link, counts as a file.
    std::error_code type_error;
    const bool is_directory = entry->is_directory(type_error);
    if (std::regex_match(entry->path().filename().native(),
                         is_directory ? directory_pattern : file_pattern))
      TRY(remove_directory(entry->path()));
  }
  if (error) return make_file_error("list", path, error.value());
  return {};
}

Result<std::vector<CopiedPage>> decompress_pages(const std::vector<PageBlock>& blocks) {
  std::vector<CopiedPage> pages;
  for (const PageBlock& block : blocks) {
    std::vector<CopiedPage> block_pages = TRY(block.decompress_value());
    std::ranges::move(block_pages, std::back_inserter(pages));
  }
  // B5: with an unwritten root, the tree stands for the initial membership.
  std::erase_if(pages, [](const CopiedPage& page) { return page.page == kMembershipTree; });
  return pages;
}

// Writes the page store and the WAL of one storage node. It ignores the other nodes.
class RestoreService final : public NodeService, private MessageReceiver {
 public:
  RestoreService(const NodeEnvironment& environment, std::unique_ptr<Disk> disk)
      : loop_(environment.loop),
        directory_(*environment.data_directory),
        placement_(create_initial_membership(get_topology(environment.config))),
        self_(environment.node.id),
        disk_(std::move(disk)),
        store_(create_rocksdb_store(environment.loop, directory_.get_pages_path(), kCacheBytes)),
        wal_(loop_, *disk_, StorageOptions().wal_file_bytes),
        database_(loop_, *store_) {
    environment.network.set_receiver(*this);
  }

  Result<void> start() override {
    // Every imported revision is in the restored snapshot.
    database_.set_retained_snapshots({.horizon = make_unbounded_snapshot()});
    database_.open();
    return wal_.replay([](std::string_view /*records*/) { return Result<void>(); }, [] {});
  }

  [[nodiscard]] NodeReport get_report() const override {
    return {.detail = "waiting for `quorate restore` to finish",
            .unfinished_restore_parts = list_unfinished_parts()};
  }
  [[nodiscard]] PageDatabase* find_page_database() override { return &database_; }
  [[nodiscard]] bool is_stale() const override { return is_stale_; }

  Result<BackupReply> serve_backup(const BackupRequest& request) override {
    const auto* const read = std::get_if<RestoredPageRequest>(&request);
    if (read == nullptr || !are_logs_closed_) return NodeService::serve_backup(request);
    MaterializedPage page =
        TRY(wait_for_completion<MaterializedPage>([&](auto completion) {
              database_.read_page(read->page, database_.get_checkpoint().closed_snapshot, "",
                                  std::move(completion));
            }).and_then(require_complete_page));
    return RestoredPageReply{page.version, std::move(page.image)};
  }

  Result<void> serve_restore(const RestoreRequest& request) override {
    if (request.membership != placement_.get_id()) {
      return make_error(ErrorCode::kConfigFileError, "the node's cluster file lists other nodes");
    }
    if (const auto* const begin = std::get_if<BeginRestore>(&request.step)) {
      TRY(register_part(request.restore_id, *begin));
    }
    const auto part = std::ranges::find(parts_, request.restore_id, &PartState::restore_id);
    if (part == parts_.end()) {
      return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                        "the node has restarted, or another restore has begun");
    }
    if (std::holds_alternative<FinishPart>(request.step)) {
      part->is_finished = true;
    } else if (part->is_finished) {
      has_redo_ = true;
    }
    return std::visit([this](const auto& step) { return this->execute_step(step); }, request.step);
  }

 private:
  struct PartState {
    // Of the last process that has begun it.
    std::uint64_t restore_id = 0;
    bool is_finished = false;
  };

  [[nodiscard]] std::vector<std::uint32_t> list_unfinished_parts() const {
    std::vector<std::uint32_t> indexes;
    for (std::uint32_t index = 0; index < parts_.size(); ++index) {
      if (!parts_[index].is_finished) indexes.push_back(index);
    }
    return indexes;
  }

  Result<void> register_part(std::uint64_t restore_id, const BeginRestore& step) {
    const auto [index, count] = step.part;
    if (index >= count || count > kMaxSegmentCount) {
      return make_error(ErrorCode::kInvalidParameterValue, "invalid part index {} for count {}",
                        index, count);
    }
    if (std::ranges::count(parts_, restore_id, &PartState::restore_id) > 0) return {};
    // Page files can be imported twice, but the redo after the last part depends on --to-time.
    const bool can_continue =
        count > 1 && count == parts_.size() && step.backup_id == backup_id_ && !has_redo_;
    if (is_stale_ || (!parts_.empty() && !can_continue)) {
      // The next process starts with empty files, and the sender repeats its request.
      is_stale_ = true;
      Waiter().wait();
    }
    backup_id_ = step.backup_id;
    parts_.resize(count);
    parts_[index] = {.restore_id = restore_id};
    return {};
  }

  void handle_message(NodeId /*sender*/, std::string_view /*encoded*/) override {}
  void handle_disconnect(NodeId /*peer*/) override {}

  Result<void> execute_step(const BeginRestore& /*step*/) {
    while (!database_.is_open() && database_.get_open_error().empty()) {
      sleep_fiber(kOpenPollInterval);
    }
    if (database_.is_open()) return {};
    return make_error(ErrorCode::kIoError, "{}", database_.get_open_error());
  }

  Result<void> execute_step(const ImportPages& step) {
    Result<std::vector<CopiedPage>> decompressed;
    call_in_background([&] { decompressed = decompress_pages(step.blocks); });
    std::vector<CopiedPage> pages = TRY(std::move(decompressed));
    return wait_for_completion<void>([&](auto completion) {
      database_.load_pages(std::make_shared<std::vector<CopiedPage>>(std::move(pages)),
                           /*is_redo=*/true, std::move(completion));
    });
  }

  static Result<void> execute_step(const FinishPart& /*step*/) { return {}; }

  Result<void> execute_step(const CloseLogs& step) {
    const LogHeaders markers = create_close_markers(step.last_headers);
    Checkpoint checkpoint{.segments = placement_.get_stored_segments(self_)};
    wal_.append(WalRecord(placement_.get_membership()));
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      const EntryHeader& marker = markers.at(slot);
      checkpoint.logs.at(slot) = {.position = marker.position,
                                  .low_water_mark = marker.low_water_mark,
                                  .membership_version = marker.membership_version};
      wal_.append(WalRecord(LogStateRecord{.slot = slot,
                                           .assignment_version = kInitialMembershipVersion,
                                           .is_empty = false,
                                           .promised_epoch = marker.position.epoch,
                                           .base = marker,
                                           .last_index = marker.position.index}));
    }
    checkpoint.closed_snapshot = get_indexes(checkpoint.logs);
    TRY(wait_for_completion<void>([&](auto completion) {
      database_.write_checkpoint(std::make_shared<RedoBuffer>(0), checkpoint,
                                 std::move(completion));
    }));
    are_logs_closed_ = true;
    return wait_for_completion<void>([&](auto completion) {
      wal_.run_when_durable(this, [finish = std::move(completion)]() mutable { finish({}); });
    });
  }

  Result<void> execute_step(const FinishRestore& /*step*/) {
    TRY(directory_.clear_restore_marker());
    spdlog::info("the restore has finished");
    loop_.schedule(kRestartDelay, [this] { is_stale_ = true; });
    return {};
  }

  EventLoop& loop_;
  DataDirectory& directory_;
  Placement placement_;
  NodeId self_;
  std::unique_ptr<Disk> disk_;
  std::unique_ptr<KeyValueStore> store_;
  WriteAheadLog wal_;
  PageDatabase database_;
  std::uint64_t backup_id_ = 0;
  std::vector<PartState> parts_;
  // Part 0 has continued after the end of all parts.
  bool has_redo_ = false;
  bool are_logs_closed_ = false;
  bool is_stale_ = false;
};

}  // namespace

Result<std::unique_ptr<NodeService>> create_restore_service(const NodeEnvironment& environment) {
  const DataDirectory& directory = *environment.data_directory;
  TRY(clear_directory(directory.get_wal_path(), kWalPatterns));
  TRY(clear_directory(directory.get_pages_path(), kPagePatterns));
  return std::make_unique<RestoreService>(
      environment, TRY(open_file_disk(environment.loop, directory.get_wal_path())));
}

}  // namespace quorate
