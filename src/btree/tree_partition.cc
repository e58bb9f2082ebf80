#include "btree/tree_partition.h"

#include "btree/search.h"

namespace quorate {
namespace {

// Subtrees differ in size, so each range gets several.
constexpr std::size_t kMinKeysPerRange = 8;

}  // namespace

Result<std::vector<std::string>> list_partition_keys(TreeReader& source, TreeId tree,
                                                     std::size_t range_count) {
  std::vector<std::string> level_keys;
  std::vector<PageId> pages = {tree};
  // The level count also ends the descent through a damaged tree.
  for (int level = TRY(source.read_page(tree)).image->get_level();
       level >= 0 && !pages.empty() && level_keys.size() < kMinKeysPerRange * range_count;
       --level) {
    level_keys.clear();
    source.prefetch_pages(pages);
    for (const PageId id : std::exchange(pages, {})) {
      const PageRef page = TRY(source.read_page(id)).image;
      for (std::size_t index = 0; index < page->get_entry_count(); ++index) {
        level_keys.emplace_back(page->get_key(index));
        if (!page->is_leaf()) pages.push_back(TRY(get_child(*page, index)));
      }
    }
  }
  std::vector<std::string> keys;
  for (std::size_t index = 1; index < range_count && !level_keys.empty(); ++index) {
    const std::string& key = level_keys[index * level_keys.size() / range_count];
    if (keys.empty() ? !key.empty() : keys.back() < key) keys.push_back(key);
  }
  return keys;
}

}  // namespace quorate
