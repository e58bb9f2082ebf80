#pragma once

#include "writer/page_reader.h"

namespace quorate {

// Chooses the derived writes that an execution without the writer's lock leaves for when it has the
// lock (W13). They go to leaves that other threads keep changing, such as the end of an index on a
// timestamp, on which the execution would otherwise be overtaken.
class BusyLeaves {
 public:
  explicit BusyLeaves(const PageReader& reader) : reader_(reader) {}

  // A write to a later version of a leaf would replace the check of the version that was read.
  void record_read(TreeId tree) {
    if (!was_read(tree)) read_trees_.push_back(tree);
  }

  // Returns whether the write of key should wait for the lock.
  bool select_write(TreeId tree, std::string_view key);

  // Returns whether the writes that are still deferred, which go to trees, may use the newest
  // versions.
  [[nodiscard]] bool can_use_newest_versions(std::span<const TreeId> trees) const;

  // A transaction with more derived writes is not worth a second search for each.
  static constexpr std::size_t kMaxWriteCount = 32;

 private:
  static constexpr std::size_t kMaxReadTreeCount = 16;

  // A full list stands for every tree.
  [[nodiscard]] bool was_read(TreeId tree) const {
    return read_trees_.size() == kMaxReadTreeCount || std::ranges::count(read_trees_, tree) > 0;
  }

  const PageReader& reader_;
  absl::InlinedVector<TreeId, kMaxReadTreeCount> read_trees_;
  std::size_t write_count_ = 0;
};

}  // namespace quorate
