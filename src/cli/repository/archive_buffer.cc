#include "cli/repository/archive_buffer.h"

#include "protocol/commit_time.h"

namespace quorate {

bool ArchiveBuffer::Target::is_reached_by(const LogHeaders& headers) const {
  return std::ranges::equal(positions, headers, std::ranges::less_equal(), {},
                            &EntryHeader::position);
}

void ArchiveBuffer::add_target(UnixTime time, const LogPositions& positions) {
  targets_.push_back({time, positions, received_commit_time_});
}

void ArchiveBuffer::add_entry(Slot slot, LogEntry entry) {
  CHECK(entry.header.position.index == received_.at(slot).position.index + 1);
  received_.at(slot) = entry.header;
  received_commit_time_ = std::max(received_commit_time_, get_commit_time(entry));
  pending_bytes_ += entry.get_bytes();
  pending_entries_.at(slot).push_back(std::move(entry));
}

void ArchiveBuffer::release_complete_entries() {
  const auto first_unreached = std::ranges::find_if_not(
      targets_, [&](const Target& target) { return target.is_reached_by(received_); });
  if (first_unreached == targets_.begin()) return;
  const UnixTime commit_time = std::prev(first_unreached)->commit_time;
  if (commit_time < released_commit_time_) return;
  release_through(commit_time);
  for (; !targets_.empty() && targets_.front().is_reached_by(released_); targets_.pop_front()) {
    complete_time_ = targets_.front().time;
  }
}

void ArchiveBuffer::release_through(UnixTime commit_time) {
  released_commit_time_ = commit_time;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    for (auto& queue = pending_entries_.at(slot);
         !queue.empty() && get_commit_time(queue.front()) <= commit_time; queue.pop_front()) {
      LogEntry& entry = queue.front();
      released_.at(slot) = entry.header;
      pending_bytes_ -= entry.get_bytes();
      released_bytes_ += entry.get_bytes();
      released_entries_.at(slot).push_back(std::move(entry));
    }
  }
}

EntriesBySlot ArchiveBuffer::take_released_entries() {
  released_bytes_ = 0;
  return std::exchange(released_entries_, {});
}

}  // namespace quorate
