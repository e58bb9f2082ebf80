#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <span>

#include "page/page_id.h"

namespace quorate {

// Always empty. A commit that marks a change of only this tree waits for every writer (C2), but
// keeps the schema version, so that open transactions can still move to later snapshots.
inline constexpr TreeId kUnversionedBarrierTree{(std::uint64_t{1} << 32U) + 1023};

// kSequenceTree and kBarrierTree. A commit that marks only these raises the schema version, but
// changes no definition and fences no table.
inline constexpr std::array kDefinitionNeutralTrees = {TreeId{2}, TreeId{3}};

// No page id has this bit.
inline constexpr std::uint64_t kFenceFlag = std::uint64_t{1} << 62U;

// A commit that lists this id among its altered trees *fences* tree: it aborts the open work on
// tree as a schema change does, but keeps its definition. So it exempts that commit only from
// earlier fences, never from a change of the definition (C1).
constexpr TreeId get_fence_id(TreeId tree) {
  return TreeId{static_cast<std::uint64_t>(tree) | kFenceFlag};
}

// Numbers the schema changes that this writer has applied, so that a transaction can tell whether
// the definition of a tree that it wrote has changed since its snapshot (C1).
class SchemaTracker {
 public:
  [[nodiscard]] std::uint64_t get_version() const { return version_; }

  // Ignores the commits that mark only kDefinitionNeutralTrees.
  [[nodiscard]] bool has_any_definition_changed_since(std::uint64_t version) const {
    return version < definition_version_;
  }

  // Also counts fences.
  [[nodiscard]] bool has_changed_since(TreeId tree, std::uint64_t version) const {
    return is_marked_since(tree, version) || is_marked_since(get_fence_id(tree), version);
  }

  // Returns whether C1 forbids a commit from version to use tree.
  [[nodiscard]] bool forbids_access(TreeId tree, std::uint64_t version,
                                    std::span<const TreeId> altered_trees) const {
    if (!has_changed_since(tree, version) || std::ranges::count(altered_trees, tree) > 0)
      return false;
    return is_marked_since(tree, version) ||
           std::ranges::count(altered_trees, get_fence_id(tree)) == 0;
  }

  void record_change(std::span<const TreeId> trees) {
    if (std::ranges::all_of(trees, [](TreeId tree) { return tree == kUnversionedBarrierTree; }))
      return;
    if (last_changes_.size() > kMaxTreeCount) record_unknown_changes();
    ++version_;
    for (const TreeId tree : trees) {
      last_changes_[tree] = version_;
      if (std::ranges::count(kDefinitionNeutralTrees, tree) == 0) definition_version_ = version_;
    }
  }

  // Treats every tree as changed.
  void record_unknown_changes() {
    definition_version_ = forgotten_version_ = ++version_;
    last_changes_.clear();
  }

 private:
  [[nodiscard]] bool is_marked_since(TreeId tree, std::uint64_t version) const {
    if (version == version_) return false;
    const auto change = last_changes_.find(tree);
    return version < forgotten_version_ ||
           (change != last_changes_.end() && change->second > version);
  }

  static constexpr std::size_t kMaxTreeCount = 100'000;

  std::uint64_t version_ = 0;
  std::uint64_t forgotten_version_ = 0;
  std::uint64_t definition_version_ = 0;
  absl::flat_hash_map<TreeId, std::uint64_t> last_changes_;
};

}  // namespace quorate
