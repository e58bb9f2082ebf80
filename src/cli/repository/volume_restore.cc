#include "cli/repository/volume_restore.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <set>

#include "cli/cluster/verify.h"
#include "cli/repository/restored_catalog.h"
#include "cli/repository/segment_workers.h"
#include "node/control_client.h"
#include "storage/pages/page_history.h"

namespace quorate {
namespace {

using Clock = std::chrono::steady_clock;

// A write can wait for compaction.
constexpr Duration kStepTimeout = std::chrono::minutes(5);
constexpr Duration kReconnectTimeout = std::chrono::seconds(30);
constexpr Duration kReconnectDelay = std::chrono::milliseconds(50);
constexpr Duration kPartPollInterval = std::chrono::milliseconds(250);
constexpr std::size_t kRedoBatchBytes = std::size_t{32} << 20U;
// Each thread holds several copies of a file for each of its replicas.
constexpr std::size_t kMaxThreadCount = 16;
// A single timeout must not end a long restore at its last step.
constexpr int kMaxDigestTryCount = 5;

class VolumeRestore {
 public:
  VolumeRestore(const RestoreSource& source, const ClusterConfig& config, Credentials credentials,
                ProgressPrinter& progress, RestorePart part)
      : source_(source),
        part_(part),
        config_(config),
        credentials_(std::move(credentials)),
        progress_(progress) {}

  Result<std::uint64_t> run() {
    TRY(send_to_all_nodes(BeginRestore{source_.chain.back().manifest.start.backup_id, part_}));
    TRY(for_each_segment("sent", std::bind_front(&VolumeRestore::send_page_files, this)));
    TRY(send_to_all_nodes(FinishPart()));
    if (part_.index > 0) return 0;
    TRY(wait_for_other_parts());
    TRY(send_redo());
    TRY(send_to_all_nodes(CloseLogs{source_.point.last_headers}));
    TRY(for_each_segment("verified", [this](SegmentId segment, const std::stop_token& /*stop*/) {
      return compare_replicas(segment);
    }));
    // A failure of this check must not withhold the data, because --verify-only does not make it.
    const Result<bool> has_collision =
        has_restored_role(client_, config_, placement_, config_.sql_user);
    TRY(send_to_all_nodes(FinishRestore()));
    if (!has_collision) {
      return make_error(
          has_collision.error()->code,
          "the data is restored, but the search for a role {} has failed: {}. If the "
          "source had that role, change sql_user in the cluster file; then start the nodes",
          config_.sql_user, has_collision.error()->message);
    }
    if (!*has_collision) return partial_page_count_.load();
    return make_error(
        ErrorCode::kDuplicateObject,
        "the data is restored, but has a role {}, which is the new cluster's sql_user: change "
        "sql_user in its cluster file, and start its nodes again",
        config_.sql_user);
  }

 private:
  // The revisions of each page.
  using Histories = absl::flat_hash_map<PageId, std::string>;
  using BlocksBySegment = std::map<SegmentId, std::vector<PageBlock>>;
  // Of the parts that some node awaits, from 1.
  using PartNumbers = std::set<std::uint32_t>;

  Result<void> wait_for_other_parts() {
    while (true) {
      const PartNumbers unfinished = TRY(send_to_all_nodes(FinishPart()));
      if (unfinished.empty()) return {};
      progress_.print_line_if_due(
          fmt::format("waiting for --part {}", fmt::join(unfinished, ", ")));
      TRY(check_for_stop({}));
      client_.sleep_for(kPartPollInterval);
    }
  }

  Result<void> for_each_segment(std::string_view action, SegmentTask task) {
    const auto describe = [&](std::uint32_t count) {
      return fmt::format("{} {} of {} segments", action, count, config_.segment_count);
    };
    const std::size_t thread_count = std::min(nodes_.size(), kMaxThreadCount);
    TRY(process_segments(config_.segment_count, thread_count, task, [&](std::uint32_t count) {
      progress_.print_line_if_due(describe(count));
      return Result<void>();
    }));
    progress_.print_line(describe(config_.segment_count));
    return {};
  }

  Result<void> send_page_files(SegmentId segment, const std::stop_token& stop) const {
    if (segment % part_.count != part_.index) return {};
    ControlClient client(credentials_);
    return for_each_page_file(
        source_.chain, segment, [&](const Backup& backup, PageId first_page) -> Result<void> {
          TRY(check_for_stop(stop));
          BlocksBySegment blocks;
          blocks[segment] = TRY(source_.repository.read_page_file(
                                    backup.number, backup.manifest.start, first_page))
                                .blocks;
          return send_blocks(client, blocks);
        });
  }

  // The storage nodes merge the redo into the pages, as they do with that of commits.
  Result<void> send_redo() {
    Histories histories;
    std::uint64_t byte_count = 0;
    std::uint64_t sent_bytes = 0;
    const auto add_entry = [&](Slot slot, const LogEntry& entry) -> Result<void> {
      for_each_entry_revision(slot, entry, [&](PageId page, const PageRevision& revision) {
        encode_to(histories[page], revision);
      });
      byte_count += entry.attempts.size();
      if (byte_count - sent_bytes < kRedoBatchBytes) return {};
      sent_bytes = byte_count;
      progress_.print_line_if_due(fmt::format("sent {} MB of redo", sent_bytes / 1'000'000));
      return send_histories(std::exchange(histories, {}));
    };
    TRY(replay_archive(source_.repository, source_.chain.back().manifest.start.archive,
                       get_indexes(source_.point.last_headers), add_entry));
    TRY(send_histories(std::move(histories)));
    progress_.print_line(fmt::format("sent all {} MB of redo", byte_count / 1'000'000));
    return {};
  }

  Result<void> send_histories(Histories histories) {
    std::map<SegmentId, std::vector<CopiedPage>> pages_by_segment;
    for (auto& [page, history] : histories) {
      pages_by_segment[get_segment(page)].push_back({page, std::move(history)});
    }
    BlocksBySegment blocks;
    for (auto& [segment, pages] : pages_by_segment) {
      std::ranges::sort(pages, {}, &CopiedPage::page);
      blocks[segment].push_back(PageBlock::compress_value(pages));
    }
    return send_blocks(client_, blocks);
  }

  // Each replica checks that its pages have every version (D1), and applies their redo.
  Result<void> compare_replicas(SegmentId segment) {
    const Snapshot snapshot = get_indexes(source_.point.last_headers);
    Result<NamesByDigest> digests;
    for (int try_count = 0; try_count < kMaxDigestTryCount; ++try_count) {
      digests =
          digest_replicas(config_, placement_, snapshot, segment, /*accepts_partial_pages=*/true);
      if (digests || is_refusal(digests.error())) break;
    }
    if (TRY(digests).size() == 1) {
      partial_page_count_ += digests->begin()->first.partial_page_count;
      return {};
    }
    return make_error(ErrorCode::kDataCorrupted, "the restored replicas of segment {} differ",
                      segment);
  }

  Result<void> send_blocks(ControlClient& client, const BlocksBySegment& blocks) const {
    std::vector<ControlCall> calls;
    for (const NodeConfig& node : nodes_) {
      ImportPages step;
      for (const auto& [segment, segment_blocks] : blocks) {
        if (!placement_.stores_page(node.id, get_first_page(segment))) continue;
        std::ranges::copy(segment_blocks, std::back_inserter(step.blocks));
      }
      if (!step.blocks.empty()) calls.push_back(create_call(node, std::move(step)));
    }
    TRY(execute_calls(client, std::move(calls)));
    return {};
  }

  Result<PartNumbers> send_to_all_nodes(const RestoreStep& step) {
    std::vector<ControlCall> calls;
    std::ranges::transform(nodes_, std::back_inserter(calls),
                           [&](const NodeConfig& node) { return create_call(node, step); });
    return execute_calls(client_, std::move(calls));
  }

  [[nodiscard]] ControlCall create_call(const NodeConfig& node, RestoreStep step) const {
    return {node, {.restore = RestoreRequest{restore_id_, placement_.get_id(), std::move(step)}}};
  }

  // Repeats each call whose connection has failed.
  static Result<PartNumbers> execute_calls(ControlClient& client, std::vector<ControlCall> calls) {
    PartNumbers unfinished;
    for (std::optional<Clock::time_point> deadline;; client.sleep_for(kReconnectDelay)) {
      const std::vector<Result<NodeReport>> reports = client.call_nodes(calls, kStepTimeout);
      deadline = deadline.value_or(Clock::now() + kReconnectTimeout);
      std::vector<ControlCall> failed_calls;
      for (std::size_t index = 0; index < calls.size(); ++index) {
        if (reports[index]) {
          for (const std::uint32_t part_index : reports[index]->unfinished_restore_parts) {
            unfinished.insert(part_index + 1);
          }
          continue;
        }
        const Error& error = reports[index].error();
        if (is_refusal(error) || Clock::now() > deadline) {
          return make_error(error->code, "{}: {}", calls[index].node.name, error->message);
        }
        failed_calls.push_back(std::move(calls[index]));
      }
      if (failed_calls.empty()) return unfinished;
      calls = std::move(failed_calls);
    }
  }

  const RestoreSource& source_;
  const RestorePart part_;
  const ClusterConfig& config_;
  const Credentials credentials_;
  ProgressPrinter& progress_;
  const std::vector<NodeConfig> nodes_ = get_nodes(config_, NodeRole::kStorage);
  const Placement placement_{create_initial_membership(get_topology(config_))};
  const std::uint64_t restore_id_ = generate_id();
  std::atomic<std::uint64_t> partial_page_count_ = 0;
  // For the thread that calls run.
  ControlClient client_{credentials_};
};

}  // namespace

Result<void> check_segment_count(const RestoreSource& source, std::uint32_t segment_count) {
  if (segment_count >= source.volume.segment_count) return {};
  return make_error(ErrorCode::kInvalidParameterValue,
                    "the new cluster has {} segments, expected at least the {} of the backup",
                    segment_count, source.volume.segment_count);
}

Result<std::uint64_t> restore_volume(const RestoreSource& source, const ClusterConfig& config,
                                     ProgressPrinter& progress, RestorePart part) {
  // B6
  if (config.cluster_id == source.volume.cluster_id) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "the target has the cluster_id {} of the backup; restore into a new cluster",
                      config.cluster_id);
  }
  TRY(check_segment_count(source, config.segment_count));
  return VolumeRestore(source, config, TRY(load_control_credentials(config)), progress, part).run();
}

}  // namespace quorate
