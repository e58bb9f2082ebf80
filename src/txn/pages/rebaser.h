#pragma once

#include <absl/container/inlined_vector.h>

#include <string>

#include "writer/writer.h"

namespace quorate {

// Moves the writes of a short execution to the versions that other threads have meanwhile
// submitted, if executing it again would read the same (W13). That takes a fraction of the time
// under the writer's lock, so transactions that share only a leaf still execute in parallel.
class Rebaser {
 public:
  // Records that the execution has read or written the entry of key.
  void record_key(TreeId tree, std::string_view key);
  // Records that it depends on more of the tree's leaves than those entries.
  void exclude_tree(TreeId tree);
  void record_leaf(PageRead leaf);

  // Bases write_set on the newest versions. After a failure it must be discarded. Requires the
  // writer's lock.
  [[nodiscard]] bool try_rebase(const Writer& writer, WriteSet& write_set) const;

 private:
  // Its bytes are in key_bytes_.
  struct Key {
    TreeId tree = PageId::kNone;
    std::uint32_t offset = 0;
    std::uint32_t size = 0;
  };

  // Returns false once the execution is too large to be rebased.
  bool count_record();
  [[nodiscard]] bool try_rebase_leaf(PageAccess& access, const PageRef& newest) const;

  std::size_t record_count_ = 0;
  absl::InlinedVector<TreeId, 8> excluded_trees_;
  absl::InlinedVector<PageRead, 8> leaves_;
  absl::InlinedVector<Key, 16> keys_;
  absl::InlinedVector<char, 256> key_bytes_;
};

}  // namespace quorate
