#include "btree/search.h"

#include "base/codec.h"
#include "base/probe.h"
#include "btree/key_range.h"

namespace quorate {
namespace {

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

// The next page of a descent, and the start of its key range.
struct Link {
  std::string_view low_key;
  PageId page = PageId::kNone;
};

Link choose_right_link(PageSource& source, TreeId tree, const PageHandle& page, Target target) {
  const Page& image = *page.image;
  const Separator* const split = source.find_own_split(tree, image.get_level(), target.key);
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
std::size_t choose_child(const Page& page, Target target) {
  std::size_t index = page.find_lower_bound(target.key);
  if (index == page.get_entry_count() || !target.is_at_or_above(page.get_key(index))) {
    index = std::max<std::size_t>(index, 1) - 1;
  }
  return index;
}

Result<PageHandle> descend(PageSource& source, TreeId tree, Target target, std::uint8_t level,
                           std::string* low_key) {
  PageHandle page = TRY(source.read_page(tree));
  while (true) {
    if (is_freed(*page.image)) {
      return make_error(ErrorCode::kUndefinedObject, "tree {:x} has been dropped",
                        static_cast<std::uint64_t>(tree));
    }
    Link link;
    if (target.is_right_of(*page.image)) {
      link = choose_right_link(source, tree, page, target);
    } else if (page.image->get_level() > level) {
      const std::size_t index = choose_child(*page.image, target);
      link = {page.image->get_key(index), TRY(get_child(*page.image, index))};
    } else {
      return page;
    }
    if (low_key != nullptr) *low_key = link.low_key;
    page = TRY(source.read_page(link.page));
  }
}

}  // namespace

std::size_t find_child_index(const Page& page, std::string_view key) {
  return choose_child(page, {.key = key});
}

Result<PageId> get_child(const Page& page, std::size_t index) {
  return decode<PageId>(page.get_value(index));
}

Result<PageHandle> find_page(PageSource& source, TreeId tree, std::string_view key,
                             std::uint8_t level) {
  return descend(source, tree, {.key = key}, level, nullptr);
}

Result<PageHandle> find_leaf_below(PageSource& source, TreeId tree,
                                   const std::optional<std::string>& end, std::string& low_key) {
  static const std::string kAboveEveryKey(kMaxKeyBytes + 1, '\xFF');
  low_key.clear();
  return descend(source, tree, {.key = end ? *end : kAboveEveryKey, .is_inclusive = false}, 0,
                 &low_key);
}

std::optional<std::size_t> find_entry(const Page& page, std::string_view key) {
  const std::size_t index = page.find_lower_bound(key);
  if (index == page.get_entry_count() || page.get_key(index) != key) return std::nullopt;
  return index;
}

}  // namespace quorate
