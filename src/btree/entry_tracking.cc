#include "btree/entry_tracking.h"

#include <algorithm>

#include "base/codec.h"
#include "btree/search.h"
#include "page/redo.h"

namespace quorate {
namespace {

// The mark of a shared lock is the empty patch of an exclusive one inside a CompressedRedo. Its LZ4
// block is a token, whose upper half is the number of literals, and those literals.
constexpr unsigned kLiteralCountShift = 4;

// Returns the index that operation names, if it is the mark of a shared lock.
std::optional<std::size_t> decode_shared_lock(const CompressedRedo& operation) {
  PageOperation content;
  if (operation.block.size() != operation.size + 1U ||
      !Decoder(operation.block.substr(1)).read(content)) {
    return std::nullopt;
  }
  const auto* const patch = std::get_if<PatchValue>(&content);
  return patch == nullptr ? std::nullopt : std::optional(patch->index);
}

// Follows one entry through the redo of one page.
class RedoScan {
 public:
  enum class Outcome : std::uint8_t { kAbsent, kPresent, kSplitOff, kMerged, kUnknown, kWritten };

  // Without an index, the entry arrives with the first insertion of key.
  RedoScan(std::string_view redo, std::string_view key, std::optional<std::size_t> index)
      : decoder_(redo),
        key_(key),
        outcome_(index ? Outcome::kPresent : Outcome::kAbsent),
        index_(index.value_or(0)) {
    // See mark_all_entries_used.
    if (redo.empty()) outcome_ = Outcome::kUnknown;
    while (outcome_ <= Outcome::kPresent && !decoder_.is_at_end()) {
      std::visit([this](const auto& operation) { apply_operation(operation); }, read_operation());
    }
  }

  [[nodiscard]] Outcome get_outcome() const { return outcome_; }
  [[nodiscard]] EntryUse get_lock() const { return lock_; }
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
    if (operation.index == index_) outcome_ = Outcome::kWritten;
    if (operation.index < index_) --index_;
  }

  void apply_operation(const PatchValue& operation) {
    if (outcome_ != Outcome::kPresent || operation.index != index_) return;
    // The empty patch of a write that keeps the value is at the end of that value.
    if (operation.offset > 0 || !operation.bytes.empty()) outcome_ = Outcome::kWritten;
    lock_ = EntryUse::kExclusiveLock;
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
      outcome_ = outcome_ == Outcome::kPresent ? Outcome::kMerged : Outcome::kUnknown;
    } else if (operation.level > 0) {
      const PageOperation next = read_operation();
      const auto* const child = std::get_if<InsertEntry>(&next);
      const bool has_child = child != nullptr && Decoder(child->value).read(new_page_);
      outcome_ = has_child ? Outcome::kSplitOff : Outcome::kUnknown;
    } else {
      new_page_ = operation.right_sibling;
      const bool is_beyond = new_page_ != PageId::kNone && key_ >= operation.high_key;
      outcome_ = is_beyond ? Outcome::kSplitOff : Outcome::kAbsent;
    }
  }

  void apply_operation(const CompressedRedo& operation) {
    const std::optional<std::size_t> index = decode_shared_lock(operation);
    // See mark_all_entries_used.
    if (!index) outcome_ = Outcome::kUnknown;
    if (outcome_ == Outcome::kPresent && index == index_) {
      lock_ = std::max(lock_, EntryUse::kSharedLock);
    }
  }

  void apply_operation(const InsertKey& operation) {
    if (outcome_ == Outcome::kPresent && operation.key < key_) ++index_;
  }

  void apply_operation(const EraseKey& operation) {
    if (outcome_ != Outcome::kPresent) return;
    if (operation.key == key_) outcome_ = Outcome::kWritten;
    if (operation.key < key_) --index_;
  }

  void apply_operation(const PatchKey& operation) {
    if (operation.key != key_) return;
    apply_operation(
        PatchValue{static_cast<std::uint16_t>(index_), operation.offset, operation.bytes});
  }

  void apply_operation(const TruncateAtKey& operation) {
    if (key_ < operation.high_key) return;
    apply_operation(TruncatePage{.entry_count = 0, .right_sibling = operation.right_sibling});
  }

  void apply_operation(const NoOperation& /*operation*/) {}

  Decoder decoder_;
  std::string_view key_;
  Outcome outcome_;
  EntryUse lock_ = EntryUse::kNone;
  std::size_t index_;
  PageId new_page_ = PageId::kNone;
};

// Only a background transaction merges. It changes one tree, and uses no entry.
EntryTrace find_merged_entry(EntryUse use, std::string_view key,
                             std::span<const PageChange> changes) {
  for (const PageChange& change : changes) {
    const RedoScan scan(change.redo, key, std::nullopt);
    if (scan.get_outcome() == RedoScan::Outcome::kPresent) {
      return {EntryLocation{change.page, change.base_version + 1, scan.get_index()}, use};
    }
  }
  return {.use = EntryUse::kUnknown};
}

}  // namespace

EntryTrace follow_entry(EntryLocation location, EntryUse use, std::string_view key,
                        std::span<const PageChange> changes) {
  using enum RedoScan::Outcome;
  for (std::optional<std::size_t> index = location.index;; index.reset()) {
    const auto change = std::ranges::lower_bound(changes, location.page, {}, &PageChange::page);
    // The first versions of a spilled page are not among the changes.
    if (change == changes.end() || change->page != location.page ||
        change->base_version != location.version) {
      return {.use = EntryUse::kUnknown};
    }
    const RedoScan scan(change->redo, key, index);
    use = std::max(use, scan.get_lock());
    switch (scan.get_outcome()) {
      case kPresent:
        return {EntryLocation{location.page, location.version + 1, scan.get_index()}, use};
      case kMerged:
        return find_merged_entry(use, key, changes);
      case kSplitOff:
        location = {.page = scan.get_new_page()};
        break;
      case kAbsent:
      case kUnknown:
        return {.use = EntryUse::kUnknown};
      case kWritten:
        return {.use = EntryUse::kWrite};
    }
  }
}

void mark_shared_lock(PageEditor editor, std::size_t index) {
  const std::string patch =
      encode(PageOperation(PatchValue{.index = static_cast<std::uint16_t>(index)}));
  const std::string block = static_cast<char>(patch.size() << kLiteralCountShift) + patch;
  editor.apply(CompressedRedo{static_cast<std::uint16_t>(patch.size()), block});
}

bool has_only_shared_locks(std::string_view redo, std::optional<std::size_t> excluded_index) {
  PageOperation operation;
  for (Decoder decoder(redo); !decoder.is_at_end();) {
    const auto* const mark =
        decoder.read(operation) ? std::get_if<CompressedRedo>(&operation) : nullptr;
    const auto index = mark == nullptr ? std::nullopt : decode_shared_lock(*mark);
    if (!index || index == excluded_index) return false;
  }
  return !redo.empty();
}

}  // namespace quorate
