#include "btree/range_comparison.h"

#include "btree/search.h"
#include "btree/tree_cursor.h"

namespace quorate {
namespace {

bool is_relinked_once(const PageHandle& before, const PageHandle& after) {
  return after.version == before.version + 1 &&
         (!after.image->is_leaf() ||
          after.image->get_right_sibling() != before.image->get_right_sibling());
}

// Requires is_relinked_once. Only a background transaction merges, and it writes no entry.
bool is_merged(const Page& before, const Page& after) {
  return is_freed(after) || (after.is_leaf() && before.get_right_sibling() != PageId::kNone &&
                             (after.get_right_sibling() == PageId::kNone ||
                              after.get_high_key() > before.get_high_key()));
}

}  // namespace

Result<std::optional<std::string>> find_first_difference(
    TreeReader& left, TreeReader& right, TreeId tree, const KeyRange& range,
    absl::FunctionRef<Result<void>()> check_for_interrupt) {
  const auto ignore_leaf = [](const PageHandle&) {};
  TreeCursor left_cursor(left, tree, range, ScanDirection::kForward);
  TreeCursor right_cursor(right, tree, range, ScanDirection::kForward);
  while (true) {
    TRY(check_for_interrupt());
    const bool has_left = TRY(left_cursor.advance(ignore_leaf));
    const bool has_right = TRY(right_cursor.advance(ignore_leaf));
    if (!has_left && !has_right) return std::nullopt;
    if (has_left != has_right)
      return std::string((has_left ? left_cursor : right_cursor).get_key());
    if (left_cursor.get_key() != right_cursor.get_key() ||
        left_cursor.get_value() != right_cursor.get_value()) {
      return std::string(std::min(left_cursor.get_key(), right_cursor.get_key()));
    }
  }
}

// A lock, or a write that another one undoes, changes the version of a leaf but not its entries. So
// the entries must be equal, and a merge or a pure split must explain each version.
Result<bool> is_only_restructured(TreeReader& older, TreeReader& newer, TreeId tree, PageId leaf) {
  const PageHandle before = TRY(older.read_page(leaf));
  const PageHandle after = TRY(newer.read_page(leaf));
  if (after.version == before.version) return true;
  if (!is_relinked_once(before, after)) return false;
  if (!after.image->has_pure_split_mark() && !is_merged(*before.image, *after.image)) return false;

  KeyRange range;
  if (before.image->get_right_sibling() != PageId::kNone) range.end = before.image->get_high_key();
  TRY(find_leaf_below(older, tree, range.end, range.begin));
  PageHandle part = TRY(find_position(newer, tree, range.begin)).page;
  if (is_freed(*after.image)) {
    // A merge has moved the entries to the left sibling.
    std::string low_key;
    const PageHandle left = TRY(find_leaf_below(older, tree, range.begin, low_key));
    if (left.id != part.id || !is_relinked_once(left, part)) return false;
  } else {
    while (true) {
      if (part.id != leaf && part.version > 1) return false;
      const PageId next = part.image->get_right_sibling();
      if (next == PageId::kNone || (range.end && part.image->get_high_key() >= *range.end)) break;
      part = TRY(newer.read_page(next));
    }
  }
  return !TRY(find_first_difference(older, newer, tree, range, [] { return Result<void>(); }));
}

}  // namespace quorate
