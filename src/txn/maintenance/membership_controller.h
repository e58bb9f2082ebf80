#pragma once

#include <map>

#include "protocol/membership_planner.h"
#include "txn/runner.h"

namespace quorate {

struct MembershipOptions {
  // A storage node's replicas are replaced once it has been silent, or its disk stalled, this long.
  Duration replacement_delay = std::chrono::seconds(60);
  // The minimum time between automatic changes, each of which aborts the undecided attempts.
  Duration change_interval = std::chrono::seconds(1);
};

// Changes the membership, by transactions on a system tree (M1). Every writer watches the nodes.
// The one with the lowest open slot admits new nodes and moves replicas.
class MembershipController {
 public:
  using Change = absl::FunctionRef<Result<void>(Membership&)>;

  MembershipController(TransactionServices& services, MembershipOptions options);

  void start();
  void handle(NodeId sender, MemberStatus status);

  // These suspend the calling fiber until the change is committed. A writer that is removed while
  // it is running becomes a member again.
  Result<void> set_draining(NodeId storage_node, bool is_draining);
  Result<void> remove_writer(NodeId writer);

 private:
  struct Report {
    MemberStatus status;
    MembershipVersion version = 0;
    std::uint64_t tick = 0;
    // Of the last report without a stalled disk.
    std::uint64_t working_tick = 0;
  };

  [[noreturn]] void run();
  [[nodiscard]] bool is_responsible() const;
  [[nodiscard]] bool is_recent(const Report& report) const;
  [[nodiscard]] NodeHealth get_health(NodeId node);
  [[nodiscard]] Membership plan_membership();

  // Commits the next version, unless the current one is outdated, and adopts the newest. Returns
  // whether it has committed.
  Result<bool> try_change(Change change);
  Result<void> apply_change(Change change);

  TransactionServices& services_;
  NodeContext& context_;
  MembershipOptions options_;
  std::map<NodeId, Report> reports_;
  FiberGroup fibers_;
};

}  // namespace quorate
