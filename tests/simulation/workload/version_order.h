#pragma once

#include <optional>
#include <vector>

#include "tests/simulation/workload/history.h"

namespace quorate::simulation {

template <typename... Arguments>
Failure make_violation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(ErrorCode::kInternalError, format, std::forward<Arguments>(arguments)...);
}

// The committed versions of every register in order, found by following predecessors from the
// final versions. It decides which transactions with an unknown outcome committed.
class VersionOrder {
 public:
  VersionOrder(const Dataset& dataset, const History& history, ExecutionId final_read);

  // Returns the versions of a register by rank, starting with kInitialVersion.
  [[nodiscard]] const std::vector<VersionId>& get_versions(RegisterId id) const {
    return versions_[id];
  }

  // Returns nullopt if version was not committed.
  [[nodiscard]] std::optional<std::size_t> find_rank(VersionId version) const {
    return ranks_[version];
  }

  // Returns whether any write of the execution is committed.
  [[nodiscard]] bool has_committed_write(ExecutionId id) const { return has_committed_write_[id]; }

  // Returns whether the execution committed, with or without writes.
  [[nodiscard]] bool is_committed(ExecutionId id) const;

  // Returns whether the execution committed or its client received its results.
  [[nodiscard]] bool is_observable(ExecutionId id) const;

 private:
  const History& history_;
  std::vector<std::vector<VersionId>> versions_;
  std::vector<std::optional<std::size_t>> ranks_;
  std::vector<bool> has_committed_write_;
};

}  // namespace quorate::simulation
