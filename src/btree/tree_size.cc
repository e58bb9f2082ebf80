#include "btree/tree_size.h"

#include "btree/search.h"

namespace quorate {
namespace {

// In a sample, the pages after this many right links of one child are not counted.
constexpr std::size_t kMaxSampledLinkCount = 64;

// Pages of one level, each of which stands for weight pages.
struct LevelSample {
  // Leaves are only counted.
  std::vector<PageHandle> inner_pages;
  std::size_t page_count = 0;
  std::size_t entry_count = 0;
  double weight = 1;

  void add_page(PageHandle page) {
    ++page_count;
    entry_count += page.image->get_entry_count();
    if (!page.image->is_leaf()) inner_pages.push_back(std::move(page));
  }
};

// The pages that a split has added are not children until their separators have been posted. So a
// child stands for all pages up to the next separator.
struct Child {
  PageId page = PageId::kNone;
  // The high key of the previous page.
  std::string low_key;
  // Empty for the last child of a level.
  std::optional<std::string_view> end_key;
};

Result<std::vector<Child>> list_children(std::span<const PageHandle> parents) {
  std::vector<Child> children;
  for (const PageHandle& parent : parents) {
    const Page& image = *parent.image;
    for (std::size_t index = 0; index < image.get_entry_count(); ++index) {
      Child& child = children.emplace_back(Child{.page = TRY(get_child(image, index))});
      if (index + 1 < image.get_entry_count()) {
        child.end_key = image.get_key(index + 1);
      } else if (image.get_right_sibling() != PageId::kNone) {
        child.end_key = image.get_high_key();
      }
    }
  }
  return children;
}

// Adds the page of each of children to sample, and returns the right siblings that are no children.
Result<std::vector<Child>> read_children(TreeReader& source, std::span<const Child> children,
                                         LevelSample& sample) {
  std::vector<PageId> ids(children.size());
  std::ranges::transform(children, ids.begin(), &Child::page);
  source.prefetch_pages(ids);
  std::vector<Child> siblings;
  for (const Child& child : children) {
    PageHandle page = TRY(source.read_page(child.page));
    const std::string_view high_key = page.image->get_high_key();
    // The links of a damaged tree can form a cycle.
    if (page.image->get_right_sibling() != PageId::kNone && high_key > child.low_key &&
        (!child.end_key || high_key < *child.end_key)) {
      siblings.push_back({page.image->get_right_sibling(), std::string(high_key), child.end_key});
    }
    sample.add_page(std::move(page));
  }
  return siblings;
}

Result<LevelSample> sample_children(TreeReader& source, const LevelSample& parents) {
  const std::vector<Child> children = TRY(list_children(parents.inner_pages));
  if (children.empty()) return make_error(ErrorCode::kUndefinedObject, "the tree has been dropped");
  std::vector<Child> selected(std::min(children.size(), kSizeSamplePageCount));
  for (std::size_t index = 0; index < selected.size(); ++index) {
    selected[index] = children[index * children.size() / selected.size()];
  }
  LevelSample sample{.weight = parents.weight * static_cast<double>(children.size()) /
                               static_cast<double>(selected.size())};
  for (std::size_t link_count = 0;
       !selected.empty() && (sample.weight <= 1 || link_count <= kMaxSampledLinkCount);
       ++link_count) {
    selected = TRY(read_children(source, selected, sample));
  }
  return sample;
}

}  // namespace

Result<TreeSize> estimate_tree_size(TreeReader& source, TreeId tree) {
  PageHandle root = TRY(source.read_page(tree));
  int height = root.image->get_level();
  LevelSample level;
  level.add_page(std::move(root));
  TreeSize size{.page_count = 1};
  for (; height > 0; --height) {
    level = TRY(sample_children(source, level));
    size.page_count += level.weight * static_cast<double>(level.page_count);
  }
  size.entry_count = level.weight * static_cast<double>(level.entry_count);
  return size;
}

}  // namespace quorate
