#include "tests/simulation/workload/dependency_graph.h"

#include <algorithm>
#include <span>

namespace quorate::simulation {
namespace {

bool share_exclusive_read(const Execution& left, const Execution& right) {
  return std::ranges::any_of(left.reads, [&](const Read& read) {
    return read.mode == ReadMode::kExclusive &&
           std::ranges::any_of(right.reads, [&](const Read& other) {
             return other.mode == ReadMode::kExclusive && other.register_id == read.register_id;
           });
  });
}

class DependencyGraph {
 public:
  DependencyGraph(const History& history, const VersionOrder& order)
      : history_(history),
        order_(order),
        predecessors_(history.executions.size()),
        states_(history.executions.size()) {}

  Result<std::vector<ExecutionId>> sort() {
    for (ExecutionId id = 0; id < history_.executions.size(); ++id) {
      if (order_.is_observable(id)) add_read_edges(id);
      if (order_.is_committed(id)) add_overwrite_edges(id);
    }
    for (ExecutionId id = 0; id < history_.executions.size(); ++id) {
      TRY(visit(id));
    }
    return std::move(sorted_);
  }

 private:
  enum class State : std::uint8_t { kUnvisited, kOnPath, kSorted };

  void add_edge(ExecutionId earlier, ExecutionId later) {
    if (earlier != later) predecessors_[later].push_back(earlier);
  }

  // Every write follows a read, so these include the write-write dependencies.
  void add_read_edges(ExecutionId id) {
    for (const Read& read : history_.executions[id].reads) {
      if (read.version != kInitialVersion) add_edge(history_.versions[read.version].writer, id);
    }
  }

  void add_overwrite_edges(ExecutionId id) {
    const Execution& execution = history_.executions[id];
    for (const Read& read : execution.reads) {
      const std::span<const VersionId> later_versions = get_later_versions(read);
      if (later_versions.empty()) continue;
      const ExecutionId overwriter = history_.versions[later_versions.front()].writer;
      // Of two holders of one lock, the later sees everything that the earlier wrote.
      if (read.mode != ReadMode::kSnapshot ||
          share_exclusive_read(execution, history_.executions[overwriter])) {
        add_edge(id, overwriter);
      }
    }
    for (const RangeRead& read : execution.range_reads) {
      if (const auto overwriter = find_overwriter(read)) add_edge(id, *overwriter);
    }
  }

  [[nodiscard]] std::span<const VersionId> get_later_versions(const Read& read) const {
    return std::span(order_.get_versions(read.register_id))
        .subspan(*order_.find_rank(read.version) + 1);
  }

  [[nodiscard]] std::optional<ExecutionId> find_overwriter(const RangeRead& read) const {
    const Content& content = history_.versions[read.manifest.version].content;
    for (const VersionId id : get_later_versions(read.manifest)) {
      const Version& version = history_.versions[id];
      // A truncation leaves the leaves that were read unchanged.
      if (version.content.row_tree != content.row_tree) break;
      for (std::size_t row = read.begin_row; row < read.end_row; ++row) {
        if (version.content.get_row(row) != content.get_row(row)) return version.writer;
      }
    }
    return std::nullopt;
  }

  Result<void> visit(ExecutionId id) {
    if (states_[id] == State::kSorted) return {};
    if (states_[id] == State::kOnPath) return describe_cycle(id);
    states_[id] = State::kOnPath;
    path_.push_back(id);
    for (const ExecutionId predecessor : predecessors_[id]) {
      TRY(visit(predecessor));
    }
    path_.pop_back();
    states_[id] = State::kSorted;
    sorted_.push_back(id);
    return {};
  }

  [[nodiscard]] Failure describe_cycle(ExecutionId first) const {
    std::string text;
    for (const ExecutionId id : std::span(std::ranges::find(path_, first), path_.end())) {
      text += "\n  " + history_.describe_execution(id);
    }
    return make_violation("dependency cycle, in which each execution must follow the next:{}",
                          text);
  }

  const History& history_;
  const VersionOrder& order_;
  std::vector<std::vector<ExecutionId>> predecessors_;
  std::vector<State> states_;
  std::vector<ExecutionId> path_;
  std::vector<ExecutionId> sorted_;
};

}  // namespace

Result<std::vector<ExecutionId>> sort_by_dependencies(const History& history,
                                                      const VersionOrder& order) {
  return DependencyGraph(history, order).sort();
}

}  // namespace quorate::simulation
