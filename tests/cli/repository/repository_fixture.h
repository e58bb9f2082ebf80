#pragma once

#include <gmock/gmock.h>

#include "cli/repository/clock_step_index.h"
#include "cli/repository/restore_source.h"
#include "protocol/log_history.h"
#include "tests/support/result_assertions.h"
#include "tests/support/temporary_directory.h"

namespace quorate {

// Builds the repository of a volume with one segment, without a cluster.
class RepositoryFixture : public testing::Test {
 protected:
  static constexpr UnixTime kSecond = 1'000'000;

  RepositoryFixture() {
    state_.last_headers.fill({.position = {1, 0},
                              .kind = EntryKind::kOpenMarker,
                              .low_water_mark = make_first_sequence(1)});
  }

  // As in an archive of release 0.2.0. Call before any entry is added.
  void remove_epoch_ids() {
    for (EntryHeader& header : state_.last_headers) {
      header.low_water_mark = {};
    }
  }

  void add_entry(Slot slot, UnixTime commit_time, const Snapshot& dependencies = {},
                 const std::vector<Record>& records = {}) {
    EntryHeader& header = state_.last_headers.at(slot);
    header = {.position = {header.position.epoch, header.position.index + 1},
              .kind = EntryKind::kCommit,
              .dependencies = dependencies,
              .low_water_mark = header.low_water_mark};
    entries_.at(slot).push_back(
        {header, encode(AttemptRecords{.priority = static_cast<Priority>(commit_time),
                                       .records = {records.begin(), records.end()}})});
  }

  void open_next_epoch(Slot slot) {
    EntryHeader& header = state_.last_headers.at(slot);
    header = {.position = {header.position.epoch + 1, header.position.index + 1},
              .kind = EntryKind::kOpenMarker,
              .low_water_mark = header.low_water_mark};
    entries_.at(slot).push_back({.header = header});
  }

  void add_clock_step(Slot slot, const ClockStep& step) {
    add_entry(slot, 0, get_indexes(state_.last_headers));
    entries_.at(slot).back().attempts = encode_clock_step(step);
    const std::unique_ptr<RepositoryLock> lock = repository_.try_lock_archive().value();
    ASSERT_TRUE(lock &&
                is_success(index_clock_steps(repository_, *lock, state_.end.file_count, entries_)));
  }

  void write_log_file(UnixTime time, std::optional<UnixTime> write_time = std::nullopt) {
    state_.end = {state_.end.file_count + 1, time};
    write_file(repository_.get_log_file_path(state_.end.file_count - 1),
               LogFile{state_, write_time.value_or(time),
                       Compressed<EntriesBySlot>::compress_value(std::exchange(entries_, {}))});
    write_file(repository_.get_state_path(), state_);
  }

  void write_backup(UnixTime consistent_time, bool is_full, const Snapshot& required = {},
                    const std::vector<CopiedPage>& pages = {}) {
    const BackupStart start{++backup_count_, state_,
                            is_full ? std::nullopt : std::optional(last_backup_start_)};
    last_backup_start_ = get_closure(state_.last_headers);
    const std::filesystem::path path = get_page_file_path(backup_count_);
    write_file(path, PageFile{start.backup_id, {}, {PageBlock::compress_value(pages)}});
    write_file(repository_.get_manifest_path(backup_count_),
               BackupManifest{start, {{{}, file_size(path)}}, required, consistent_time});
    write_file(repository_.get_state_path(), state_);
  }

  [[nodiscard]] std::filesystem::path get_page_file_path(BackupNumber backup) const {
    return repository_.get_page_file_path(backup, PageId::kNone);
  }

  // Returns the backups that a restore reads and the last indexes of logs 0 to 2, or the error.
  [[nodiscard]] std::string describe_restore(
      std::optional<UnixTime> time, std::optional<std::uint32_t> occurrence_number = {}) const {
    const auto describe = [&]() -> Result<std::string> {
      ProgressPrinter progress;
      const RestoreSource source = TRY(select_restore_source(
          repository_, {time, occurrence_number, accepts_unverified_history_}, progress));
      TRY(verify_page_files(repository_, source.chain, progress));
      const Snapshot point = get_indexes(source.point.last_headers);
      return fmt::format("backups {}-{}, entries {} {} {}", source.chain.front().number,
                         source.chain.back().number, point[0], point[1], point[2]);
    };
    const Result<std::string> description = describe();
    return description ? *description : description.error()->message;
  }

  // Returns the error with which the command would exit, or an empty string.
  [[nodiscard]] std::string get_restore_error(
      UnixTime time, std::optional<std::uint32_t> occurrence_number = {}) const {
    ProgressPrinter progress;
    const Result<RestoreSource> source = select_restore_source(
        repository_, {time, occurrence_number, accepts_unverified_history_}, progress);
    const Result<void> result = source ? check_restore_point(*source) : Failure(source.error());
    return result ? "" : result.error()->message;
  }

  bool accepts_unverified_history_ = false;
  TemporaryDirectory directory_;
  const Repository repository_{directory_.get_path()};
  ArchiveState state_{.volume = {.archive_id = 1, .cluster_id = "source", .segment_count = 1}};

 private:
  static void write_file(const std::filesystem::path& path, const RepositoryRecord& record) {
    ASSERT_TRUE(is_success(ensure_directory(path.parent_path())));
    ASSERT_TRUE(is_success(replace_file(path, encode_repository_file(record))));
  }

  EntriesBySlot entries_;
  BackupNumber backup_count_ = 0;
  Snapshot last_backup_start_;
};

}  // namespace quorate
