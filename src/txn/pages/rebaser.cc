#include "txn/pages/rebaser.h"

#include "base/probe.h"
#include "btree/search.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxRecordCount = 256;

bool has_same_range(const Page& leaf, const Page& other) {
  return other.is_leaf() && other.get_right_sibling() == leaf.get_right_sibling() &&
         other.get_high_key() == leaf.get_high_key();
}

// Makes the entry of key equal to that of source. Returns false if it does not fit.
bool replace_entry(PageEditor editor, std::string_view key, const Page& source) {
  const Page& leaf = editor.get_page();
  const auto index = static_cast<std::uint16_t>(leaf.find_lower_bound(key));
  if (index < leaf.get_entry_count() && leaf.get_key(index) == key) {
    editor.apply(EraseEntry{.index = index});
  }
  const std::size_t source_index = source.find_lower_bound(key);
  if (source_index == source.get_entry_count() || source.get_key(source_index) != key) return true;
  if (source.get_entry_bytes(source_index) > leaf.get_free_bytes()) return false;
  editor.apply(make_entry_copy(index, source, source_index));
  return true;
}

}  // namespace

bool Rebaser::count_record() {
  return ++record_count_ <= kMaxRecordCount;
}

void Rebaser::record_key(TreeId tree, std::string_view key) {
  if (!count_record()) return;
  keys_.push_back({tree, static_cast<std::uint32_t>(key_bytes_.size()),
                   static_cast<std::uint32_t>(key.size())});
  key_bytes_.insert(key_bytes_.end(), key.begin(), key.end());
}

void Rebaser::exclude_tree(TreeId tree) {
  if (count_record()) excluded_trees_.push_back(tree);
}

void Rebaser::record_leaf(PageRead leaf) {
  if (count_record()) leaves_.push_back(leaf);
}

bool Rebaser::try_rebase(const Writer& writer, WriteSet& write_set) const {
  const CommitPipeline& pipeline = writer.get_pipeline();
  const PageReader& reader = writer.get_reader();
  if (record_count_ > kMaxRecordCount || write_set.start != pipeline.get_execution_start()) {
    return false;
  }
  for (const PageRead& leaf : leaves_) {
    const PageAccess* const access = write_set.find_access(leaf.page);
    const std::optional<PageVersion> version =
        access != nullptr ? access->base_version : reader.find_newest_version(leaf.page);
    if (version != leaf.version) return false;
    if (access == nullptr && pipeline.has_speculations())
      write_set.speculative_reads.push_back(leaf);
  }
  for (PageAccess& access : write_set.pages) {
    if (access.is_private || access.kind != RecordKind::kWrite) continue;
    const std::optional<PageVersion> version = reader.find_newest_version(access.page);
    if (version == access.base_version) continue;
    const UndecidedAccess* const write = pipeline.get_undecided().find_newest_write(access.page);
    if (!version || (write != nullptr && write->is_hidden)) return false;
    if (!try_rebase_leaf(access, write != nullptr ? write->page->image
                                                  : reader.find_version(access.page)->image)) {
      return false;
    }
    access.base_version = *version;
    if (write != nullptr) write_set.predecessors.push_back(write->make_predecessor(access.tree));
  }
  if (pipeline.validate_write_set(write_set)) return false;
  PROBE("txn.rebased");
  write_set.is_awaitable = PendingCommits::is_awaitable(write_set);
  return true;
}

bool Rebaser::try_rebase_leaf(PageAccess& access, const PageRef& newest) const {
  const PageRef before = std::exchange(access.base_image, newest);
  const PageRef after = std::exchange(access.image, newest);
  if (!newest || !before->is_leaf() || !has_same_range(*before, *after) ||
      !has_same_range(*before, *newest) || std::ranges::count(excluded_trees_, access.tree) > 0) {
    return false;
  }
  // Only the changes of recorded keys are repeated. A lane of the change feed has none.
  if (std::ranges::count(keys_, access.tree, &Key::tree) == 0) return false;
  access.redo.clear();
  // The keys of other leaves are absent from all three versions.
  return std::ranges::all_of(keys_, [&](const Key& recorded) {
    if (recorded.tree != access.tree) return true;
    const std::string_view key(key_bytes_.data() + recorded.offset, recorded.size);
    if (!has_same_entry(*newest, *before, key)) return false;
    return has_same_entry(*after, *before, key) ||
           replace_entry({make_exclusive(access.image), access.redo}, key, *after);
  });
}

}  // namespace quorate
