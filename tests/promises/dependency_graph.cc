#include "tests/promises/dependency_graph.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/graph/adjacency_list.hpp>
#include <boost/graph/strong_components.hpp>
#include <deque>
#include <queue>

namespace quorate::promises {
namespace {

enum class EdgeKind : std::uint8_t { kDependency, kAntiDependency, kLockedAntiDependency };

struct Edge {
  TransactionId source = 0;
  TransactionId target = 0;
  EdgeKind kind = EdgeKind::kDependency;
};

using Graph = boost::adjacency_list<boost::vecS, boost::vecS, boost::directedS>;
using VertexFilter = std::function<bool(TransactionId)>;

std::vector<Edge> collect_edges(const HistoryIndex& index) {
  std::vector<Edge> edges;
  const auto add_edge = [&](TransactionId source, TransactionId target, EdgeKind kind) {
    if (source != target && index.find_transaction(source) && index.find_transaction(target)) {
      edges.push_back({source, target, kind});
    }
  };
  absl::flat_hash_set<Key> ordered_keys;
  for (const Observation& observation : index.get_observations()) {
    const auto& [reader, operation, snapshot] = observation;
    const auto order = index.get_version_order(operation->key);
    if (ordered_keys.insert(operation->key).second) {
      for (std::size_t position = 1; position < order.size(); ++position) {
        add_edge(order[position - 1], order[position], EdgeKind::kDependency);
      }
    }
    if (!snapshot.empty()) add_edge(snapshot.back(), reader->id, EdgeKind::kDependency);
    if (snapshot.size() < order.size()) {
      const bool holds_lock = locks_row(observation) && index.has_committed(*reader);
      add_edge(reader->id, order[snapshot.size()],
               holds_lock ? EdgeKind::kLockedAntiDependency : EdgeKind::kAntiDependency);
    }
  }
  return edges;
}

// Returns a shortest path from source to target through accepted vertices, or an empty one.
std::vector<TransactionId> find_path(const Graph& graph, TransactionId source, TransactionId target,
                                     const VertexFilter& accepts) {
  absl::flat_hash_map<TransactionId, TransactionId> predecessors = {{source, source}};
  std::deque queue = {source};
  for (; !queue.empty() && !predecessors.contains(target); queue.pop_front()) {
    for (const auto vertex : boost::make_iterator_range(adjacent_vertices(queue.front(), graph))) {
      const auto next = static_cast<TransactionId>(vertex);
      if (accepts(next) && predecessors.emplace(next, queue.front()).second) queue.push_back(next);
    }
  }
  if (!predecessors.contains(target)) return {};
  std::vector path = {target};
  while (path.back() != source) {
    path.push_back(predecessors.at(path.back()));
  }
  std::ranges::reverse(path);
  return path;
}

class CycleChecker {
 public:
  CycleChecker(const HistoryIndex& index, Violations& violations)
      : transactions_(index.get_history().transactions),
        edges_(collect_edges(index)),
        violations_(violations) {}

  // Reports one cycle per strongly connected component of the accepted edges.
  void check_acyclic(Promise promise, const std::function<bool(const Edge&)>& accepts) {
    const Graph graph = build_graph(accepts);
    std::vector<int> components(transactions_.size());
    boost::strong_components(graph, components.data());
    absl::flat_hash_set<int> reported_components;
    for (const Edge& edge : edges_) {
      const int component = components[edge.source];
      if (accepts(edge) && component == components[edge.target] &&
          reported_components.insert(component).second) {
        report_cycle(promise, graph, edge, [&](auto id) { return components[id] == component; });
      }
    }
  }

  // Reports each read that missed an append on which its snapshot depends.
  void check_single_anti_dependencies() {
    const Graph graph = build_graph(is_dependency);
    const std::vector<std::size_t> ranks = rank_topologically(graph);
    for (const Edge& edge : edges_) {
      if (is_dependency(edge) || ranks[edge.target] > ranks[edge.source]) continue;
      report_cycle(Promise::kCausalConsistency, graph, edge,
                   [&](auto id) { return ranks[id] <= ranks[edge.source]; });
    }
  }

  static bool is_dependency(const Edge& edge) { return edge.kind == EdgeKind::kDependency; }

 private:
  [[nodiscard]] Graph build_graph(const std::function<bool(const Edge&)>& accepts) const {
    Graph graph(transactions_.size());
    for (const Edge& edge : edges_) {
      if (accepts(edge)) add_edge(edge.source, edge.target, graph);
    }
    return graph;
  }

  // Prefers low IDs, which ascend with time, so that a search between two ranks stays short.
  // Requires an acyclic graph.
  static std::vector<std::size_t> rank_topologically(const Graph& graph) {
    std::vector<int> in_degrees(num_vertices(graph));
    for (const auto edge : boost::make_iterator_range(edges(graph))) {
      ++in_degrees[target(edge, graph)];
    }
    std::priority_queue<std::size_t, std::vector<std::size_t>, std::greater<>> ready;
    for (std::size_t vertex = 0; vertex < in_degrees.size(); ++vertex) {
      if (in_degrees[vertex] == 0) ready.push(vertex);
    }
    std::vector<std::size_t> ranks(in_degrees.size());
    for (std::size_t rank = 1; !ready.empty(); ++rank) {
      const std::size_t vertex = ready.top();
      ready.pop();
      ranks[vertex] = rank;
      for (const auto next : boost::make_iterator_range(adjacent_vertices(vertex, graph))) {
        if (--in_degrees[next] == 0) ready.push(next);
      }
    }
    return ranks;
  }

  void report_cycle(Promise promise, const Graph& graph, const Edge& closing_edge,
                    const VertexFilter& accepts) {
    const auto path = find_path(graph, closing_edge.target, closing_edge.source, accepts);
    if (path.empty()) return;
    violations_.push_back(
        {promise, fmt::format("cycle {} -> {}", fmt::join(path, " -> "), path.front()), path});
  }

  const std::vector<TransactionRecord>& transactions_;
  std::vector<Edge> edges_;
  Violations& violations_;
};

}  // namespace

void check_dependency_cycles(const HistoryIndex& index, Violations& violations) {
  CycleChecker checker(index, violations);
  const std::size_t initial_count = violations.size();
  checker.check_acyclic(Promise::kCausalConsistency, CycleChecker::is_dependency);
  // The remaining checks would report the same cycles again.
  if (violations.size() > initial_count) return;
  checker.check_single_anti_dependencies();
  checker.check_acyclic(Promise::kForUpdate,
                        [](const Edge& edge) { return edge.kind != EdgeKind::kAntiDependency; });
  const auto is_serializable_commit = [&](TransactionId id) {
    const TransactionRecord& transaction = *index.find_transaction(id);
    return transaction.is_serializable && index.has_committed(transaction);
  };
  checker.check_acyclic(Promise::kSerializability, [&](const Edge& edge) {
    return is_serializable_commit(edge.source) && is_serializable_commit(edge.target);
  });
}

}  // namespace quorate::promises
