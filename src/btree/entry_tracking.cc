#include "btree/entry_tracking.h"

#include <algorithm>

#include "base/codec.h"
#include "btree/search.h"
#include "page/redo.h"

namespace quorate {
namespace {

// Follows one entry through the redo of one page.
class RedoScan {
 public:
  enum class Outcome : std::uint8_t { kAbsent, kPresent, kSplitOff, kMerged, kUsed };

  // Without an index, the entry arrives with the first insertion of key.
  RedoScan(std::string_view redo, std::string_view key, std::optional<std::size_t> index)
      : decoder_(redo),
        key_(key),
        outcome_(index ? Outcome::kPresent : Outcome::kAbsent),
        index_(index.value_or(0)) {
    // See mark_all_entries_used.
    if (redo.empty()) outcome_ = Outcome::kUsed;
    while (outcome_ <= Outcome::kPresent && !decoder_.is_at_end()) {
      std::visit([this](const auto& operation) { apply_operation(operation); }, read_operation());
    }
  }

  [[nodiscard]] Outcome get_outcome() const { return outcome_; }
  // Requires kPresent.
  [[nodiscard]] std::size_t get_index() const { return index_; }
  // Requires kSplitOff.
  [[nodiscard]] PageId get_new_page() const { return new_page_; }

 private:
  PageOperation read_operation() {
    PageOperation operation;
    return decoder_.read(operation) ? operation : CompressedRedo();
  }

  void apply_operation(const InsertEntry& operation) {
    if (outcome_ == Outcome::kPresent) {
      if (operation.index <= index_) ++index_;
    } else if (operation.key == key_) {
      outcome_ = Outcome::kPresent;
      index_ = operation.index;
    }
  }

  void apply_operation(const EraseEntry& operation) {
    if (outcome_ != Outcome::kPresent) return;
    if (operation.index == index_) outcome_ = Outcome::kUsed;
    if (operation.index < index_) --index_;
  }

  void apply_operation(const PatchValue& operation) {
    if (outcome_ == Outcome::kPresent && operation.index == index_) outcome_ = Outcome::kUsed;
  }

  void apply_operation(const TruncatePage& operation) {
    if (outcome_ != Outcome::kPresent || index_ < operation.entry_count) return;
    outcome_ = Outcome::kSplitOff;
    new_page_ = operation.right_sibling;
  }

  // A split moves an entry only to the right. So the links from the leftmost page lead through each
  // page that has held it, also if an image has replaced the redo of those splits.
  void apply_operation(const FormatPage& operation) {
    if (operation.level == kFreedLevel) {
      outcome_ = outcome_ == Outcome::kPresent ? Outcome::kMerged : Outcome::kUsed;
    } else if (operation.level > 0) {
      const PageOperation next = read_operation();
      const auto* const child = std::get_if<InsertEntry>(&next);
      const bool has_child = child != nullptr && Decoder(child->value).read(new_page_);
      outcome_ = has_child ? Outcome::kSplitOff : Outcome::kUsed;
    } else {
      new_page_ = operation.right_sibling;
      const bool is_beyond = new_page_ != PageId::kNone && key_ >= operation.high_key;
      outcome_ = is_beyond ? Outcome::kSplitOff : Outcome::kAbsent;
    }
  }

  // See mark_all_entries_used.
  void apply_operation(const CompressedRedo& /*operation*/) { outcome_ = Outcome::kUsed; }

  Decoder decoder_;
  std::string_view key_;
  Outcome outcome_;
  std::size_t index_;
  PageId new_page_ = PageId::kNone;
};

// Only a background transaction merges. It changes one tree, and uses no entry.
std::optional<EntryLocation> find_merged_entry(std::string_view key,
                                               std::span<const PageChange> changes) {
  for (const PageChange& change : changes) {
    const RedoScan scan(change.redo, key, std::nullopt);
    if (scan.get_outcome() == RedoScan::Outcome::kPresent) {
      return EntryLocation{change.page, change.base_version + 1, scan.get_index()};
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<EntryLocation> follow_entry(EntryLocation location, std::string_view key,
                                          std::span<const PageChange> changes) {
  using enum RedoScan::Outcome;
  for (std::optional<std::size_t> index = location.index;; index.reset()) {
    const auto change = std::ranges::lower_bound(changes, location.page, {}, &PageChange::page);
    // The first versions of a spilled page are not among the changes.
    if (change == changes.end() || change->page != location.page ||
        change->base_version != location.version) {
      return std::nullopt;
    }
    const RedoScan scan(change->redo, key, index);
    switch (scan.get_outcome()) {
      case kPresent:
        return EntryLocation{location.page, location.version + 1, scan.get_index()};
      case kMerged:
        return find_merged_entry(key, changes);
      case kSplitOff:
        location = {.page = scan.get_new_page()};
        break;
      case kAbsent:
      case kUsed:
        return std::nullopt;
    }
  }
}

}  // namespace quorate
