#include "node/backup_source.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "runtime/completion_waiter.h"
#include "runtime/file.h"
#include "txn/internal_trees.h"
#include "txn/last_salvage.h"

namespace quorate {
namespace {

constexpr Duration kExpiryInterval = std::chrono::seconds(1);
constexpr std::size_t kEntryBytesPerLog = std::size_t{1} << 20U;
constexpr std::size_t kEntryBytesPerReply = std::size_t{16} << 20U;

// B14. Only a full backup has the marker, so that a chain has one revision of it.
std::optional<CopiedPage> create_salvage_marker(const ForcedRestartList& restarts,
                                                const ReadPagesRequest& request) {
  const std::optional<std::uint64_t> salvage_id = find_last_salvage_id(restarts);
  if (!salvage_id || request.since != Snapshot()) return std::nullopt;
  // A repair copies only the pages whose origin is outside the empty snapshot.
  const auto& indexes = request.required.indexes;
  const auto* const highest = std::ranges::max_element(indexes);
  if (*highest == 0) return std::nullopt;
  const std::string image = encode_salvage_marker(*salvage_id);
  const EntryId origin{static_cast<Slot>(highest - indexes.data()), *highest};
  return CopiedPage{
      kSalvageMarkerTree,
      encode(PageRevision{.version = 1, .origin = origin, .is_image = true, .redo = image})};
}

Result<ReadPagesReply> create_pages_reply(const std::optional<CopiedPage>& marker,
                                          const PageScan& scan) {
  if (!scan.damaged_ranges.empty()) {
    return make_error(ErrorCode::kDataCorrupted, "page {:x} is damaged",
                      fmt::underlying(scan.damaged_ranges.front().first));
  }
  std::vector<CopiedPage> pages;
  for (const CopiedPage& stored : scan.pages) {
    const std::string_view history = stored.history;
    pages.push_back(
        {stored.page, compact_histories({&history, 1}, {.horizon = make_unbounded_snapshot()})});
  }
  if (marker && scan.range.first <= marker->page && marker->page <= scan.range.last) {
    // A restored volume can store the marker of an earlier salvage.
    std::erase_if(pages, [&](const CopiedPage& page) { return page.page == marker->page; });
    pages.insert(std::ranges::lower_bound(pages, marker->page, {}, &CopiedPage::page), *marker);
  }
  return ReadPagesReply{PageBlock::compress_value(pages), scan.range.last, scan.byte_count};
}

// E4. A retired log makes no comparison, so that of the pages stands in.
const CommitLog* find_confirmed_log(const StorageNode& node, Slot slot) {
  const bool is_confirmed =
      node.get_logs().is_history_confirmed(slot).value_or(node.are_pages_trusted());
  return is_confirmed ? node.get_logs().find_entries(slot) : nullptr;
}

HistoryMatch match_history(const CommitLog& log, const EntryHeader& entry) {
  const LogHistory& history = log.get_history();
  if (history.contradicts(make_entry_history(entry.position, entry.low_water_mark))) {
    return HistoryMatch::kOther;
  }
  const auto [epoch, index] = entry.position;
  const auto range = std::ranges::find(history.epochs, epoch, &EpochRange::epoch);
  const bool is_chosen =
      range != history.epochs.end() && index <= std::min(range->last_index, history.chosen_index);
  return is_chosen || index == 0 ? HistoryMatch::kSame : HistoryMatch::kUnknown;
}

// A repository holds only chosen entries, so its format needs no dependency epochs.
EntryHeader make_archived_header(EntryHeader header) {
  header.dependency_epochs = {};
  return header;
}

}  // namespace

void BackupSource::start() {
  std::vector<std::uint64_t> archive_ids;
  if (probe_path(marker_path_).value_or(true)) {
    // The marker can be damaged, or be that of a release that did not list the archives.
    archive_ids = decode<std::vector<std::uint64_t>>(read_whole_file(marker_path_).value_or(""))
                      .value_or(std::vector{ArchiveHolds::kUnknownArchiveId});
  }
  for (const std::uint64_t archive_id : archive_ids) {
    node_.get_archive_holds().restore_hold(archive_id, loop_.get_time());
  }
  marked_ids_ = std::move(archive_ids);
  expire_holds();
}

void BackupSource::expire_holds() {
  node_.get_archive_holds().remove_expired_holds(loop_.get_time());
  update_marker();
  loop_.schedule(kExpiryInterval, [this] { expire_holds(); });
}

void BackupSource::update_marker() {
  std::vector<std::uint64_t> archive_ids = node_.get_archive_holds().get_archive_ids();
  if (is_writing_marker_ || archive_ids == marked_ids_) return;
  marked_ids_ = archive_ids;
  is_writing_marker_ = true;
  const auto result = std::make_shared<Result<void>>();
  const auto write_marker = [result, ids = std::move(archive_ids), path = marker_path_] {
    *result = ids.empty() ? remove_file_durably(path) : replace_file(path, encode(ids));
  };
  loop_.run_in_background(write_marker, [this, result] {
    if (*result) {
      is_writing_marker_ = false;
      update_marker();
      return;
    }
    spdlog::warn("{}", result->error()->message);
    // The file may have either contents now.
    marked_ids_.reset();
    loop_.schedule(kExpiryInterval, [this] {
      is_writing_marker_ = false;
      update_marker();
    });
  });
}

Result<BackupReply> BackupSource::serve_request(const BackupRequest& request) {
  if (const std::optional<Halt>& halt = node_.get_history_guard().get_halt()) {
    return make_error(ErrorCode::kUnavailable, "{}", halt->description);
  }
  return std::visit([this](const auto& alternative) { return this->create_reply(alternative); },
                    request);
}

Result<void> BackupSource::check_history(std::uint32_t history_id) const {
  if (history_id == node_.get_history_guard().get_history_id()) return {};
  return make_error(ErrorCode::kUnavailable, "the node has passed other forced restarts");
}

Result<BackupReply> BackupSource::create_reply(const DescribeVolumeRequest& request) {
  if (request.hold) {
    node_.get_archive_holds().renew_hold(request.hold->archive_id, request.hold->archived,
                                         loop_.get_time());
    update_marker();
  }
  VolumeDescription description{.membership = node_.get_placement().get_membership(),
                                .history_id = node_.get_history_guard().get_history_id(),
                                .system_time = loop_.get_system_time().time_since_epoch().count()};
  if (const std::optional<WallTime> time = node_.find_writer_time()) {
    description.writer_time = time->time_since_epoch().count();
  }
  const auto durable_positions = node_.get_logs().get_durable_positions();
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    const CommitLog* const log = find_confirmed_log(node_, slot);
    if (log == nullptr) continue;
    description.logs.at(slot) = {
        .base_index = log->get_base().position.index,
        .last_chosen = make_archived_header(log->get_header(log->get_chosen().index)),
        .last_durable = durable_positions.at(slot),
        .match = match_history(*log, request.known_entries.at(slot))};
  }
  return description;
}

Result<BackupReply> BackupSource::create_reply(const ReadLogsRequest& request) {
  TRY(check_history(request.history_id));
  EntriesBySlot entries;
  std::size_t byte_count = 0;
  for (Slot slot = 0; slot < kSlotCount && byte_count < kEntryBytesPerReply; ++slot) {
    const CommitLog* const log = find_confirmed_log(node_, slot);
    const std::optional<EntryHeader>& previous = request.previous.at(slot);
    if (!previous) continue;
    if (log == nullptr || node_.get_logs().may_be_foreign(slot) ||
        !log->contains(previous->position) ||
        match_history(*log, *previous) == HistoryMatch::kOther) {
      return make_error(ErrorCode::kUnavailable, "log {} has no entry {} of epoch {}", slot,
                        previous->position.index, previous->position.epoch);
    }
    byte_count += log->measure_entries(previous->position.index, kEntryBytesPerLog, false);
    entries.at(slot) = log->read_entries(previous->position.index, kEntryBytesPerLog, false);
    for (LogEntry& entry : entries.at(slot)) {
      entry.header = make_archived_header(std::move(entry.header));
    }
  }
  return entries;
}

Result<BackupReply> BackupSource::create_reply(const ReadPagesRequest& request) {
  TRY(check_history(request.history_id));
  if (!node_.are_pages_trusted()) {
    return make_error(ErrorCode::kUnavailable,
                      "the node has not compared its history with its peers'");
  }
  PageDatabase& database = node_.get_database();
  const SegmentId segment = get_segment(request.first_page);
  if (!node_.are_pages_verified() || !database.get_checkpoint().is_complete(segment) ||
      !database.get_checkpoint().get_held(segment).includes(request.required)) {
    return make_error(ErrorCode::kUnavailable,
                      "segment {} is not checkpointed through the start of the backup", segment);
  }
  const MembershipVersion version = node_.get_placement().get_version();
  const std::optional<CopiedPage> marker =
      create_salvage_marker(node_.get_history_guard().get_forced_restarts(), request);
  ReadPagesReply reply = TRY(wait_for_completion<ReadPagesReply>([&](auto completion) {
    database.scan_pages<ReadPagesReply>(
        {request.first_page, get_last_page(segment)}, ReadPagesRequest::kScanBytes,
        std::bind_front(create_pages_reply, marker), std::move(completion), request.since);
  }));
  // M6: under a later membership, the segment may have been erased during the scan.
  if (version == node_.get_placement().get_version()) return reply;
  return make_error(ErrorCode::kUnavailable, "the membership has changed during the scan");
}

Result<BackupReply> BackupSource::create_reply(const RestoredPageRequest& /*request*/) {
  return make_error(ErrorCode::kObjectNotInPrerequisiteState, "the node is not being restored");
}

}  // namespace quorate
