#include "storage/log/cold_log_store.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"
#include "storage/completions.h"
#include "storage/log/cold_log_file.h"

namespace quorate {
namespace {

// A file is closed once it holds 1 / kFileShare of its log.
constexpr std::uint64_t kFileShare = 32;
constexpr std::size_t kMaxFramesPerWrite = 4;
constexpr std::size_t kMaxReadCount = 64;
constexpr Duration kStallThreshold = std::chrono::seconds(1);
constexpr Duration kRetryDelay = std::chrono::seconds(1);

std::string make_file_name(Slot slot, LogIndex first_index) {
  return fmt::format("log-{}-{}", slot, first_index);
}

std::optional<EntryId> parse_file_name(const std::string& name) {
  const std::vector<std::string> parts = absl::StrSplit(name, '-');
  std::uint32_t slot = 0;
  LogIndex index = 0;
  if (parts.size() != 3 || !absl::SimpleAtoi(parts[1], &slot) || slot >= kSlotCount ||
      !absl::SimpleAtoi(parts[2], &index) || name != make_file_name(slot, index)) {
    return std::nullopt;
  }
  return EntryId{.slot = static_cast<Slot>(slot), .index = index};
}

void report_error(const Error& error) {
  spdlog::warn("cold log: {}", error->message);
}

}  // namespace

void ColdLogStore::open() {
  const Result<std::vector<std::string>> names = disk_.list_files();
  if (!names) {
    report_error(names.error());
    return;
  }
  for (const std::string& name : *names) {
    if (const std::optional<EntryId> first = parse_file_name(name)) {
      Log& log = logs_.at(first->slot);
      log.byte_count += log.files[first->index] = disk_.get_file_size(name).value_or(0);
    }
  }
}

bool ColdLogStore::accepts_entries() const {
  return capacity_ > 0 && queued_bytes_ <= options_.max_log_bytes &&
         loop_.get_time() >= retry_time_;
}

std::uint64_t ColdLogStore::get_bytes() const {
  std::uint64_t byte_count = 0;
  for (const Log& log : logs_) {
    byte_count += log.byte_count;
  }
  return byte_count;
}

void ColdLogStore::append(Slot slot, LogEntry entry) {
  if (!accepts_entries()) return;
  logs_.at(slot).enqueued_index = entry.header.position.index;
  queued_bytes_ += entry.get_bytes();
  queue_.push_back({slot, std::move(entry)});
  start_write_.request();
}

bool ColdLogStore::is_flushing() const {
  return write_start_time_ ? loop_.get_time() - *write_start_time_ < kStallThreshold
                           : !queue_.empty();
}

void ColdLogStore::start_write() {
  if (write_start_time_ || queue_.empty()) return;
  const Slot slot = queue_.front().slot;
  prepare_file(slot, queue_.front().entry.header.position.index);
  std::string blocks;
  while (blocks.size() < kMaxFramesPerWrite * options_.transfer_bytes) {
    const std::vector<LogEntry> entries = take_frame(slot);
    if (entries.empty()) break;
    append_cold_log_frame(entries, blocks);
  }
  Log& log = logs_.at(slot);
  auto& [first_index, file_bytes] = *log.files.rbegin();
  const std::uint64_t offset = std::exchange(file_bytes, file_bytes + blocks.size());
  log.byte_count += blocks.size();
  write_start_time_ = loop_.get_time();
  const auto finish_write = [this, &log](const Result<void>& result) {
    write_start_time_.reset();
    if (!result) {
      PROBE("cold_log.write_failed");
      report_error(result.error());
      log.next_index = 0;
      queue_.clear();
      queued_bytes_ = 0;
      retry_time_ = loop_.get_time() + kRetryDelay;
    }
    start_write();
  };
  disk_.write_durably(make_file_name(slot, first_index), offset, std::move(blocks), finish_write);
}

void ColdLogStore::prepare_file(Slot slot, LogIndex index) {
  Log& log = logs_.at(slot);
  const std::uint64_t max_bytes = std::max(options_.wal_file_bytes, log.byte_count / kFileShare);
  if (log.next_index == index && log.files.rbegin()->second < max_bytes) return;
  // After a restart, the WAL can repeat entries. Their earlier files would hide the new one.
  while (!log.files.empty() && log.files.rbegin()->first >= index) {
    remove_file(slot, log.files.rbegin()->first);
  }
  log.files[index] = 0;
  log.next_index = index;
}

std::vector<LogEntry> ColdLogStore::take_frame(Slot slot) {
  std::vector<LogEntry> entries;
  LogIndex& next_index = logs_.at(slot).next_index;
  std::size_t byte_count = 0;
  while (byte_count < options_.transfer_bytes && !queue_.empty() && queue_.front().slot == slot &&
         queue_.front().entry.header.position.index == next_index) {
    byte_count += entries.emplace_back(std::move(queue_.front().entry)).get_bytes();
    queue_.pop_front();
    logs_.at(slot).dequeued_index = next_index++;
  }
  queued_bytes_ -= byte_count;
  return entries;
}

void ColdLogStore::remove_files(const Snapshot& consumed, const Snapshot& dropped) {
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    const auto& files = logs_.at(slot).files;
    while (!files.empty()) {
      const LogIndex last_index =
          files.size() > 1 ? std::next(files.begin())->first - 1 : dropped[slot];
      if (consumed[slot] < std::min(last_index, dropped[slot])) break;
      remove_file(slot, files.begin()->first);
    }
  }
  while (capacity_ && get_bytes() > *capacity_) {
    PROBE("cold_log.evicted_file");
    const auto* const largest = std::ranges::max_element(logs_, {}, &Log::byte_count);
    remove_file(static_cast<Slot>(largest - logs_.begin()), largest->files.begin()->first);
  }
}

void ColdLogStore::remove_file(Slot slot, LogIndex first_index) {
  Log& log = logs_.at(slot);
  if (first_index == log.files.rbegin()->first) log.next_index = 0;
  log.byte_count -= log.files.extract(first_index).mapped();
  disk_.remove_file(make_file_name(slot, first_index), [](const Result<void>& result) {
    if (!result) report_error(result.error());
  });
}

void ColdLogStore::read_entries(Slot slot, LogIndex after_index, std::size_t byte_limit,
                                Completion<std::vector<LogEntry>> completion) {
  using Entries = std::vector<LogEntry>;
  const Log& log = logs_.at(slot);
  const auto next_file = log.files.upper_bound(after_index + 1);
  const bool is_queued =
      !queue_.empty() && after_index >= log.dequeued_index && after_index < log.enqueued_index;
  const bool is_busy = is_queued || read_count_ == kMaxReadCount;
  if (is_busy || next_file == log.files.begin()) {
    loop_.post([is_busy, completion = std::move(completion)]() mutable {
      is_busy ? completion(make_error(ErrorCode::kUnavailable, "the cold log disk is backlogged"))
              : completion(Entries());
    });
    return;
  }
  ++read_count_;
  auto [query, finish_read] = connect_result<Entries>(
      [=](FileReader& file) -> Result<Entries> {
        return read_cold_log_file(file, after_index, byte_limit);
      },
      [this, completion = std::move(completion)](Result<Entries> entries) mutable {
        --read_count_;
        if (!entries) report_error(entries.error());
        completion(std::move(entries).value_or(Entries()));
      });
  disk_.query_file(make_file_name(slot, std::prev(next_file)->first), std::move(query),
                   std::move(finish_read));
}

}  // namespace quorate
