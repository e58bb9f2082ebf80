#include "btree/tree_cursor.h"

#include "btree/search.h"

namespace quorate {

Result<bool> TreeCursor::advance(LeafObserver observe_leaf) {
  while (begin_index_ >= end_index_) {
    if (is_last_leaf_ || (remaining_.end && *remaining_.end <= remaining_.begin)) return false;
    TRY(read_next_leaf());
    observe_leaf(leaf_);
  }
  index_ = direction_ == ScanDirection::kForward ? begin_index_++ : --end_index_;
  return true;
}

Result<void> TreeCursor::read_next_leaf() {
  std::string low_key;
  if (direction_ == ScanDirection::kBackward) {
    leaf_ = TRY(find_leaf_below(source_, tree_, remaining_.end, low_key));
  } else if (leaf_.image) {
    leaf_ = TRY(source_.read_page(leaf_.image->get_right_sibling()));
  } else {
    leaf_ = TRY(find_position(source_, tree_, remaining_.begin)).page;
  }
  const Page& image = *leaf_.image;
  image.prefetch();
  begin_index_ = image.find_lower_bound(remaining_.begin);
  end_index_ = remaining_.end ? image.find_lower_bound(*remaining_.end) : image.get_entry_count();
  if (direction_ == ScanDirection::kBackward) {
    remaining_.end = std::move(low_key);
  } else {
    is_last_leaf_ = image.get_right_sibling() == PageId::kNone;
    remaining_.begin = image.get_high_key();
  }
  return {};
}

}  // namespace quorate
