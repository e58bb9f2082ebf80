#include "btree/tree_cursor.h"

#include <algorithm>

#include "btree/search.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxReadAheadCount = 64;

}  // namespace

Result<bool> TreeCursor::advance(LeafObserver observe_leaf) {
  while (begin_index_ >= end_index_) {
    if (is_finished()) return false;
    if (leaf_count_++ == read_ahead_leaf_count_) TRY(read_ahead());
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
    leaf_ = TRY(read_linked_page(source_, leaf_, leaf_.image->get_right_sibling()));
  } else {
    leaf_ = TRY(find_position(source_, tree_, remaining_.begin)).page;
  }
  const Page& image = *leaf_.image;
  image.prefetch();
  begin_index_ = image.find_lower_bound(remaining_.begin);
  end_index_ = remaining_.end ? image.find_lower_bound(*remaining_.end) : image.get_entry_count();
  if (direction_ == ScanDirection::kBackward) {
    remaining_.end = low_key;
  } else {
    is_last_leaf_ = image.get_right_sibling() == PageId::kNone;
    if (image.get_entry_count() == 0) low_key = remaining_.begin;
    remaining_.begin = image.get_high_key();
  }
  if (image.get_entry_count() == 0 && !is_finished())
    source_.report_empty_leaf(tree_, leaf_.id, low_key);
  return {};
}

// A leaf links only to its neighbor, so the further ones are taken from the parent.
Result<void> TreeCursor::read_ahead() {
  const bool is_forward = direction_ == ScanDirection::kForward;
  const std::string& next_key = is_forward ? remaining_.begin : *remaining_.end;
  const PageRef parent = TRY(find_position(source_, tree_, next_key, 1)).page.image;
  if (parent->is_leaf()) return {};
  const std::size_t first_index = find_child_index(*parent, remaining_.begin);
  const std::size_t last_index =
      remaining_.end ? find_child_index(*parent, *remaining_.end) : parent->get_entry_count() - 1;
  const std::size_t count =
      std::min({last_index - first_index + 1, 2 * leaf_count_, kMaxReadAheadCount});
  absl::InlinedVector<PageId, kMaxReadAheadCount> leaves;
  for (std::size_t offset = 0; offset < count; ++offset) {
    leaves.push_back(
        TRY(get_child(*parent, is_forward ? first_index + offset : last_index - offset)));
  }
  source_.prefetch_pages(leaves);
  read_ahead_leaf_count_ = leaf_count_ + count / 2;
  return {};
}

}  // namespace quorate
