#include "cli/repository/archiver.h"

#include <spdlog/spdlog.h>

#include <deque>
#include <future>

#include "cli/repository/volume_client.h"

namespace quorate {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = std::chrono::milliseconds(100);
constexpr Duration kFileInterval = std::chrono::seconds(1);
constexpr std::size_t kFileBytes = std::size_t{32} << 20U;
// The timeout doubles after each failure, so that an entry of any size arrives over a slow link.
constexpr Duration kMinReadTimeout = std::chrono::seconds(2);
constexpr Duration kMaxReadTimeout = std::chrono::minutes(2);
// How long the archiver waits for a silent node that may hold what the others have dropped.
constexpr Duration kGapDelay = std::chrono::seconds(5);
constexpr Duration kStopTimeout = std::chrono::seconds(3);
constexpr Duration kWarningInterval = std::chrono::seconds(10);

Failure make_history_error(std::string_view cause) {
  return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                    "the cluster {}, so the repository may hold commits that the cluster has "
                    "lost. It can still be restored; continue with a new repository",
                    cause);
}

class Archiver {
 public:
  Archiver(const Repository& repository, VolumeClient& client, std::optional<ArchiveState> state)
      : repository_(repository), client_(client), is_started_(state.has_value()) {
    const ClusterConfig& config = client.get_config();
    state_ = std::move(state).value_or(
        ArchiveState{.volume = {generate_id(), config.cluster_id, config.segment_count}});
    durable_entries_ = written_entries_ = get_indexes(state_.last_headers);
  }

  Result<void> run(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      TRY(run_round());
    }
    const UnixTime stop_time = get_unix_time();
    const Clock::time_point deadline = Clock::now() + kStopTimeout;
    while (state_.end.complete_time < stop_time && Clock::now() < deadline) {
      TRY(run_round());
    }
    TRY(start_write());
    return finish_write();
  }

 private:
  struct Target {
    UnixTime time = 0;
    LogPositions positions;
  };

  Result<void> run_round() {
    const Clock::time_point end_time = Clock::now() + kPollInterval;
    Result<VolumeStatus> status =
        client_.query_status(ArchiveHold{state_.volume.archive_id, durable_entries_});
    if (status) {
      TRY(follow_status(*status));
      const Clock::time_point read_deadline = Clock::now() + kFileInterval / 2;
      while (read_entries(*status) && buffered_bytes_ < kFileBytes &&
             Clock::now() < read_deadline) {
      }
      advance_complete_time();
    } else {
      report_failure(status.error());
    }
    if (buffered_bytes_ >= kFileBytes || Clock::now() >= next_write_time_) return start_write();
    client_.get_control().sleep_for(
        std::max(Duration(), std::chrono::ceil<Duration>(end_time - Clock::now())));
    return {};
  }

  Result<void> follow_status(const VolumeStatus& status) {
    const std::uint32_t history_id = status.nodes.front().description.history_id;
    if (!std::exchange(is_started_, true)) {
      state_.volume.history_id = history_id;
      skip_to_chosen_entries(status);
    } else if (history_id != state_.volume.history_id) {
      return make_history_error("has had a forced restart");
    } else {
      TRY(check_continuity(status));
    }
    targets_.push_back({status.start_time, status.targets});
    return {};
  }

  // B1, B6
  Result<void> check_continuity(const VolumeStatus& status) {
    bool lacks_source = false;
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      const LogPosition received = get_received(slot);
      if (!status.targets.at(slot).can_extend(received)) {
        return make_history_error(fmt::format("lacks entry {} of log {}", received.index, slot));
      }
      const auto has_dropped_next = [&](const DescribedNode& node) {
        const std::optional<RetainedLog>& log = node.description.logs.at(slot);
        return log && log->base_index > received.index;
      };
      lacks_source |=
          std::ranges::any_of(status.nodes, has_dropped_next) && find_sources(status, slot).empty();
    }
    if (!lacks_source) {
      gap_deadline_.reset();
      return {};
    }
    gap_deadline_ = gap_deadline_.value_or(Clock::now() + kGapDelay);
    if (!status.has_every_node && Clock::now() < gap_deadline_) return {};
    TRY(start_write());
    // The archive has not been complete since the previous gap, so that one merely grows.
    if (state_.gaps.empty() || state_.gaps.back().complete_time != state_.end.complete_time) {
      state_.gaps.push_back(state_.end);
    }
    skip_to_chosen_entries(status);
    spdlog::warn("the archive has a gap after {}: the storage nodes have dropped the next entries",
                 format_unix_time(state_.end.complete_time));
    return start_write();
  }

  void skip_to_chosen_entries(const VolumeStatus& status) {
    for (const DescribedNode& node : status.nodes) {
      for (Slot slot = 0; slot < kSlotCount; ++slot) {
        const std::optional<RetainedLog>& log = node.description.logs.at(slot);
        if (log && log->last_chosen.position > get_received(slot)) {
          state_.last_headers.at(slot) = log->last_chosen;
        }
      }
    }
  }

  [[nodiscard]] LogPosition get_received(Slot slot) const {
    return state_.last_headers.at(slot).position;
  }

  // Returns the indexes of the nodes that know the next entry of the log to be chosen.
  [[nodiscard]] std::vector<std::size_t> find_sources(const VolumeStatus& status, Slot slot) const {
    std::vector<std::size_t> sources;
    const LogIndex received_index = get_received(slot).index;
    for (std::size_t index = 0; index < status.nodes.size(); ++index) {
      const std::optional<RetainedLog>& log = status.nodes[index].description.logs.at(slot);
      if (log && log->base_index <= received_index &&
          received_index < log->last_chosen.position.index) {
        sources.push_back(index);
      }
    }
    return sources;
  }

  // Reads once from each log that status shows to be ahead, and returns whether there was one.
  // Clears the logs of a node that fails, so that the next call uses another.
  bool read_entries(VolumeStatus& status) {
    std::map<std::size_t, ReadLogsRequest> requests;
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      const std::vector<std::size_t> sources = find_sources(status, slot);
      if (sources.empty()) continue;
      ReadLogsRequest& request = requests[sources[(read_count_ + slot) % sources.size()]];
      request.history_id = state_.volume.history_id;
      request.previous.at(slot) = get_received(slot);
    }
    if (requests.empty()) return false;
    ++read_count_;
    std::vector<ControlCall> calls;
    calls.reserve(requests.size());
    for (const auto& [index, request] : requests) {
      calls.push_back({status.nodes[index].node, {.backup = request}});
    }
    const Duration timeout = std::exchange(read_timeout_, kMinReadTimeout);
    std::vector<Result<NodeReport>> reports = client_.get_control().call_nodes(calls, timeout);
    for (auto report = reports.begin(); const auto& [index, request] : requests) {
      auto& [node, description] = status.nodes[index];
      if (Result<EntriesBySlot> entries = take_reply<EntriesBySlot>(node, *report++)) {
        buffer_entries(*entries);
      } else {
        report_failure(entries.error());
        description.logs = {};
        read_timeout_ = std::min(2 * timeout, kMaxReadTimeout);
      }
    }
    return true;
  }

  void buffer_entries(EntriesBySlot& entries) {
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      for (LogEntry& entry : entries.at(slot)) {
        CHECK(entry.header.position.index == get_received(slot).index + 1);
        state_.last_headers.at(slot) = entry.header;
        buffered_bytes_ += entry.get_bytes();
        buffer_.at(slot).push_back(std::move(entry));
      }
    }
  }

  void advance_complete_time() {
    while (!targets_.empty() &&
           std::ranges::equal(targets_.front().positions, state_.last_headers,
                              std::ranges::less_equal(), {}, &EntryHeader::position)) {
      state_.end.complete_time = targets_.front().time;
      targets_.pop_front();
    }
  }

  // Writes the buffer and then the state, which commits it, on another thread.
  Result<void> start_write() {
    TRY(finish_write());
    next_write_time_ = Clock::now() + kFileInterval;
    if (!is_started_) return {};
    const bool has_entries = std::exchange(buffered_bytes_, 0) > 0;
    if (has_entries) ++state_.end.file_count;
    written_entries_ = get_indexes(state_.last_headers);
    auto write = [&repository = repository_, has_entries, state = state_,
                  entries = std::exchange(buffer_, {})]() -> Result<void> {
      if (has_entries) {
        TRY(write_record(
            repository.get_log_file_path(state.end.file_count - 1),
            LogFile{state, get_unix_time(), Compressed<EntriesBySlot>::compress_value(entries)}));
      }
      return write_record(repository.get_state_path(), state);
    };
    write_ = std::async(std::launch::async, std::move(write));
    return {};
  }

  Result<void> finish_write() {
    if (write_.valid()) TRY(write_.get());
    durable_entries_ = written_entries_;
    return {};
  }

  void report_failure(const Error& error) {
    if (Clock::now() < next_warning_time_) return;
    next_warning_time_ = Clock::now() + kWarningInterval;
    spdlog::warn("retrying to read the logs: {}", error->message);
  }

  const Repository& repository_;
  VolumeClient& client_;
  // Holds once state_ has a history and positions.
  bool is_started_;
  // Includes buffer_.
  ArchiveState state_;
  EntriesBySlot buffer_;
  std::size_t buffered_bytes_ = 0;
  // Not reached yet, oldest first.
  std::deque<Target> targets_;
  std::optional<Clock::time_point> gap_deadline_;
  std::size_t read_count_ = 0;
  Duration read_timeout_ = kMinReadTimeout;
  Clock::time_point next_warning_time_;

  std::future<Result<void>> write_;
  Clock::time_point next_write_time_;
  // With and without the entries of write_.
  Snapshot written_entries_;
  Snapshot durable_entries_;
};

}  // namespace

Result<void> archive_logs(const std::filesystem::path& cluster_file, const Repository& repository,
                          const std::stop_token& stop) {
  const std::unique_ptr<VolumeClient> client = TRY(VolumeClient::create(cluster_file));
  while (!stop.stop_requested()) {
    const std::optional<FileDescriptor> lock = TRY(repository.try_lock_archive());
    std::optional<ArchiveState> state = TRY(repository.find_state());
    if (state) TRY(client->check_volume(state->volume));
    if (lock) return Archiver(repository, *client, std::move(state)).run(stop);
    client->get_control().sleep_for(kPollInterval);
  }
  return {};
}

}  // namespace quorate
