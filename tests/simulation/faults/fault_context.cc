#include "tests/simulation/faults/fault_context.h"

namespace quorate::simulation {

void FaultContext::schedule_repair(Duration duration, Task repair) {
  repairs_.emplace(++repair_count_, std::move(repair));
  cluster.get_scheduler().schedule(duration, [this, id = repair_count_] {
    if (auto entry = repairs_.extract(id)) entry.mapped()();
  });
}

void FaultContext::repair_all() {
  while (!repairs_.empty()) {
    repairs_.extract(repairs_.begin()).mapped()();
  }
}

std::vector<NodeId> FaultContext::draw_storage_nodes(NodeId target, std::size_t max_count) {
  std::vector<NodeId> nodes = cluster.get_storage_nodes();
  random.shuffle(nodes);
  if (is_storage_node(target)) std::iter_swap(nodes.begin(), std::ranges::find(nodes, target));
  nodes.resize(random.draw_between(1, max_count));
  return nodes;
}

}  // namespace quorate::simulation
