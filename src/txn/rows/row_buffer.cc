#include "txn/rows/row_buffer.h"

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>

namespace quorate {
namespace {

constexpr std::size_t kInitialCapacity = 16;

// Orders writes by tree and key, and the last write of a key first. Most comparisons end at the
// head, without a load of the write.
struct SortEntry {
  explicit SortEntry(const RowBuffer::Write* source) : tree(source->tree), write(source) {
    std::array<unsigned char, sizeof(head)> bytes{};
    std::ranges::copy(write->key.substr(0, bytes.size()), bytes.begin());
    head = boost::endian::load_big_u64(bytes.data());
  }

  bool operator<(const SortEntry& other) const {
    if (tree != other.tree) return tree < other.tree;
    if (head != other.head) return head < other.head;
    const int order = write->key.compare(other.write->key);
    return order != 0 ? order < 0 : write->index > other.write->index;
  }

  TreeId tree;
  std::uint64_t head = 0;
  const RowBuffer::Write* write;
};

}  // namespace

class RowBuffer::OverlayCursor final : public Cursor {
 public:
  OverlayCursor(const RowBuffer& buffer, std::unique_ptr<Cursor> stored, KeyRange range,
                ScanDirection direction, const Write& first_write)
      : buffer_(buffer),
        write_count_(buffer.get_visible_count()),
        stored_(std::move(stored)),
        range_(std::move(range)),
        direction_(direction),
        next_write_(&first_write) {}

  Result<bool> advance() override {
    while (true) {
      if (std::exchange(is_stored_entry_used_, false)) has_stored_entry_ = TRY(stored_->advance());
      const std::strong_ordering order = compare_next_keys();
      is_stored_entry_used_ = std::is_gteq(order);
      current_write_ = std::is_lteq(order) ? next_write_ : nullptr;
      if (current_write_ == nullptr) return has_stored_entry_;
      find_next_write();
      if (current_write_->value) return true;
    }
  }

  [[nodiscard]] std::string_view get_key() const override {
    return current_write_ != nullptr ? current_write_->key : stored_->get_key();
  }
  [[nodiscard]] std::string_view get_value() const override {
    return current_write_ != nullptr ? *current_write_->value : stored_->get_value();
  }

 private:
  // Compares the next write with the next stored entry, in scan order.
  [[nodiscard]] std::strong_ordering compare_next_keys() const {
    if (next_write_ == nullptr) return std::strong_ordering::greater;
    if (!has_stored_entry_) return std::strong_ordering::less;
    const std::string_view key = next_write_->key;
    return direction_ == ScanDirection::kForward ? key <=> stored_->get_key()
                                                 : stored_->get_key() <=> key;
  }

  void find_next_write() {
    if (direction_ == ScanDirection::kForward) {
      range_.begin = get_next_key(next_write_->key);
    } else {
      range_.end = next_write_->key;
    }
    next_write_ = buffer_.find_first_write(next_write_->tree, range_, direction_, write_count_);
  }

  const RowBuffer& buffer_;
  std::size_t write_count_;
  std::unique_ptr<Cursor> stored_;
  // Starts at next_write_.
  KeyRange range_;
  ScanDirection direction_;
  const Write* next_write_;
  const Write* current_write_ = nullptr;
  bool has_stored_entry_ = false;
  bool is_stored_entry_used_ = true;
};

bool RowBuffer::is_indexed(TreeId tree) const {
  return std::ranges::binary_search(indexed_trees_, tree);
}

void RowBuffer::index_tree(TreeId tree) const {
  if (is_indexed(tree)) return;
  indexed_trees_.insert(std::ranges::lower_bound(indexed_trees_, tree), tree);
  for (Write* const write : unindexed_writes_) {
    if (write->tree == tree) index_write(*write);
  }
  std::erase_if(unindexed_writes_, [&](const Write* write) { return write->tree == tree; });
}

void RowBuffer::index_write(Write& write) const {
  write.previous = std::exchange(last_writes_[{write.tree, write.key}], &write);
}

const RowBuffer::Write* RowBuffer::find_write(TreeId tree, std::string_view key) const {
  index_tree(tree);
  const auto entry = last_writes_.find({tree, key});
  const Write* write = entry == last_writes_.end() ? nullptr : entry->second;
  while (write != nullptr && write->index >= get_visible_count()) {
    write = write->previous;
  }
  return write;
}

std::vector<const RowBuffer::Write*> RowBuffer::list_last_writes() const {
  absl::InlinedVector<SortEntry, kInitialCapacity> entries(unindexed_writes_.begin(),
                                                           unindexed_writes_.end());
  std::ranges::sort(entries, std::less());
  std::vector<const Write*> writes;
  writes.reserve(last_writes_.size() + entries.size());
  auto indexed = last_writes_.begin();
  const auto add_indexed_writes = [&](auto is_before) {
    for (; indexed != last_writes_.end() && is_before(indexed->first.first); ++indexed) {
      writes.push_back(indexed->second);
    }
  };
  const SortEntry* previous = nullptr;
  for (const SortEntry& entry : entries) {
    add_indexed_writes([&](TreeId tree) { return tree < entry.tree; });
    if (previous == nullptr || previous->tree != entry.tree || previous->head != entry.head ||
        previous->write->key != entry.write->key) {
      writes.push_back(entry.write);
    }
    previous = &entry;
  }
  add_indexed_writes([](TreeId) { return true; });
  return writes;
}

void RowBuffer::add_write(TreeId tree, std::string_view key, std::optional<std::string_view> value,
                          bool is_row) {
  std::pmr::polymorphic_allocator<char> allocator(&memory_);
  const auto copy_bytes = [&](std::string_view bytes) {
    char* const copy = allocator.allocate(bytes.size());
    std::ranges::copy(bytes, copy);
    bytes_ += bytes.size();
    return std::string_view(copy, bytes.size());
  };
  Write& write =
      *allocator.new_object<Write>(Write{.tree = tree, .index = writes_.size(), .is_row = is_row});
  bytes_ += sizeof(Write);
  write.key = copy_bytes(key);
  if (value) write.value = copy_bytes(*value);
  may_have_erase_ |= !value;
  writes_.reserve(kInitialCapacity);
  writes_.push_back(&write);
  if (is_indexed(tree)) {
    index_write(write);
  } else {
    unindexed_writes_.reserve(kInitialCapacity);
    unindexed_writes_.push_back(&write);
  }
}

void RowBuffer::roll_back_to(std::size_t write_count) {
  for (; writes_.size() > write_count; writes_.pop_back()) {
    const Write& write = *writes_.back();
    if (!is_indexed(write.tree)) {
      unindexed_writes_.pop_back();
    } else if (write.previous == nullptr) {
      last_writes_.erase({write.tree, write.key});
    } else {
      last_writes_.at({write.tree, write.key}) = write.previous;
    }
  }
}

const RowBuffer::Write* RowBuffer::find_first_write(TreeId tree, const KeyRange& range,
                                                    ScanDirection direction,
                                                    std::size_t write_count) const {
  index_tree(tree);
  const auto find_between = [&](auto entry, const auto& end) -> const Write* {
    for (; entry != end && entry->first.first == tree && range.contains(entry->first.second);
         ++entry) {
      for (const Write* write = entry->second; write != nullptr; write = write->previous) {
        if (write->index < write_count) return write;
      }
    }
    return nullptr;
  };
  if (direction == ScanDirection::kForward) {
    return find_between(last_writes_.lower_bound({tree, range.begin}), last_writes_.end());
  }
  const TreeId next_tree{static_cast<std::uint64_t>(tree) + 1};
  const auto end = range.end ? last_writes_.lower_bound({tree, *range.end})
                             : last_writes_.lower_bound({next_tree, ""});
  return find_between(std::make_reverse_iterator(end), last_writes_.rend());
}

std::unique_ptr<Cursor> RowBuffer::overlay_cursor(std::unique_ptr<Cursor> cursor, TreeId tree,
                                                  const KeyRange& range,
                                                  ScanDirection direction) const {
  const Write* const first_write = find_first_write(tree, range, direction, get_visible_count());
  if (first_write == nullptr) return cursor;
  return std::make_unique<OverlayCursor>(*this, std::move(cursor), range, direction, *first_write);
}

}  // namespace quorate
