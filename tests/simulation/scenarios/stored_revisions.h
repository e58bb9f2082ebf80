#pragma once

#include "storage/pages/page_keys.h"
#include "tests/simulation/scenarios/scenario.h"

namespace quorate::simulation {

// Returns the length of the stored history of a register of the first segment.
inline std::int64_t count_stored_revisions(const DeviceImage& image, RegisterId id) {
  std::int64_t revision_count = 0;
  const std::string key = make_store_key(KeyKind::kPage, get_initial_tree(0, id));
  for (const std::string& value : image.store_entries.at(key).values) {
    for_each_revision(value, [&](const PageRevision& /*revision*/) { ++revision_count; });
  }
  return revision_count;
}

}  // namespace quorate::simulation
