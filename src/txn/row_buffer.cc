#include "txn/row_buffer.h"

namespace quorate {
namespace {

std::size_t count_bytes(const RowBuffer::Write& write) {
  return sizeof(write) + write.key.size() + (write.value ? write.value->size() : 0);
}

}  // namespace

class RowBuffer::OverlayCursor final : public Cursor {
 public:
  OverlayCursor(const RowBuffer& buffer, std::unique_ptr<Cursor> stored, KeyRange range,
                ScanDirection direction, const Write& first_write)
      : buffer_(buffer),
        write_count_(buffer.get_write_count()),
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

const RowBuffer::Write* RowBuffer::find_write(TreeId tree, std::string_view key) const {
  const auto entry = last_writes_.find({tree, key});
  return entry == last_writes_.end() ? nullptr : entry->second;
}

std::vector<const RowBuffer::Write*> RowBuffer::list_last_writes() const {
  std::vector<const Write*> writes;
  writes.reserve(last_writes_.size());
  for (const auto& [key, write] : last_writes_) {
    writes.push_back(write);
  }
  return writes;
}

void RowBuffer::add_write(TreeId tree, std::string_view key,
                          std::optional<std::string_view> value) {
  auto write = std::make_unique<Write>(Write{.tree = tree,
                                             .key = std::string(key),
                                             .value = std::optional<std::string>(value),
                                             .index = writes_.size()});
  write->previous = std::exchange(last_writes_[{tree, write->key}], write.get());
  bytes_ += count_bytes(*write);
  writes_.push_back(std::move(write));
}

void RowBuffer::roll_back_to(std::size_t write_count) {
  for (; writes_.size() > write_count; writes_.pop_back()) {
    const Write& write = *writes_.back();
    bytes_ -= count_bytes(write);
    if (write.previous == nullptr) {
      last_writes_.erase({write.tree, write.key});
    } else {
      last_writes_.at({write.tree, write.key}) = write.previous;
    }
  }
}

const RowBuffer::Write* RowBuffer::find_first_write(TreeId tree, const KeyRange& range,
                                                    ScanDirection direction,
                                                    std::size_t write_count) const {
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
  const Write* const first_write = find_first_write(tree, range, direction, writes_.size());
  if (first_write == nullptr) return cursor;
  return std::make_unique<OverlayCursor>(*this, std::move(cursor), range, direction, *first_write);
}

}  // namespace quorate
