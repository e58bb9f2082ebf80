#include "btree/search.h"

#include <algorithm>
#include <vector>

#include "base/codec.h"
#include "base/probe.h"
#include "btree/key_range.h"

namespace quorate {
namespace {

// With this many searches in a leaf, loading all of it is faster than their separate cache misses.
constexpr std::size_t kMinKeysPerDenseLeaf = 4;

// The point that a descent looks for: `key` itself, or the gap just below it.
struct Target {
  std::string_view key;
  bool is_inclusive = true;

  [[nodiscard]] bool is_at_or_above(std::string_view boundary) const {
    return is_inclusive ? boundary <= key : boundary < key;
  }

  [[nodiscard]] bool is_right_of(const Page& page) const {
    return page.get_right_sibling() != PageId::kNone && is_at_or_above(page.get_high_key());
  }
};

// Like Target::is_right_of, but testing the lower bound first saves a cache miss on the high key.
bool is_beyond(const Page& page, std::size_t lower_bound, Target target) {
  return lower_bound == page.get_entry_count() && target.is_right_of(page);
}

// The next page of a descent, and the start of its key range.
struct Link {
  std::string_view low_key;
  PageId page = PageId::kNone;
};

Link choose_right_link(TreeReader& source, TreeId tree, const PageHandle& page, Target target) {
  const Page& image = *page.image;
  const Separator* const split = source.find_shortcut(tree, image.get_level(), target.key);
  if (split != nullptr && split->key >= image.get_high_key()) return {split->key, split->page};
  if (page.is_committed) {
    PROBE("btree.followed_committed_right_link");
    source.report_missing_separator({.tree = tree,
                                     .level = image.get_level(),
                                     .key = std::string(image.get_high_key()),
                                     .page = image.get_right_sibling()});
  }
  return {image.get_high_key(), image.get_right_sibling()};
}

// The first key of an internal page is the start of its range, so some child always qualifies.
std::size_t choose_child(const Page& page, std::size_t lower_bound, Target target) {
  const bool is_exact = target.is_inclusive && lower_bound < page.get_entry_count() &&
                        page.get_key(lower_bound) == target.key;
  return is_exact ? lower_bound : std::max<std::size_t>(lower_bound, 1) - 1;
}

Result<EntryPosition> descend(TreeReader& source, TreeId tree, Target target, std::uint8_t level,
                              std::string* low_key) {
  PageHandle page = TRY(source.read_page(tree));
  while (true) {
    const Page& image = *page.image;
    if (is_freed(image)) {
      return make_error(ErrorCode::kUndefinedObject, "tree {:x} has been dropped",
                        static_cast<std::uint64_t>(tree));
    }
    const std::size_t index = image.find_lower_bound(target.key);
    Link link;
    if (is_beyond(image, index, target)) {
      link = choose_right_link(source, tree, page, target);
    } else if (image.get_level() > level) {
      const std::size_t child_index = choose_child(image, index, target);
      link = {image.get_key(child_index), TRY(get_child(image, child_index))};
    } else {
      return EntryPosition{std::move(page), index};
    }
    if (low_key != nullptr) *low_key = link.low_key;
    page = TRY(read_linked_page(source, page, link.page));
  }
}

// A write usually follows a read of its key, and bulk operations stay on one leaf for many keys.
Result<EntryPosition> find_leaf_position(TreeReader& source, TreeId tree, Target target) {
  if (const PageId hint = source.get_leaf_hint(tree); hint != PageId::kNone) {
    PageHandle page = TRY(source.read_page(hint));
    const Page& image = *page.image;
    if (image.is_leaf() && image.get_entry_count() > 0 && image.get_key(0) <= target.key &&
        !target.is_right_of(image)) {
      const std::size_t index = image.find_lower_bound(target.key);
      return EntryPosition{std::move(page), index};
    }
  }
  Result<EntryPosition> position = descend(source, tree, target, 0, nullptr);
  if (position) source.set_leaf_hint(tree, position->page.id);
  return position;
}

}  // namespace

std::optional<std::string_view> find_value(const Page& leaf, std::string_view key) {
  const std::size_t index = leaf.find_lower_bound(key);
  if (index == leaf.get_entry_count() || leaf.get_key(index) != key) return std::nullopt;
  return leaf.get_value(index);
}

std::optional<EntryStamp> find_stamp(const Page& leaf, std::string_view key) {
  const std::size_t index = leaf.find_lower_bound(key);
  if (index == leaf.get_entry_count() || leaf.get_key(index) != key) return std::nullopt;
  return leaf.get_stamp(index);
}

bool has_same_entry(const Page& leaf, const Page& other, std::string_view key) {
  const std::optional<std::string_view> value = find_value(leaf, key);
  return value == find_value(other, key) &&
         (!value || find_stamp(leaf, key) == find_stamp(other, key));
}

std::size_t find_child_index(const Page& page, std::string_view key) {
  return choose_child(page, page.find_lower_bound(key), {.key = key});
}

Result<PageId> get_child(const Page& page, std::size_t index) {
  return decode<PageId>(page.get_value(index));
}

Result<PageHandle> read_linked_page(TreeReader& source, const PageHandle& referrer, PageId id) {
  Result<PageHandle> page = source.read_page(id);
  if (page && page->version == 0 && page->is_committed && referrer.is_committed) [[unlikely]] {
    page = make_error(ErrorCode::kDataCorrupted, "page {:x} is missing, but page {:x} refers to it",
                      static_cast<std::uint64_t>(id), static_cast<std::uint64_t>(referrer.id));
  }
  return page;
}

Result<EntryPosition> find_position(TreeReader& source, TreeId tree, std::string_view key,
                                    std::uint8_t level) {
  return level == 0 ? find_leaf_position(source, tree, {.key = key})
                    : descend(source, tree, {.key = key}, level, nullptr);
}

Result<void> visit_leaves(TreeReader& source, TreeId tree, std::span<const std::string_view> keys,
                          absl::FunctionRef<void(PageId leaf, std::size_t end_index)> visit) {
  for (std::size_t index = 0; index < keys.size();) {
    const EntryPosition parent = TRY(find_position(source, tree, keys[index], 1));
    const Page& image = *parent.page.image;
    std::size_t lower_bound = parent.index;
    if (image.is_leaf()) {
      visit(tree, keys.size());
      break;
    }
    do {
      const std::size_t child_index = choose_child(image, lower_bound, {keys[index]});
      // A search compares key heads, whereas the next separator would be a cache miss.
      const auto is_in_child = [&](Target target) {
        lower_bound = image.find_lower_bound(target.key);
        return !is_beyond(image, lower_bound, target) &&
               choose_child(image, lower_bound, target) == child_index;
      };
      do {
        ++index;
      } while (index < keys.size() && is_in_child({keys[index]}));
      visit(TRY(get_child(image, child_index)), index);
    } while (index < keys.size() && !is_beyond(image, lower_bound, {keys[index]}));
  }
  return {};
}

Result<std::vector<PageId>> list_leaves(TreeReader& source, TreeId tree,
                                        std::span<const std::string_view> keys) {
  std::vector<PageId> leaves;
  leaves.reserve(keys.size());
  TRY(visit_leaves(source, tree, keys, [&](PageId leaf, std::size_t /*end_index*/) {
    if (leaf != tree) leaves.push_back(leaf);
  }));
  return leaves;
}

Result<void> prefetch_leaves(TreeReader& source, TreeId tree,
                             std::span<const std::string_view> keys) {
  const std::vector<PageId> leaves = TRY(list_leaves(source, tree, keys));
  source.prefetch_pages(leaves);
  if (keys.size() < kMinKeysPerDenseLeaf * leaves.size()) return {};
  for (const PageId leaf : leaves) {
    touch_memory(TRY(source.read_page(leaf)).image.get(), sizeof(Page));
  }
  return {};
}

Result<PageHandle> find_leaf_below(TreeReader& source, TreeId tree,
                                   const std::optional<std::string>& end, std::string& low_key) {
  low_key.clear();
  const Target target{.key = get_end_key(end), .is_inclusive = false};
  return TRY(descend(source, tree, target, 0, &low_key)).page;
}

}  // namespace quorate
