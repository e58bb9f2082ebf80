#include "txn/pages/write_buffer.h"

namespace quorate {
namespace {

// Beyond this, the image of a page with typical stamps is smaller.
constexpr std::size_t kMaxPageRedoBytes = kPageBytes + kPageBytes / 4;

PageAccess make_read(const LeafRead& read) {
  return {.page = read.page,
          .tree = read.tree,
          .base_version = read.version,
          .base_right_sibling = read.right_sibling,
          .kind = RecordKind::kRead};
}

}  // namespace

const PageAccess* WriteBuffer::find_access(PageId page) const {
  const auto buffered = pages_.find(page);
  return buffered == pages_.end() ? nullptr : &buffered->second.access;
}

// A rollback does not undo this, because the client may have seen what was read.
bool WriteBuffer::validate_page(const LeafRead& read) {
  const auto [entry, is_new] = pages_.try_emplace(read.page);
  if (is_new) entry->second.access = make_read(read);
  entry->second.was_read = true;
  return is_new;
}

bool WriteBuffer::add_to_write_set(TreeId tree, const PageHandle& handle, bool is_private) {
  const auto [entry, is_new] = pages_.try_emplace(handle.id);
  BufferedPage& page = entry->second;
  if (!savepoints_.empty() && (is_new || page.generation != generation_)) {
    undo_log_.push_back(
        {.page = handle.id, .previous = is_new ? std::nullopt : std::optional(page)});
  }
  page.generation = generation_;
  ++page.exclusive_use_count;
  if (is_new || page.access.kind == RecordKind::kRead) {
    page.access = {.page = handle.id,
                   .tree = tree,
                   .base_version = handle.version,
                   .base_right_sibling = handle.image->get_right_sibling(),
                   .is_private = is_private,
                   .base_image = is_private ? nullptr : handle.image,
                   .image = handle.image};
  }
  return is_new;
}

PageEditor WriteBuffer::edit_page(PageId page) {
  BufferedPage& buffered = pages_.at(page);
  if (buffered.access.redo.size() > kMaxPageRedoBytes) {
    buffered.needs_image = true;
    buffered.access.redo.clear();
  }
  return {make_exclusive(buffered.access.image), buffered.access.redo};
}

void WriteBuffer::add_split(Separator separator) {
  shortcuts_.insert(separator);
  splits_.push_back(std::move(separator));
}

const Separator* WriteBuffer::find_shortcut(TreeId tree, std::uint8_t level,
                                            std::string_view key) const {
  return find_separator_below(shortcuts_, tree, level, key);
}

SavepointId WriteBuffer::create_savepoint() {
  ++generation_;
  savepoints_.push_back({undo_log_.size(), splits_.size(), altered_trees_.size(), generation_});
  return SavepointId{savepoints_.size() - 1};
}

void WriteBuffer::roll_back_to(SavepointId savepoint) {
  ++generation_;
  savepoints_.resize(static_cast<std::size_t>(savepoint) + 1);
  Savepoint& target = savepoints_.back();
  target.generation = generation_;
  for (; undo_log_.size() > target.undo_count; undo_log_.pop_back()) {
    UndoRecord& record = undo_log_.back();
    if (record.previous) {
      const auto page = pages_.find(record.page);
      record.previous->was_read |= page != pages_.end() && page->second.was_read;
      pages_[record.page] = std::move(*record.previous);
    } else {
      discard_write(record.page);
    }
  }
  for (; splits_.size() > target.split_count; splits_.pop_back()) {
    shortcuts_.erase(splits_.back());
  }
  altered_trees_.resize(target.altered_tree_count);
}

void WriteBuffer::discard_write(PageId page) {
  const auto entry = pages_.find(page);
  if (entry == pages_.end()) return;
  const PageAccess& access = entry->second.access;
  if (entry->second.was_read && !access.is_private) {
    entry->second = {
        .access = make_read({access.tree, page, access.base_version, access.base_right_sibling}),
        .was_read = true};
  } else {
    pages_.erase(entry);
  }
}

void WriteBuffer::discard_writes() {
  first_generation_ = ++generation_;
  for (auto entry = pages_.begin(); entry != pages_.end();) {
    discard_write((entry++)->first);
  }
  splits_.clear();
  shortcuts_.clear();
  altered_trees_.clear();
  undo_log_.clear();
  savepoints_.clear();
}

void WriteBuffer::release_savepoint(SavepointId savepoint) {
  const auto index = static_cast<std::size_t>(savepoint);
  const auto first_record =
      undo_log_.begin() + static_cast<std::ptrdiff_t>(savepoints_.at(index).undo_count);
  savepoints_.resize(index);
  // The enclosing savepoint has an earlier record of each page that was written after it.
  const auto is_redundant = [&](const UndoRecord& record) {
    return savepoints_.empty() ||
           (record.previous && record.previous->generation >= get_savepoint_generation());
  };
  undo_log_.erase(std::remove_if(first_record, undo_log_.end(), is_redundant), undo_log_.end());
}

Result<void> WriteBuffer::run_before_empty_savepoints(absl::FunctionRef<Result<void>()> action) {
  const std::size_t savepoint_count = savepoints_.size();
  while (!savepoints_.empty() && savepoints_.back().undo_count == undo_log_.size() &&
         savepoints_.back().altered_tree_count == altered_trees_.size()) {
    savepoints_.pop_back();
  }
  if (savepoints_.size() == savepoint_count) return {};
  Result<void> result = action();
  while (savepoints_.size() < savepoint_count) {
    create_savepoint();
  }
  return result;
}

PageAccess WriteBuffer::finish_page(BufferedPage& page) {
  if (page.access.kind == RecordKind::kWrite && page.exclusive_use_count == 0) {
    PageEditor(make_exclusive(page.access.image), page.access.redo)
        .apply(RecordUse{0, EntryUse::kSharedLeafVersion});
  }
  if (page.needs_image) page.access.redo = encode_page_image(*page.access.image);
  return std::move(page.access);
}

absl::InlinedVector<std::pair<PageId, WriteBuffer::BufferedPage*>, 16> WriteBuffer::list_pages(
    absl::FunctionRef<bool(const PageAccess&)> is_selected) {
  absl::InlinedVector<std::pair<PageId, BufferedPage*>, 16> pages;
  for (auto& [id, page] : pages_) {
    if (is_selected(page.access)) pages.emplace_back(id, &page);
  }
  std::ranges::sort(pages);
  return pages;
}

std::vector<PageId> WriteBuffer::list_spilled_pages() {
  const auto is_spilled = [](const PageAccess& access) {
    return access.is_private && access.base_version > 0;
  };
  std::vector<PageId> ids;
  for (const auto& [id, page] : list_pages(is_spilled)) {
    ids.push_back(id);
  }
  return ids;
}

std::vector<PageAccess> WriteBuffer::take_pages(absl::FunctionRef<bool(PageId)> is_selected) {
  const auto is_taken = [&](const PageAccess& access) {
    return access.kind == RecordKind::kWrite && is_selected(access.page);
  };
  std::vector<PageAccess> accesses;
  for (const auto& [id, page] : list_pages(is_taken)) {
    accesses.push_back(finish_page(*page));
    pages_.erase(id);
  }
  // A rollback makes these pages unreachable, so it has nothing to restore in them.
  if (!savepoints_.empty()) {
    const auto first_record =
        undo_log_.begin() + static_cast<std::ptrdiff_t>(savepoints_.back().undo_count);
    const auto is_obsolete = [&](const UndoRecord& record) {
      return std::ranges::binary_search(accesses, record.page, {}, &PageAccess::page);
    };
    undo_log_.erase(std::remove_if(first_record, undo_log_.end(), is_obsolete), undo_log_.end());
  }
  return accesses;
}

void WriteBuffer::move_into(WriteSet& write_set) {
  write_set.pages.reserve(pages_.size());
  for (const auto& [id, page] : list_pages([](const PageAccess&) { return true; })) {
    write_set.pages.push_back(finish_page(*page));
  }
  pages_.clear();
  write_set.altered_trees = std::move(altered_trees_);
}

}  // namespace quorate
