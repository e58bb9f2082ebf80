#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "page/page_id.h"
#include "protocol/topology.h"
#include "tests/simulation/runtime/random.h"

namespace quorate::simulation {

// An index into Dataset::registers.
using RegisterId = std::size_t;

// One key that is only ever written after being read, so that every version names its predecessor
// and the last version determines the whole committed history. It is absent at first.
struct Register {
  TreeId tree{};
  std::string key;
  std::size_t value_bytes = 0;
};

// The keys that the workloads use, and how they are spread over trees and pages.
struct Dataset {
  std::vector<Register> registers;

  // Their numbers sum to zero.
  std::vector<RegisterId> accounts;
  std::vector<RegisterId> counters;
  std::vector<RegisterId> general_registers;

  // The definition of a relation, and the contents of that relation.
  RegisterId schema = 0;
  RegisterId relation = 0;

  // The last register. No program touches it, so a commit to it never waits for a long transaction.
  [[nodiscard]] RegisterId get_progress_register() const { return registers.size() - 1; }

  // Rows are inserted, replaced and erased in one shared tree. Each belongs to a manifest, which
  // is rewritten with every change to its rows. The rows that a snapshot must contain therefore
  // follow from the manifests that it contains. Rows of different manifests share leaves.
  std::vector<RegisterId> manifests;
  TreeId initial_row_tree{};
  std::size_t row_count = 0;
  std::size_t rows_per_stripe = 1;
  std::size_t row_key_prefix_bytes = 0;
  std::size_t max_row_value_bytes = 0;

  [[nodiscard]] RegisterId get_manifest(std::size_t row) const {
    return manifests[row / rows_per_stripe % manifests.size()];
  }

  // Keys are in row order.
  [[nodiscard]] std::string get_row_key(std::size_t row) const;
};

// Returns a tree that exists, empty, in a new volume. Unlike a system tree, it can be in any
// segment.
TreeId get_initial_tree(SegmentId segment, std::size_t index);

Dataset generate_dataset(Random& random, std::uint32_t segment_count);

}  // namespace quorate::simulation
