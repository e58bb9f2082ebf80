#include "writer/write_set.h"

#include "page/keyed_redo.h"
#include "writer/attempt.h"

namespace quorate {

bool Predecessor::is_voting() const {
  return attempt->is_voting();
}

bool Predecessor::is_stale() const {
  return attempt->is_aborted() || attempt->get_revision() != revision;
}

void WriteSet::address_chained_redo_by_key() {
  for (const Predecessor& predecessor : predecessors) {
    if (predecessor.tree == PageId::kNone || !predecessor.is_voting()) continue;
    const PageId page = predecessor.write->page;
    auto* const access = std::ranges::lower_bound(pages, page, {}, &PageAccess::page);
    if (access == pages.end() || access->page != page || !access->base_image ||
        access->has_keyed_redo) {
      continue;
    }
    if (auto redo = convert_to_keyed_redo(*access->base_image, access->redo)) {
      access->redo = std::move(*redo);
      access->has_keyed_redo = true;
    }
  }
}

}  // namespace quorate
