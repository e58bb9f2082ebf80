#include "cli/repository/archiver.h"

#include <spdlog/spdlog.h>

#include <future>

#include "cli/repository/archive_buffer.h"
#include "cli/repository/clock_step_index.h"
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
  // lock is the result of try_lock_archive.
  Archiver(const Repository& repository, RepositoryLock& lock, VolumeClient& client,
           const std::optional<ArchiveState>& state)
      : repository_(repository),
        lock_(lock),
        client_(client),
        is_started_(state.has_value()),
        state_(state.value_or(ArchiveState{.volume = {generate_id(), client.get_config().cluster_id,
                                                      client.get_config().segment_count}})),
        buffer_(state_),
        durable_entries_(get_indexes(state_.last_headers)) {
    const Result<LogFile> last_file =
        repository.read_log_file(state_.volume, state_.end.file_count - 1);
    is_state_logged_ = last_file && last_file->state.end == state_.end;
  }

  Result<void> run(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      TRY(run_round());
    }
    const UnixTime stop_time = std::max(client_.get_cluster_time(), target_time_ + 1);
    const Clock::time_point deadline = Clock::now() + kStopTimeout;
    while (buffer_.get_complete_time() < stop_time && Clock::now() < deadline) {
      TRY(run_round());
    }
    TRY(start_write());
    return finish_write();
  }

 private:
  Result<void> run_round() {
    const Clock::time_point end_time = Clock::now() + kPollInterval;
    Result<VolumeStatus> status = client_.query_status(
        ArchiveHold{state_.volume.archive_id, durable_entries_}, buffer_.get_received());
    if (status) {
      TRY(follow_status(*status));
      const Clock::time_point read_deadline = Clock::now() + kFileInterval / 2;
      while (read_entries(*status) && buffer_.get_pending_bytes() < kFileBytes &&
             Clock::now() < read_deadline) {
      }
      buffer_.release_complete_entries();
    } else {
      report_failure(status.error());
    }
    if (buffer_.get_pending_bytes() >= kFileBytes) {
      // B7: these entries get a file of their own, which does not advance the complete time.
      TRY(start_write());
      buffer_.release_all_entries();
    }
    if (buffer_.get_released_bytes() >= kFileBytes || Clock::now() >= next_write_time_) {
      return start_write();
    }
    client_.get_control().sleep_for(
        std::max(Duration(), std::chrono::ceil<Duration>(end_time - Clock::now())));
    return {};
  }

  Result<void> follow_status(const VolumeStatus& status) {
    const std::uint32_t history_id = status.nodes.front().description.history_id;
    if (!std::exchange(is_started_, true)) {
      state_.volume.history_id = history_id;
      TRY(skip_to_chosen_entries(status));
    } else if (history_id != state_.volume.history_id) {
      return make_history_error("has had a forced restart");
    } else {
      TRY(check_continuity(status));
    }
    // A time that the writers' clocks have passed stays complete if they are set back, because it
    // also dates the next backup (B4). An equal time would mark a catch-up (B7).
    const UnixTime kept_time =
        std::min(target_time_ + 1, std::max(status.local_start_time, status.storage_time));
    const UnixTime commit_time =
        std::min(buffer_.get_received_commit_time(), status.local_start_time);
    target_time_ = std::max({status.start_time, kept_time, commit_time});
    buffer_.add_target(target_time_, status.targets);
    return {};
  }

  // B1, B6
  Result<void> check_continuity(const VolumeStatus& status) {
    bool lacks_source = false;
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      const LogPosition received = get_received(slot);
      if (!status.targets.at(slot).can_extend(received) ||
          status.get_match(slot) == HistoryMatch::kOther) {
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
    if (!std::exchange(has_recorded_gap_, true) ||
        state_.gaps.back().complete_time != state_.end.complete_time) {
      state_.gaps.push_back(state_.end);
    }
    spdlog::warn("the archive has a gap after {}: the storage nodes have dropped the next entries",
                 format_unix_time(state_.end.complete_time));
    return skip_to_chosen_entries(status);
  }

  Result<void> skip_to_chosen_entries(const VolumeStatus& status) {
    TRY(finish_write());
    state_.last_headers = status.get_last_chosen(state_.last_headers);
    buffer_ = ArchiveBuffer(state_);
    // The skip must survive the deletion of the state file.
    ++state_.end.file_count;
    is_state_logged_ = true;
    return write_files(state_, EntriesBySlot());
  }

  [[nodiscard]] LogPosition get_received(Slot slot) const {
    return buffer_.get_received().at(slot).position;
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
      request.previous.at(slot) = buffer_.get_received().at(slot);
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
        buffer_.add_entry(slot, std::move(entry));
      }
    }
  }

  // Writes the released entries on another thread.
  Result<void> start_write() {
    TRY(finish_write());
    next_write_time_ = Clock::now() + kFileInterval;
    if (!is_started_) return {};
    std::optional<EntriesBySlot> entries;
    if (buffer_.get_released_bytes() > 0) {
      if (!is_state_logged_) {
        // An empty file ends an idle period, so that a restore to it does not need the next file.
        ++state_.end.file_count;
        TRY(write_files(state_, EntriesBySlot()));
      }
      entries = buffer_.take_released_entries();
      ++state_.end.file_count;
    }
    is_state_logged_ = entries.has_value();
    state_.last_headers = buffer_.get_released();
    state_.end.complete_time = buffer_.get_complete_time();
    write_ = std::async(std::launch::async, [this, state = state_, entries = std::move(entries)] {
      return write_files(state, entries);
    });
    return {};
  }

  // Writes a log file if entries is set, and then the state, which commits it.
  Result<void> write_files(const ArchiveState& state, const std::optional<EntriesBySlot>& entries) {
    // Files that were copied into the directory leave the lock valid.
    if (const auto stored =
            TRY(ignore_damage(repository_.read_record<ArchiveState>(repository_.get_state_path())));
        stored &&
        (stored->volume != state.volume || stored->end.file_count > state.end.file_count)) {
      return make_error(ErrorCode::kIoError, "another process has replaced {}",
                        repository_.get_state_path().native());
    }
    if (entries) {
      TRY(index_clock_steps(repository_, lock_, state.end.file_count - 1, *entries));
      TRY(write_record(lock_, repository_.get_log_file_path(state.end.file_count - 1),
                       LogFile{state, client_.get_cluster_time(),
                               Compressed<EntriesBySlot>::compress_value(*entries)}));
    }
    return write_record(lock_, repository_.get_state_path(), state);
  }

  Result<void> finish_write() {
    if (write_.valid()) TRY(write_.get());
    durable_entries_ = get_indexes(state_.last_headers);
    return {};
  }

  void report_failure(const Error& error) {
    if (Clock::now() < next_warning_time_) return;
    next_warning_time_ = Clock::now() + kWarningInterval;
    spdlog::warn("retrying to read the logs: {}", error->message);
  }

  const Repository& repository_;
  RepositoryLock& lock_;
  VolumeClient& client_;
  // Holds once state_ has a history and positions.
  bool is_started_;
  // As of the end of write_.
  ArchiveState state_;
  ArchiveBuffer buffer_;
  UnixTime target_time_ = state_.end.complete_time;
  // The last log file has a copy of state_.
  bool is_state_logged_ = false;
  bool has_recorded_gap_ = false;
  std::optional<Clock::time_point> gap_deadline_;
  std::size_t read_count_ = 0;
  Duration read_timeout_ = kMinReadTimeout;
  Clock::time_point next_warning_time_;

  std::future<Result<void>> write_;
  Clock::time_point next_write_time_;
  // Without the entries of write_.
  Snapshot durable_entries_;
};

}  // namespace

Result<void> archive_logs(const std::filesystem::path& cluster_file, const Repository& repository,
                          const std::stop_token& stop) {
  const std::unique_ptr<VolumeClient> client = TRY(VolumeClient::create(cluster_file));
  while (!stop.stop_requested()) {
    const std::unique_ptr<RepositoryLock> lock = TRY(repository.try_lock_archive());
    const std::optional<ArchiveState> state =
        TRY(lock ? repository.find_newest_state() : repository.find_state());
    if (state) TRY(client->check_volume(state->volume));
    if (lock) return Archiver(repository, *lock, *client, state).run(stop);
    client->get_control().sleep_for(kPollInterval);
  }
  return {};
}

}  // namespace quorate
