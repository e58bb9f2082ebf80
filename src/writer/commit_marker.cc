#include "writer/commit_marker.h"

#include "page/redo.h"
#include "protocol/omitted_redo.h"

namespace quorate {

bool may_create_commit_marker(const Record& record) {
  constexpr std::size_t kMaxMarkerRedoBytes = 64;
  if (record.kind != RecordKind::kWrite || record.base_version != 0 ||
      record.redo.size() > kMaxMarkerRedoBytes) {
    return false;
  }
  if (record.redo == kOmittedRedo) return true;
  Page page;
  return !apply_redo(page, record.redo) ||
         (page.is_leaf() && page.get_entry_count() > 0 && page.get_key(0).empty());
}

}  // namespace quorate
