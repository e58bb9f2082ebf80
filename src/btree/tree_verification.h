#pragma once

// Traversals that do not rely on the links of a tree being consistent.

#include <absl/functional/function_ref.h>

#include "btree/key_range.h"
#include "btree/page_source.h"

namespace quorate {

using PageVisitor = absl::FunctionRef<Result<void>(const PageHandle&)>;

// Fails with kDataCorrupted unless each level is a chain of siblings with ascending keys, and each
// link of a parent leads to the page of that chain whose range starts at its key. Calls visit with
// each page. A part covers all internal pages, and the leaves of every part.count-th parent.
Result<void> verify_tree_structure(TreeReader& source, TreeId tree, TreePart part,
                                   PageVisitor visit);

// Calls visit once with each leaf to which any path of child and sibling links leads.
Result<void> visit_reachable_leaves(TreeReader& source, TreeId tree, PageVisitor visit);

}  // namespace quorate
