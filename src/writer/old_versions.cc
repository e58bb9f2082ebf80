#include "writer/old_versions.h"

namespace quorate {
namespace {

// In versions. Freeing one reads its header, and then the heap that the header names.
constexpr std::size_t kPrefetchDistance = 4;

}  // namespace

void OldVersions::add(PageId page, CommittedPage version, EntryId successor) {
  const Sequence previous = std::exchange(last_sequences_[page], first_sequence_ + queue_.size());
  queue_.push_back({page, std::move(version), successor, previous});
}

const CommittedPage* OldVersions::find_at(PageId page, const Snapshot& snapshot) const {
  const Sequence* const last = last_sequences_.find(page);
  for (Sequence sequence = last != nullptr ? *last : 0; sequence >= first_sequence_;) {
    const OldVersion& old = queue_[sequence - first_sequence_];
    if (snapshot.includes(old.successor)) break;
    if (snapshot.includes(old.version.origin)) return &old.version;
    sequence = old.previous;
  }
  return nullptr;
}

void OldVersions::drop_unneeded(const Snapshot* oldest_snapshot, std::size_t max_count) {
  for (; !queue_.empty(); queue_.pop_front(), ++first_sequence_) {
    const OldVersion& old = queue_.front();
    if (oldest_snapshot != nullptr && !oldest_snapshot->includes(old.successor) &&
        queue_.size() <= max_count) {
      return;
    }
    if (queue_.size() > 2 * kPrefetchDistance) {
      __builtin_prefetch(queue_[2 * kPrefetchDistance].version.image.get());
      queue_[kPrefetchDistance].version.image->prefetch_heap_header();
    }
    if (*last_sequences_.find(old.page) == first_sequence_) last_sequences_.erase(old.page);
  }
}

}  // namespace quorate
