#include "txn/locks/marker_notices.h"

#include "base/codec.h"
#include "btree/search.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxWrittenMarkerCount = 64;
constexpr std::size_t kMarkersPerNotice = 256;
constexpr std::size_t kMaxRememberedMarkerCount = 262'144;

// Returns the encoded markers of a notice, or nothing for any other record.
std::string_view read_notice(const Record& record) {
  PageOperation operation;
  if (record.base_version != 0 || !Decoder(record.redo).read(operation)) return {};
  const auto* const format = std::get_if<FormatPage>(&operation);
  return format != nullptr && format->level == kFreedLevel ? format->high_key : std::string_view();
}

}  // namespace

void ChangedMarkers::add_marker(TreeKey marker, std::string_view unique_value,
                                std::uint64_t generation) {
  unique_value_ = unique_value;
  if (markers_.insert(marker).second) additions_.emplace_back(generation, std::move(marker));
}

void ChangedMarkers::roll_back_to(std::uint64_t generation) {
  for (; !additions_.empty() && additions_.back().first >= generation; additions_.pop_back()) {
    markers_.erase(additions_.back().second);
  }
}

Result<void> ChangedMarkers::write_if_few(Transaction& transaction) {
  if (markers_.size() > kMaxWrittenMarkerCount) return {};
  for (const TreeKey& marker : markers_) {
    TRY(transaction.put(marker.tree, marker.key, unique_value_));
  }
  roll_back_to(0);
  return {};
}

void ChangedMarkers::write_notices(PageSource& source) const {
  for (auto marker = markers_.begin(); marker != markers_.end();) {
    std::string notice;
    for (std::size_t count = 0; count < kMarkersPerNotice && marker != markers_.end(); ++count) {
      encode_to(notice, *marker++);
    }
    PageEditor editor = source.edit_page(source.allocate_page());
    editor.apply(FormatPage{.level = kFreedLevel, .high_key = notice});
    editor.apply(FormatPage{.level = kFreedLevel});
  }
}

void MarkerNotices::apply_attempt(EntryId entry, const AttemptRecords& attempt) {
  for (const Record& record : attempt.records) {
    Decoder decoder(read_notice(record));
    if (decoder.is_at_end()) continue;
    // An equal image from this attempt would confirm a speculation that was made on another one.
    if (entry.slot != writer_.get_slot()) writer_.get_pipeline().get_speculations().abort_all();
    const MutexLock lock(mutex_);
    if (last_entries_.size() >= kMaxRememberedMarkerCount) {
      last_entries_.clear();
      last_removed_entry_ = entry;
    }
    for (TreeKey marker; !decoder.is_at_end() && decoder.read(marker);) {
      last_entries_[encode(marker)] = entry;
    }
  }
}

bool MarkerNotices::has_changed_since(const TreeKey& marker, const Snapshot& snapshot) const {
  const std::string encoded_marker = encode(marker);
  const MutexLock lock(mutex_);
  const auto last_entry = last_entries_.find(encoded_marker);
  return !snapshot.includes(last_entry == last_entries_.end() ? last_removed_entry_
                                                              : last_entry->second);
}

}  // namespace quorate
