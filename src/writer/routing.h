#pragma once

#include <absl/container/inlined_vector.h>

#include "protocol/placement.h"
#include "writer/attempt.h"

namespace quorate {

// Returns the indexes of the node classes that store a page of attempt. The cost does not grow with
// the classes that store none.
inline absl::InlinedVector<std::size_t, 2 * kReplicaCount> find_node_classes(
    const Placement& placement, const Attempt& attempt) {
  absl::InlinedVector<std::size_t, 2 * kReplicaCount> indexes;
  NodeSet is_listed;
  for (const PageAccess& access : attempt.pages) {
    for (const std::size_t index : placement.get_page_classes(access.page)) {
      if (!is_listed[index]) indexes.push_back(index);
      is_listed.set(index);
    }
  }
  return indexes;
}

}  // namespace quorate
