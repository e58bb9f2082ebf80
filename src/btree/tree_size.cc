#include "btree/tree_size.h"

#include "btree/search.h"

namespace quorate {
namespace {

// Pages of one level, each of which stands for weight pages.
struct LevelSample {
  std::vector<PageHandle> pages;
  double weight = 1;
};

Result<LevelSample> sample_children(TreeReader& source, const LevelSample& parents) {
  std::vector<PageId> children;
  for (const PageHandle& parent : parents.pages) {
    for (std::size_t index = 0; index < parent.image->get_entry_count(); ++index) {
      children.push_back(TRY(get_child(*parent.image, index)));
    }
  }
  if (children.empty()) return make_error(ErrorCode::kUndefinedObject, "the tree has been dropped");
  std::vector<PageId> ids(std::min(children.size(), kSizeSamplePageCount));
  for (std::size_t index = 0; index < ids.size(); ++index) {
    ids[index] = children[index * children.size() / ids.size()];
  }
  source.prefetch_pages(ids);
  LevelSample sample{.weight = parents.weight * static_cast<double>(children.size()) /
                               static_cast<double>(ids.size())};
  for (const PageId first_id : ids) {
    // The pages that a split has added are not children until their separators have been posted.
    // The children of the next parent are known only if the whole level is.
    std::string_view low_key;
    for (PageId id = first_id; id != PageId::kNone;) {
      const Page& page = *sample.pages.emplace_back(TRY(source.read_page(id))).image;
      id = page.get_right_sibling();
      if (sample.weight > 1 || std::ranges::count(ids, id) > 0) break;
      // The links of a damaged tree can form a cycle.
      if (page.get_high_key() <= std::exchange(low_key, page.get_high_key())) break;
    }
  }
  return sample;
}

}  // namespace

Result<TreeSize> estimate_tree_size(TreeReader& source, TreeId tree) {
  LevelSample level{.pages = {TRY(source.read_page(tree))}};
  TreeSize size{.page_count = 1};
  for (int height = level.pages.front().image->get_level(); height > 0; --height) {
    level = TRY(sample_children(source, level));
    size.page_count += level.weight * static_cast<double>(level.pages.size());
  }
  for (const PageHandle& leaf : level.pages) {
    size.entry_count += level.weight * static_cast<double>(leaf.image->get_entry_count());
  }
  return size;
}

}  // namespace quorate
