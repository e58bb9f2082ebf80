#include "storage/log/restart_obstacles.h"

#include <fmt/format.h>

#include "protocol/history_guard.h"

namespace quorate {
namespace {

std::string format_names(const NodeSet& nodes, const Membership& membership) {
  std::vector<std::string_view> names;
  for (const Member& member : membership.members) {
    if (nodes.test(get_node_index(member.info.id))) names.push_back(member.info.name);
  }
  return fmt::to_string(fmt::join(names, ", "));
}

}  // namespace

std::string RestartObstacles::format_description(const Membership& membership) const {
  if (lost_entry) return describe_lost_entry(*lost_entry, membership);
  if (lacks_intact_disks) {
    return "commits may be lost: more than three replicas of a log have empty or damaged disks";
  }
  if (conflicting_nodes.any()) {
    return fmt::format("commits are lost: this disk has another history of the logs than {}",
                       format_names(conflicting_nodes, membership));
  }
  if (lacks_only_confirmation()) {
    return fmt::format(
        "a WAL may be of another cluster: this disk differs from {} in commits that fewer than "
        "three replicas hold",
        format_names(unconfirmed_nodes, membership));
  }
  if (missing_nodes.none()) return "";
  std::string text = "restart waits for " + format_names(missing_nodes, membership);
  if (foreign_nodes.any()) {
    text += "; this disk has other forced restarts than " + format_names(foreign_nodes, membership);
  }
  return text;
}

}  // namespace quorate
