#include "writer/used_keys.h"

#include <algorithm>

#include "btree/search.h"

namespace quorate {

bool has_same_entries(const Page& leaf, const Page& other, std::string_view begin,
                      std::optional<std::string_view> end) {
  const auto is_in_range = [&](const Page& page, std::size_t index) {
    return index < page.get_entry_count() && (!end || page.get_key(index) < *end);
  };
  std::size_t other_index = other.find_lower_bound(begin);
  for (std::size_t index = leaf.find_lower_bound(begin); is_in_range(leaf, index);
       ++index, ++other_index) {
    if (!is_in_range(other, other_index) || leaf.get_key(index) != other.get_key(other_index) ||
        leaf.get_value(index) != other.get_value(other_index) ||
        leaf.get_encoded_stamp(index) != other.get_encoded_stamp(other_index)) {
      return false;
    }
  }
  return !is_in_range(other, other_index);
}

void UsedKeys::add_range(TreeId tree, const KeyRange& range) {
  if (range.end) {
    add_use(tree, Kind::kBoundedRange, range.begin, *range.end);
  } else {
    add_use(tree, Kind::kUnboundedRange, range.begin, {});
  }
}

void UsedKeys::add_use(TreeId tree, Kind kind, std::string_view begin, std::string_view end) {
  if (is_full()) return;
  uses_.push_back({tree, static_cast<std::uint32_t>(begin.size()),
                   static_cast<std::uint32_t>(end.size()), kind});
  key_bytes_.insert(key_bytes_.end(), begin.begin(), begin.end());
  key_bytes_.insert(key_bytes_.end(), end.begin(), end.end());
}

bool UsedKeys::are_equivalent(TreeId tree, const Page& leaf, const Page& other) const {
  if (is_full() || !leaf.is_leaf() || !other.is_leaf()) return false;
  if (leaf.get_right_sibling() != other.get_right_sibling() ||
      leaf.get_high_key() != other.get_high_key()) {
    return false;
  }
  std::string_view remainder(key_bytes_.data(), key_bytes_.size());
  // The keys of the tree's other leaves are absent from both versions.
  return std::ranges::all_of(uses_, [&](const Use& use) {
    const std::string_view begin = remainder.substr(0, use.begin_size);
    const std::string_view end = remainder.substr(use.begin_size, use.end_size);
    remainder.remove_prefix(begin.size() + end.size());
    if (use.tree != tree) return true;
    if (use.kind == Kind::kKey) return has_same_entry(leaf, other, begin);
    return has_same_entries(leaf, other, begin,
                            use.kind == Kind::kBoundedRange ? std::optional(end) : std::nullopt);
  });
}

}  // namespace quorate
