#include "cli/cluster/fault.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "cli/cluster/cluster_directory.h"

namespace quorate {
namespace {

constexpr Duration kFaultTimeout = std::chrono::seconds(3);

bool matches_selector(const NodeConfig& node, const std::string& selector) {
  return selector == node.name || selector == "zone-" + get_zone_name(node.zone) ||
         selector == (node.role == NodeRole::kWriter ? "writers" : "storage");
}

Result<NodeSet> select_nodes(const ClusterConfig& config, const std::string& selectors) {
  NodeSet selection;
  for (const std::string& selector : std::vector<std::string>(absl::StrSplit(selectors, ','))) {
    NodeSet matches;
    for (const NodeConfig& node : config.nodes) {
      matches.set(get_node_index(node.id), matches_selector(node, selector));
    }
    if (matches.none()) {
      return make_error(
          ErrorCode::kInvalidParameterValue,
          "unknown node \"{}\": expected a node name, zone-a, zone-b, zone-c, writers "
          "or storage",
          selector);
    }
    selection |= matches;
  }
  return selection;
}

// Returns the other nodes for which is_selected is true.
std::vector<NodeId> select_peers(const ClusterConfig& config, NodeId node, auto is_selected) {
  std::vector<NodeId> peers;
  for (const NodeConfig& peer : config.nodes) {
    if (peer.id != node && is_selected(peer.id)) peers.push_back(peer.id);
  }
  return peers;
}

// The directed links that a network fault affects.
struct LinkSelection {
  [[nodiscard]] bool contains(NodeId sender, NodeId receiver) const {
    return (nodes[get_node_index(sender)] && peers[get_node_index(receiver)]) ||
           (is_symmetric && nodes[get_node_index(receiver)] && peers[get_node_index(sender)]);
  }

  NodeSet nodes;
  NodeSet peers;
  bool is_symmetric = false;
};

std::vector<Fault> plan_node_faults(const ClusterConfig& config, const NodeConfig& node,
                                    const LinkSelection& links, Fault fault) {
  if (fault.kind != FaultKind::kDropOutgoing && fault.kind != FaultKind::kDelay) {
    const bool is_applicable = fault.kind == FaultKind::kHeal || node.role == NodeRole::kStorage;
    if (is_applicable && links.nodes[get_node_index(node.id)]) return {fault};
    return {};
  }
  fault.peers =
      select_peers(config, node.id, [&](NodeId peer) { return links.contains(node.id, peer); });
  std::vector<Fault> faults = {fault};
  if (fault.kind == FaultKind::kDropOutgoing) {
    faults.push_back({FaultKind::kDropIncoming, select_peers(config, node.id, [&](NodeId peer) {
                        return links.contains(peer, node.id);
                      })});
  }
  std::erase_if(faults, [](const Fault& entry) { return entry.peers.empty(); });
  return faults;
}

}  // namespace

Result<std::vector<ControlCall>> plan_cluster_fault(const ClusterConfig& config, FaultKind kind,
                                                    const ClusterFaultOptions& options) {
  LinkSelection links{.is_symmetric = kind == FaultKind::kDropOutgoing && !options.is_one_way};
  links.nodes = TRY(select_nodes(config, options.nodes));
  links.peers = options.peers.empty() ? TRY(select_nodes(config, "writers,storage")) - links.nodes
                                      : TRY(select_nodes(config, options.peers));
  std::vector<ControlCall> calls;
  for (const NodeConfig& node : config.nodes) {
    std::vector<Fault> faults =
        plan_node_faults(config, node, links, {.kind = kind, .delay_ms = options.delay_ms});
    if (!faults.empty()) calls.push_back({node, {.faults = std::move(faults)}});
  }
  if (calls.empty()) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "the fault affects no link or disk of \"{}\"", options.nodes);
  }
  return calls;
}

Result<void> inject_cluster_fault(FaultKind kind, const ClusterFaultOptions& options) {
  const ClusterDirectory directory(options.data_directory);
  const ClusterConfig config = TRY(directory.load_config());
  const std::vector<ControlCall> calls = TRY(plan_cluster_fault(config, kind, options));
  const std::vector<Result<NodeReport>> results = TRY(call_nodes(config, calls, kFaultTimeout));
  std::vector<std::string> failures;
  for (std::size_t index = 0; index < calls.size(); ++index) {
    const Result<NodeReport>& result = results[index];
    const NodeConfig& node = calls[index].node;
    const bool is_absent = !result && result.error()->code == ErrorCode::kConnectionFailure &&
                           !directory.find_process(node);
    if (result || is_absent) continue;
    failures.push_back(fmt::format("{} ({})", node.name, result.error()->message));
  }
  if (failures.empty()) return {};
  return make_error(ErrorCode::kConnectionFailure, "not applied on {}", fmt::join(failures, ", "));
}

}  // namespace quorate
