#include "btree/tree_verification.h"

#include <absl/container/flat_hash_set.h>

#include <vector>

#include "btree/search.h"

namespace quorate {
namespace {

Failure make_structure_error(PageId page, std::string_view problem) {
  return make_error(ErrorCode::kDataCorrupted, "page {:x} {}", static_cast<std::uint64_t>(page),
                    problem);
}

Result<std::vector<PageId>> prefetch_children(TreeReader& source, const Page& parent) {
  std::vector<PageId> children;
  for (std::size_t index = 0; !parent.is_leaf() && index < parent.get_entry_count(); ++index) {
    children.push_back(TRY(get_child(parent, index)));
  }
  source.prefetch_pages(children);
  return children;
}

// Follows the sibling chains of all levels at once, each as far as the links of its parents lead.
class StructureVerifier {
 public:
  StructureVerifier(TreeReader& source, TreePart part, PageVisitor visit)
      : source_(source), part_(part), visit_(visit) {}

  Result<void> verify_tree(TreeId tree) {
    chains_.resize(TRY(source_.read_page(tree)).image->get_level() + 1);
    chains_.back().next_page = tree;
    for (std::size_t level = chains_.size(); level-- > 0;) {
      while (chains_[level].next_page != PageId::kNone && (level > 0 || follows_leaves_)) {
        TRY(verify_next_page(level));
      }
    }
    return {};
  }

 private:
  struct Chain {
    PageId next_page = PageId::kNone;
    // The start of the range of next_page.
    std::string low_key;
  };

  Result<void> verify_next_page(std::size_t level) {
    Chain& chain = chains_[level];
    const PageHandle page = TRY(source_.read_page(chain.next_page));
    TRY(visit_(page));
    const Page& image = *page.image;
    if (page.is_committed && page.version == 0) return make_structure_error(page.id, "is missing");
    if (is_freed(image)) return make_structure_error(page.id, "has been freed");
    if (image.get_level() != level) return make_structure_error(page.id, "has the wrong level");
    if (!has_ordered_keys(image, chain.low_key))
      return make_structure_error(page.id, "has keys that are out of order");
    if (level == 1) TRY(enter_leaf_parent(page));
    std::vector<PageId> children;
    if (level > 1 || follows_leaves_) children = TRY(prefetch_children(source_, image));
    for (std::size_t index = 0; index < children.size(); ++index) {
      TRY(verify_link(page, index));
    }
    chain = {image.get_right_sibling(), std::string(image.get_high_key())};
    return {};
  }

  // Follows the chain below parent up to its child at index.
  Result<void> verify_link(const PageHandle& parent, std::size_t index) {
    const std::size_t level = parent.image->get_level() - 1;
    Chain& chain = chains_[level];
    const std::string_view key = parent.image->get_key(index);
    const PageId child = TRY(get_child(*parent.image, index));
    if (key.empty()) chain.next_page = child;
    // A page has no parent until its separator has been posted.
    while (chain.next_page != PageId::kNone && chain.low_key < key) {
      TRY(verify_next_page(level));
    }
    if (chain.next_page == child && chain.low_key == key) return {};
    return make_structure_error(parent.id, "has a child outside the sibling chain");
  }

  // The part that has the leaves of the previous parent checks that they lead to those of parent.
  Result<void> enter_leaf_parent(const PageHandle& parent) {
    if (follows_leaves_) TRY(verify_link(parent, 0));
    follows_leaves_ = leaf_parent_count_++ % part_.count == part_.index;
    chains_.front() = {TRY(get_child(*parent.image, 0)), std::string(parent.image->get_key(0))};
    return {};
  }

  static bool has_ordered_keys(const Page& page, std::string_view low_key) {
    if (!page.is_leaf() && (page.get_entry_count() == 0 || page.get_key(0) != low_key))
      return false;
    std::string_view previous_key = low_key;
    for (std::size_t index = 0; index < page.get_entry_count(); ++index) {
      const std::string_view key = page.get_key(index);
      if (index == 0 ? key < previous_key : key <= previous_key) return false;
      previous_key = key;
    }
    return page.get_right_sibling() == PageId::kNone || previous_key < page.get_high_key();
  }

  TreeReader& source_;
  TreePart part_;
  PageVisitor visit_;
  std::size_t leaf_parent_count_ = 0;
  // The leaves of the last parent belong to part_.
  bool follows_leaves_ = true;
  // By level.
  std::vector<Chain> chains_;
};

}  // namespace

Result<void> verify_tree_structure(TreeReader& source, TreeId tree, TreePart part,
                                   PageVisitor visit) {
  return StructureVerifier(source, part, visit).verify_tree(tree);
}

Result<void> visit_reachable_leaves(TreeReader& source, TreeId tree, PageVisitor visit) {
  absl::flat_hash_set<PageId> visited_pages = {PageId::kNone};
  for (std::vector<PageId> pending_pages = {tree}; !pending_pages.empty();) {
    const PageId id = pending_pages.back();
    pending_pages.pop_back();
    if (!visited_pages.insert(id).second) continue;
    const PageHandle page = TRY(source.read_page(id));
    if (page.image->is_leaf()) TRY(visit(page));
    pending_pages.push_back(page.image->get_right_sibling());
    const std::vector<PageId> children = TRY(prefetch_children(source, *page.image));
    pending_pages.insert(pending_pages.end(), children.rbegin(), children.rend());
  }
  return {};
}

}  // namespace quorate
