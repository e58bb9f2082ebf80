#include "btree/sorted_update.h"

#include "btree/search.h"
#include "btree/split.h"
#include "btree/update.h"

namespace quorate {
namespace {

constexpr std::size_t kReservedLeafBytes = Page::kCapacity / 10;
// Fewer keys for one leaf may be random ones, which should use its reserve.
constexpr std::size_t kMinAscendingKeyCount = 16;

// The keys from begin_index up to end_index belong to leaf.
struct LeafRun {
  PageId leaf = PageId::kNone;
  std::size_t begin_index = 0;
  std::size_t end_index = 0;
  // Appended entries leave kReservedLeafBytes free.
  bool keeps_reserve = false;
};

bool can_append(const Page& leaf, std::string_view key, std::string_view value) {
  // A split requires two entries.
  const std::size_t reserved_bytes = leaf.get_entry_count() < 2 ? 0 : kReservedLeafBytes;
  return Page::kEntryOverhead + key.size() + value.size() + reserved_bytes <= leaf.get_free_bytes();
}

// Returns the insertion of an entry, unless it needs another page or replaces one. Requires a key
// that is not below the range of leaf.
std::optional<InsertEntry> plan_insertion(const Page& leaf, std::string_view key,
                                          std::string_view value, bool keeps_reserve) {
  // A missing page looks like an empty leaf, and only a search from the root reports it (D5).
  if (!leaf.is_leaf() || leaf.get_entry_count() == 0 ||
      Page::kEntryOverhead + key.size() + value.size() > leaf.get_free_bytes()) {
    return std::nullopt;
  }
  const std::size_t index = leaf.find_lower_bound(key);
  const bool is_new_key =
      index < leaf.get_entry_count()
          ? leaf.get_key(index) != key
          : leaf.get_right_sibling() == PageId::kNone || key < leaf.get_high_key();
  if (!is_new_key) return std::nullopt;
  if (keeps_reserve && index == leaf.get_entry_count() && !can_append(leaf, key, value)) {
    return std::nullopt;
  }
  return InsertEntry{.index = static_cast<std::uint16_t>(index), .key = key, .value = value};
}

// Inserts as many of the first entries into one leaf as it can take, and returns their number.
Result<std::size_t> insert_into_leaf(PageSource& source, LeafRun run,
                                     std::span<const std::string_view> keys,
                                     std::span<const std::string_view> values,
                                     std::string_view new_stamp) {
  PageHandle leaf = TRY(source.read_page(run.leaf));
  std::optional<InsertEntry> insertion =
      plan_insertion(*leaf.image, keys[0], values[0], run.keeps_reserve);
  if (!insertion) return 0;
  PageEditor editor = source.edit_page(std::move(leaf));
  std::size_t entry_count = 0;
  while (insertion) {
    editor.apply(make_insertion({insertion->index, insertion->key, insertion->value, new_stamp}));
    if (++entry_count == keys.size()) break;
    insertion = plan_insertion(editor.get_page(), keys[entry_count], values[entry_count],
                               run.keeps_reserve);
  }
  return entry_count;
}

Result<void> store_run(PageSource& source, TreeId tree, LeafRun run,
                       std::span<const std::string_view> keys,
                       std::span<const std::string_view> values, std::string_view new_stamp) {
  for (std::size_t index = run.begin_index; index < run.end_index; ++index) {
    index += TRY(insert_into_leaf(source, run, keys.first(run.end_index).subspan(index),
                                  values.subspan(index), new_stamp));
    if (index == run.end_index) break;
    if (run.keeps_reserve) {
      auto [leaf, entry_index] = TRY(find_position(source, tree, keys[index]));
      if (entry_index == leaf.image->get_entry_count() &&
          !can_append(*leaf.image, keys[index], values[index])) {
        split_for_insertion(source, tree, std::move(leaf), keys[index]);
      }
    }
    TRY(store_entry(source, tree, keys[index], values[index], OnExistingKey::kReplace, new_stamp));
    run.leaf = source.get_leaf_hint(tree);
  }
  return {};
}

}  // namespace

Result<void> store_sorted_entries(PageSource& source, TreeId tree,
                                  std::span<const std::string_view> keys,
                                  std::span<const std::string_view> values,
                                  std::string_view new_stamp, LeafFill fill) {
  absl::InlinedVector<PageId, 64> leaves;
  absl::InlinedVector<LeafRun, 64> runs;
  TRY(visit_leaves(source, tree, keys, [&](PageId leaf, std::size_t end_index) {
    leaves.push_back(leaf);
    const std::size_t begin_index = runs.empty() ? 0 : runs.back().end_index;
    runs.push_back(
        {leaf, begin_index, end_index,
         fill == LeafFill::kWithReserve && end_index - begin_index >= kMinAscendingKeyCount});
  }));
  source.prefetch_pages(leaves);
  for (const LeafRun& run : runs) {
    TRY(store_run(source, tree, run, keys, values, new_stamp));
  }
  return {};
}

Result<void> append_sorted_entries(PageSource& source, TreeId tree,
                                   std::span<const std::string_view> keys,
                                   std::span<const std::string_view> values) {
  for (std::size_t index = 0; index < keys.size();) {
    auto [leaf, entry_index] = TRY(find_position(source, tree, keys[index]));
    if (entry_index < leaf.image->get_entry_count()) {
      return make_error(ErrorCode::kInternalError, "an appended key is not the last of tree {:x}",
                        static_cast<std::uint64_t>(tree));
    }
    if (!can_append(*leaf.image, keys[index], values[index])) {
      split_for_insertion(source, tree, std::move(leaf), keys[index]);
      continue;
    }
    PageEditor editor = source.edit_page(std::move(leaf));
    do {
      editor.apply(InsertEntry{.index = static_cast<std::uint16_t>(entry_index++),
                               .key = keys[index],
                               .value = values[index]});
      ++index;
    } while (index < keys.size() && can_append(editor.get_page(), keys[index], values[index]));
  }
  return {};
}

}  // namespace quorate
