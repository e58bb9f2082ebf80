#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"
#include "page/redo.h"

namespace quorate {

// One version of a page, as a transaction sees it.
struct PageHandle {
  PageId id = PageId::kNone;
  PageVersion version = 0;
  PageRef image;
  // False for the transaction's own changes and for undecided versions.
  bool is_committed = false;
};

// The link that a page's parent needs after a split: keys from `key` upwards are in `page`.
struct Separator {
  TreeId tree = PageId::kNone;
  // The level of `page`.
  std::uint8_t level = 0;
  std::string key;
  PageId page = PageId::kNone;

  auto operator<=>(const Separator&) const = default;
};

// Supplies the pages of one view to the B-link tree searches.
class TreeReader {
 public:
  virtual ~TreeReader() = default;

  // May suspend the calling fiber.
  virtual Result<PageHandle> read_page(PageId id) = 0;

  // A hint that these pages will be read soon. Does not suspend.
  virtual void prefetch_pages(std::span<const PageId> ids) = 0;

  // Reports that a search followed the right link of a committed page, so the parent lacks
  // separator.
  virtual void report_missing_separator(const Separator& /*separator*/) {}

  // Reports that a scan has passed through an empty leaf, which covers key.
  virtual void report_empty_leaf(TreeId /*tree*/, PageId /*leaf*/, std::string_view /*key*/) {}

  // Returns the highest separator below key among those reported for the level, if any. Without it,
  // every search of a transaction would follow the same n right links again.
  [[nodiscard]] virtual const Separator* find_shortcut(TreeId /*tree*/, std::uint8_t /*level*/,
                                                       std::string_view /*key*/) const {
    return nullptr;
  }

  // Returns the leaf at which the last search of tree ended, or PageId::kNone.
  [[nodiscard]] PageId get_leaf_hint(TreeId tree) const {
    const auto* const hint = std::ranges::find(leaf_hints_, tree, &LeafHint::tree);
    return hint == leaf_hints_.end() ? PageId::kNone : hint->leaf;
  }

  void set_leaf_hint(TreeId tree, PageId leaf) {
    auto* const hint = std::ranges::find(leaf_hints_, tree, &LeafHint::tree);
    if (hint != leaf_hints_.end()) {
      hint->leaf = leaf;
    } else if (leaf_hints_.size() < kMaxLeafHintCount) {
      leaf_hints_.push_back({tree, leaf});
    } else {
      leaf_hints_.assign({{tree, leaf}});
    }
  }

 protected:
  // Must be called when a leaf leaves its tree without being freed, as in a rollback.
  void clear_leaf_hints() { leaf_hints_.clear(); }

 private:
  static constexpr std::size_t kMaxLeafHintCount = 8;

  struct LeafHint {
    TreeId tree;
    PageId leaf;
  };

  absl::InlinedVector<LeafHint, kMaxLeafHintCount> leaf_hints_;
};

// Supplies one transaction's pages to the B-link tree algorithms that change them.
class PageSource : public TreeReader {
 public:
  // handle is the latest result of read_page for its page. The editor is valid until the next call
  // on this source.
  virtual PageEditor edit_page(PageHandle handle) = 0;

  // Returns an empty leaf that nothing refers to.
  virtual PageHandle allocate_page() = 0;

  // Reports a split by this transaction. Its separator is added to the parent by a later one.
  virtual void report_split(Separator separator) = 0;

  // Reports that ascending insertions have filled leaf and moved on, so it is unlikely to change.
  virtual void report_filled_leaf(PageId /*leaf*/) {}

  // Reports that an erase has left the leaf that covers key worth merging.
  virtual void report_underfull_leaf(TreeId tree, PageId leaf, std::string_view key) = 0;
};

}  // namespace quorate
