#include "sql/catalog/temporary_trees.h"

#include <tuple>
#include <utility>

#include "runtime/time_slice.h"

namespace quorate {
namespace {

// Two strings, their allocations and the unused slots of a node.
constexpr std::size_t kEntryOverheadBytes = 96;

std::size_t get_entry_size(std::string_view key, const std::optional<std::string>& value) {
  return kEntryOverheadBytes + key.size() + (value ? value->size() : 0);
}

// The destructor of a large container would block the event loop.
void clear_gradually(auto& elements) {
  while (!elements.empty()) {
    yield_if_slice_expired();
    elements.erase(std::prev(elements.end()));
  }
}

}  // namespace

const TemporaryTrees::Entries& TemporaryTrees::get_entries(TreeId tree) const {
  static const Entries kEmptyEntries;
  const auto entry = trees_.find(tree);
  return entry == trees_.end() ? kEmptyEntries : entry->second.entries;
}

std::size_t TemporaryTrees::get_byte_count(TreeId tree) const {
  const auto entry = trees_.find(tree);
  return entry == trees_.end() ? 0 : entry->second.byte_count;
}

Result<void> TemporaryTrees::write_entry(TreeId tree, std::string_view key,
                                         std::optional<std::string_view> value) {
  if (key.size() > kMaxKeyBytes) {
    return make_error(ErrorCode::kProgramLimitExceeded,
                      "a key of {} bytes exceeds the limit of {} bytes", key.size(), kMaxKeyBytes);
  }
  // key and value can point into the tree, so both are copied before it changes.
  UndoRecord& record =
      undo_records_.emplace_back(UndoRecord{.tree = tree, .key = std::string(key)});
  record.old_value = exchange_value(tree, record.key, std::optional<std::string>(value));
  undo_bytes_ += get_entry_size(record.key, record.old_value);
  return update_memory_account();
}

void TemporaryTrees::roll_back_to(std::size_t write_count) {
  for (; undo_records_.size() > write_count; undo_records_.pop_back()) {
    yield_if_slice_expired();
    UndoRecord& record = undo_records_.back();
    undo_bytes_ -= get_entry_size(record.key, record.old_value);
    exchange_value(record.tree, record.key, std::move(record.old_value));
  }
  std::ignore = update_memory_account();
}

void TemporaryTrees::commit_writes() {
  clear_gradually(undo_records_);
  undo_bytes_ = 0;
  std::ignore = update_memory_account();
}

void TemporaryTrees::retain_trees(const std::set<TreeId>& trees) {
  for (auto& [id, tree] : trees_) {
    if (trees.contains(id)) continue;
    clear_gradually(tree.entries);
    entry_bytes_ -= std::exchange(tree.byte_count, 0);
  }
  std::erase_if(trees_, [&](const auto& entry) { return !trees.contains(entry.first); });
  std::ignore = update_memory_account();
}

absl::AnyInvocable<void()> TemporaryTrees::extract_data() {
  entry_bytes_ = undo_bytes_ = 0;
  std::ignore = update_memory_account();
  return [trees = std::exchange(trees_, {}), records = std::exchange(undo_records_, {})]() mutable {
    clear_gradually(records);
    for (auto& [id, tree] : trees) {
      clear_gradually(tree.entries);
    }
  };
}

std::optional<std::string> TemporaryTrees::exchange_value(TreeId tree, std::string_view key,
                                                          std::optional<std::string> value) {
  auto& [entries, byte_count] = trees_[tree];
  const std::size_t new_bytes = value ? get_entry_size(key, value) : 0;
  std::optional<std::string> old_value;
  const auto entry = entries.lower_bound(key);
  if (entry == entries.end() || entry->first != key) {
    if (value) entries.emplace_hint(entry, key, std::move(*value));
  } else if (value) {
    old_value = std::exchange(entry->second, std::move(*value));
  } else {
    old_value = std::move(entry->second);
    entries.erase(entry);
  }
  const std::size_t old_bytes = old_value ? get_entry_size(key, old_value) : 0;
  byte_count = byte_count + new_bytes - old_bytes;
  entry_bytes_ = entry_bytes_ + new_bytes - old_bytes;
  return old_value;
}

Result<void> TemporaryTrees::update_memory_account() {
  const std::size_t byte_count = entry_bytes_ + undo_bytes_;
  if (byte_count <= memory_.get_used_bytes()) {
    memory_.release_bytes(memory_.get_used_bytes() - byte_count);
    return {};
  }
  if (memory_.add_bytes(byte_count - memory_.get_used_bytes())) return {};
  Failure failure = make_error(
      ErrorCode::kOutOfMemory,
      "the temporary tables of this session need {} bytes of memory, "
      "which exceeds {}",
      byte_count,
      byte_count > kMaxBytes ? "the limit of 1 GiB" : "what remains of writer_work_mem_mb");
  failure.value()->hint = "Use a permanent table for these rows.";
  return failure;
}

}  // namespace quorate
