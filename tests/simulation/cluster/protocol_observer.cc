#include "tests/simulation/cluster/protocol_observer.h"

#include <set>

#include "protocol/clock_step.h"
#include "storage/record_filter.h"
#include "tests/simulation/cluster/simulated_cluster.h"
#include "writer/streamed_entry.h"

namespace quorate::simulation {
namespace {

// An attempt with this many new pages may omit their redo.
constexpr std::ptrdiff_t kMinLoadedPageCount = 40;

}  // namespace

void ProtocolObserver::observe(const Envelope& envelope) {
  if (const auto* append = envelope.get_if<AppendRequest>()) {
    record_append(envelope.sender, *append);
  } else if (const auto* votes = envelope.get_if<VoteRequest>()) {
    for_each_attempt(votes->attempts, [&](const AttemptRecords& attempt) {
      if (attempt.priority == 0)
        logs_.at(votes->slot).zero_priority_attempts.insert({votes->epoch, attempt.sequence});
    });
  } else if (const auto* report = envelope.get_if<LogStatusReport>()) {
    record_chosen(report->status.slot, report->status.chosen);
    logs_.at(report->status.slot).reported_positions[envelope.sender] = report->status.chosen;
  } else if (const auto* commit = envelope.get_if<CommitNotice>()) {
    record_chosen(commit->slot, commit->position);
  } else if (const auto* streamed = envelope.get_if<ChosenEntry>()) {
    check_copy(streamed->slot, restore_omitted_redo(streamed->slot, streamed->entry));
    record_chosen(streamed->slot, streamed->entry.header.position);
  } else if (const auto* early = envelope.get_if<EarlyEntry>()) {
    // A script may have dropped every append of it.
    if (logs_.at(early->slot).appended.contains(early->entry.header.position)) {
      check_copy(early->slot, restore_omitted_redo(early->slot, early->entry));
    }
  } else if (const auto* notice = envelope.get_if<ChosenNotice>()) {
    record_chosen(notice->slot, notice->position);
  } else if (const auto* fetched = envelope.get_if<FetchReply>()) {
    if (fetched->skipped_through) record_chosen(fetched->slot, fetched->skipped_through->position);
    for (const LogEntry& entry : fetched->entries) {
      const bool is_for_storage = is_storage_node(envelope.destination);
      check_copy(fetched->slot, is_for_storage ? entry : restore_omitted_redo(fetched->slot, entry),
                 is_for_storage);
      record_chosen(fetched->slot, entry.header.position);
    }
  } else if (const auto* copied = envelope.get_if<CopyLogReply>()) {
    for (const LogEntry& entry : copied->entries) {
      check_copy(copied->slot, entry);
    }
  } else if (const auto* watched = envelope.get_if<WatchReply>()) {
    for (const LogEntry& entry : watched->entries) {
      check_copy(watched->status.slot, entry);
    }
  } else if (const auto* abort = envelope.get_if<AbortNotice>()) {
    for (const AttemptSequence sequence : abort->sequences) {
      record_fate(abort->slot, {abort->epoch, sequence}, /*is_chosen=*/false);
    }
  } else if (const auto* election = envelope.get_if<EpochRequest>()) {
    Epoch& highest_epoch = logs_.at(election->slot).highest_epoch;
    highest_epoch = std::max(highest_epoch, election->epoch);
  } else if (const auto* heartbeat = envelope.get_if<Heartbeat>()) {
    pages_.record_release(heartbeat->oldest_snapshot);
  } else if (const auto* hold = envelope.get_if<SnapshotHold>()) {
    pages_.record_hold(envelope.sender, *hold);
  } else if (const auto* request = envelope.get_if<PageRequest>()) {
    pages_.record_request(envelope.sender, *request);
  } else if (const auto* reply = envelope.get_if<PageReply>()) {
    pages_.record_reply(envelope.sender, envelope.destination, *reply);
  } else if (const auto* copy = envelope.get_if<CopyPagesReply>()) {
    pages_.record_copy(envelope.sender, envelope.destination, *copy);
  }
}

Snapshot ProtocolObserver::get_chosen_snapshot() const {
  Snapshot snapshot;
  std::ranges::transform(logs_, snapshot.indexes.begin(),
                         [](const Log& log) { return log.chosen.size(); });
  return snapshot;
}

EntryHeader ProtocolObserver::get_last_chosen_header(Slot slot) const {
  const Log& log = logs_.at(slot);
  return log.chosen.empty() ? EntryHeader() : log.chosen.back()->header;
}

bool ProtocolObserver::is_chosen_snapshot_closed() const {
  const Snapshot chosen = get_chosen_snapshot();
  return std::ranges::all_of(logs_, [&](const Log& log) {
    return log.chosen.empty() || chosen.includes(log.chosen.back()->header.dependencies);
  });
}

void ProtocolObserver::record_append(NodeId sender, const AppendRequest& request) {
  auto& appended = logs_.at(request.slot).appended;
  const LogPosition position = request.entry.header.position;
  const auto first_of_epoch = appended.lower_bound({.epoch = position.epoch});
  if (first_of_epoch != appended.end() && first_of_epoch->first.epoch == position.epoch) {
    CHECK(
        first_of_epoch->second.appender == sender &&
            (request.entry.header.kind == EntryKind::kCommit || first_of_epoch->first == position),
        "two processes own epoch {} of log {}", position.epoch, request.slot);
  }
  if (appended.contains(position)) {
    check_copy(request.slot, request.entry);
  } else {
    appended[position] = {sender, request.previous, request.entry};
  }
}

LogEntry ProtocolObserver::restore_omitted_redo(Slot slot, const LogEntry& entry) const {
  const auto original = logs_.at(slot).appended.find(entry.header.position);
  if (original == logs_.at(slot).appended.end() ||
      original->second.entry.attempts == entry.attempts)
    return entry;
  std::map<std::pair<PageId, PageVersion>, std::string_view> redo_by_version;
  for_each_record_batch(original->second.entry.attempts, [&](std::span<const Record> records) {
    for (const Record& record : records) {
      redo_by_version[{record.page, record.base_version}] = record.redo;
    }
  });
  LogEntry restored{.header = entry.header};
  for_each_attempt(entry.attempts, [&](AttemptRecords& attempt) {
    const AttemptId id{entry.header.position.epoch, attempt.sequence};
    // A no-op has a record without an operation, or one that repeats a truncation.
    const auto is_no_op_record = [&](const Record& record) {
      const std::string_view redo = redo_by_version.at({record.page, record.base_version});
      return redo == encode(PageOperation(NoOperation())) ||
             (redo.starts_with(encode(PageOperation(TruncateAtKey())).front()) &&
              redo.substr(0, redo.size() / 2) == redo.substr(redo.size() / 2));
    };
    const bool is_spill = logs_.at(slot).zero_priority_attempts.contains(id) &&
                          std::ranges::none_of(attempt.records, is_no_op_record);
    const std::ptrdiff_t new_page_count =
        std::ranges::count(attempt.records, PageVersion{0}, &Record::base_version);
    for (Record& record : attempt.records) {
      if (record.redo != kOmittedRedo) continue;
      CHECK(is_spill || (record.base_version == 0 && new_page_count >= kMinLoadedPageCount),
            "entry {} of log {} omits the redo of page {} at base version {}, but attempt {} is "
            "not a spill and has {} new pages",
            entry.header.position.index, slot, fmt::underlying(record.page), record.base_version,
            attempt.sequence, new_page_count);
      record.redo = redo_by_version.at({record.page, record.base_version});
    }
    encode_to(restored.attempts, attempt);
  });
  return restored;
}

void ProtocolObserver::check_copy(Slot slot, const LogEntry& entry, bool may_omit_segments) const {
  const LogPosition position = entry.header.position;
  const auto original = logs_.at(slot).appended.find(position);
  const auto has_same_attempts = [&](const std::string& attempts) {
    if (!may_omit_segments || attempts == entry.attempts) return attempts == entry.attempts;
    // The page oracle notices if the destination stores an omitted segment.
    std::set<SegmentId> segments;
    for_each_attempt(entry.attempts, [&](const AttemptRecords& attempt) {
      for (const Record& record : attempt.records) {
        segments.insert(get_segment(record.page));
      }
    });
    return entry.attempts == filter_records(attempts, [&](PageId page) {
             return segments.contains(get_segment(page));
           });
  };
  CHECK(original != logs_.at(slot).appended.end() &&
            has_same_attempts(original->second.entry.attempts) &&
            encode(original->second.entry.header) == encode(entry.header),
        "entry {}:{} of log {} differs from what was first appended", position.epoch,
        position.index, slot);
}

void ProtocolObserver::record_chosen(Slot slot, LogPosition position) {
  Log& log = logs_.at(slot);
  std::vector<const LogEntry*> new_entries;
  while (position.index > log.chosen.size()) {
    const auto appended = log.appended.find(position);
    CHECK(appended != log.appended.end(), "chosen entry {}:{} of log {} was never appended",
          position.epoch, position.index, slot);
    new_entries.push_back(&appended->second.entry);
    position = appended->second.previous;
  }
  if (position.index > 0) {
    const Epoch chosen_epoch = log.chosen[position.index - 1]->header.position.epoch;
    CHECK(chosen_epoch == position.epoch, "index {} of log {} is chosen in epochs {} and {}",
          position.index, slot, chosen_epoch, position.epoch);
  }
  for (; !new_entries.empty(); new_entries.pop_back()) {
    add_chosen_entry(slot, *new_entries.back());
  }
}

void ProtocolObserver::add_chosen_entry(Slot slot, const LogEntry& entry) {
  const EntryHeader previous = get_last_chosen_header(slot);
  const EntryHeader& header = entry.header;
  CHECK(header.dependencies.includes(previous.dependencies),
        "the dependencies of log {} shrink at index {}", slot, header.position.index);
  logs_.at(slot).chosen.push_back(&entry);
  if (find_clock_step(entry)) return;
  for_each_attempt(entry.attempts, [&](const AttemptRecords& attempt) {
    CHECK(attempt.sequence >= previous.low_water_mark,
          "attempt {} at index {} of log {} is below the low-water mark {}", attempt.sequence,
          header.position.index, slot, previous.low_water_mark);
    record_fate(slot, {header.position.epoch, attempt.sequence}, /*is_chosen=*/true);
    for (const Record& record : attempt.records) {
      pages_.record_commit(slot, header, record);
    }
  });
}

void ProtocolObserver::record_fate(Slot slot, AttemptId attempt, bool is_chosen) {
  const auto [fate, is_new] = logs_.at(slot).is_attempt_chosen.emplace(attempt, is_chosen);
  CHECK(is_new || (!is_chosen && !fate->second),
        "attempt {} of epoch {} of log {} is chosen, and also aborted or chosen again",
        attempt.sequence, attempt.epoch, slot);
}

}  // namespace quorate::simulation
