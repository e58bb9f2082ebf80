#include "storage/restart_obstacles.h"

#include <fmt/format.h>

#include "protocol/history_guard.h"

namespace quorate {

std::string RestartObstacles::format_description(const Membership& membership) const {
  if (lost_entry) return describe_lost_entry(*lost_entry, membership);
  if (lacks_intact_disks) {
    return "commits may be lost: more than three replicas of a log have empty or damaged disks";
  }
  std::vector<std::string_view> names;
  for (const Member& member : membership.members) {
    if (missing_nodes.test(get_node_index(member.info.id))) names.push_back(member.info.name);
  }
  return names.empty() ? "" : fmt::format("restart waits for {}", fmt::join(names, ", "));
}

}  // namespace quorate
