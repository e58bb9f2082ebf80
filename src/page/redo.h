#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <variant>

#include "base/result.h"
#include "page/page.h"

namespace quorate {

// Removes every entry and sets the header.
struct FormatPage {
  std::uint8_t level = 0;
  PageId right_sibling = PageId::kNone;
  std::string_view high_key;
};

struct InsertEntry {
  std::uint16_t index = 0;
  std::string_view key;
  std::string_view value;
};

struct EraseEntry {
  std::uint16_t index = 0;
};

// Overwrites part of a value.
struct PatchValue {
  std::uint16_t index = 0;
  std::uint16_t offset = 0;
  std::string_view bytes;
};

// Keeps the first entry_count entries and links the page to the sibling that took the others.
struct TruncatePage {
  std::uint16_t entry_count = 0;
  PageId right_sibling = PageId::kNone;
  std::string_view high_key;
};

// Stands for a sequence of the other operations.
struct CompressedRedo {
  std::uint16_t size = 0;
  // An LZ4 block that expands to size bytes.
  std::string_view block;
};

// The next four address entries by key. See keyed_redo.h.

struct InsertKey {
  std::string_view key;
  std::string_view value;
  std::string_view encoded_stamp;
};

struct EraseKey {
  std::string_view key;
};

struct PatchKey {
  std::string_view key;
  std::uint16_t offset = 0;
  std::string_view bytes;
};

// Keeps the entries below high_key.
struct TruncateAtKey {
  PageId right_sibling = PageId::kNone;
  std::string_view high_key;
};

// The redo of a version that stands for an aborted one.
struct NoOperation {};

struct InsertStampedEntry {
  std::uint16_t index = 0;
  std::string_view key;
  std::string_view value;
  std::string_view encoded_stamp;
};

// Increments a counter in the stamp of an entry.
struct RecordUse {
  std::uint16_t index = 0;
  EntryUse use = EntryUse::kWrite;
};

struct RecordKeyUse {
  std::string_view key;
  EntryUse use = EntryUse::kWrite;
};

// Redo is a sequence of encoded operations. The order of the alternatives is part of the format.
using PageOperation = std::variant<FormatPage, InsertEntry, EraseEntry, PatchValue, TruncatePage,
                                   CompressedRedo, InsertKey, EraseKey, PatchKey, TruncateAtKey,
                                   NoOperation, InsertStampedEntry, RecordUse, RecordKeyUse>;

// Returns entry, or the shorter InsertEntry if it has no stamp.
[[nodiscard]] PageOperation make_insertion(const InsertStampedEntry& entry);

// Returns the insertion at index of the entry that page has at source_index.
[[nodiscard]] PageOperation make_entry_copy(std::size_t index, const Page& page,
                                            std::size_t source_index);

// The one function by which writers and replicas change pages. Fails with kDataCorrupted, leaving
// the page partly changed, if redo is malformed or does not fit the page.
Result<void> apply_redo(Page& page, std::string_view redo);

// Starts loading what the first operation of redo will read. Waits for the header of page.
void prefetch_redo_target(const Page& page, std::string_view redo);

// Returns redo that turns any page into a copy of page.
std::string encode_page_image(const Page& page);

// Replaces redo by an equivalent CompressedRedo, unless that would save little.
void compress_redo(std::string& redo);

// Changes a page and records the redo.
class PageEditor {
 public:
  PageEditor(Page& page, std::string& redo) : page_(page), redo_(redo) {}

  [[nodiscard]] const Page& get_page() const { return page_; }

  // Requires a valid operation. Its arguments may point into the page.
  void apply(const PageOperation& operation);

 private:
  Page& page_;
  std::string& redo_;
};

}  // namespace quorate
