#include "btree/range_comparison.h"

#include "btree/tree_cursor.h"

namespace quorate {

Result<std::optional<std::string>> find_first_difference(TreeReader& left, TreeReader& right,
                                                         TreeId tree, const KeyRange& range) {
  const auto ignore_leaf = [](const PageHandle&) {};
  TreeCursor left_cursor(left, tree, range, ScanDirection::kForward);
  TreeCursor right_cursor(right, tree, range, ScanDirection::kForward);
  while (true) {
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

}  // namespace quorate
