#include "txn/maintenance/membership_controller.h"

#include <algorithm>

#include "base/probe.h"
#include "txn/maintenance/membership_tree.h"

namespace quorate {
namespace {

constexpr std::size_t kStackBytes = std::size_t{512} << 10U;
constexpr std::uint64_t kReportLifetimeTicks = 3 * kTicksPerHeartbeat;

std::vector<NodeId> find_unlinked_writers(Writer& observer, NodeId storage_node) {
  const NodeContext& context = observer.get_context();
  std::vector<NodeId> writers;
  for (const auto& [info, is_draining] : context.get_placement().get_membership().members) {
    if (info.slot &&
        observer.get_applier().get_applied(*info.slot).kind != EntryKind::kCloseMarker &&
        !context.get_router().is_link_reported(storage_node, info.id)) {
      writers.push_back(info.id);
    }
  }
  return writers;
}

}  // namespace

MembershipController::MembershipController(TransactionServices& services, MembershipOptions options)
    : services_(services),
      context_(services.writer.get_context()),
      options_(options),
      fibers_(context_.get_loop(), kStackBytes) {}

void MembershipController::start() {
  fibers_.spawn([this] { run(); });
}

void MembershipController::handle(NodeId sender, MemberStatus status) {
  Report& report = reports_[sender];
  report.status = std::move(status);
  report.version = context_.get_placement().get_version();
  report.tick = context_.get_tick_count();
  if (!report.status.is_disk_stalled) report.working_tick = report.tick;
}

void MembershipController::run() {
  Snapshot checked_snapshot;
  while (true) {
    sleep_fiber(options_.change_interval);
    if (!services_.writer.is_available()) {
      // This writer may be the one that is cut off.
      for (auto& [node, report] : reports_) {
        report.working_tick = context_.get_tick_count();
      }
      continue;
    }
    if (!is_responsible()) continue;
    const Membership planned = plan_membership();
    // Any new entry may hold a version whose author crashed before it told anyone.
    const Snapshot applied = services_.writer.get_applier().get_snapshot();
    if (planned == context_.get_placement().get_membership() && applied == checked_snapshot) {
      continue;
    }
    const Result<bool> result = try_change([&](Membership& membership) -> Result<void> {
      if (membership.version == planned.version) membership = planned;
      return {};
    });
    if (result) {
      checked_snapshot = applied;
    } else {
      PROBE("membership.failed_change");
    }
  }
}

bool MembershipController::is_responsible() const {
  for (Slot slot = 0; slot < services_.writer.get_slot(); ++slot) {
    if (services_.writer.get_applier().get_applied(slot).kind != EntryKind::kCloseMarker) {
      return false;
    }
  }
  return true;
}

bool MembershipController::is_recent(const Report& report) const {
  return report.version == context_.get_placement().get_version() &&
         context_.get_tick_count() - report.tick <= kReportLifetimeTicks;
}

NodeHealth MembershipController::get_health(NodeId node) {
  const std::uint64_t now = context_.get_tick_count();
  const Report& report = reports_.try_emplace(node, Report{.working_tick = now}).first->second;
  if ((now - report.working_tick) * kTickInterval >= options_.replacement_delay) {
    return {.state = NodeHealth::State::kFailed,
            .unlinked_writers = find_unlinked_writers(services_.writer, node),
            .takes_part_in_commits = now - report.tick <= kReportLifetimeTicks &&
                                     report.status.is_voting && report.status.accepts_appends};
  }
  if (!is_recent(report) || !report.status.is_ready || report.status.is_disk_stalled) return {};
  return {.state = NodeHealth::State::kReady,
          .free_space = report.status.free_space,
          .incomplete_segments = report.status.incomplete_segments,
          .unlinked_writers = find_unlinked_writers(services_.writer, node)};
}

Membership MembershipController::plan_membership() {
  Membership membership = context_.get_placement().get_membership();
  const auto admit = [&](const NodeInfo& info) {
    Member* const member = membership.find_member(info.id);
    if (member == nullptr) {
      membership.members.push_back({.info = info});
    } else if (info.slot && member->info.slot) {
      member->info = info;
    }
  };
  admit(context_.get_info());
  for (const auto& [node, report] : reports_) {
    if (is_recent(report)) admit(report.status.info);
  }

  std::map<NodeId, NodeHealth> health;
  for (const NodeId node : context_.get_placement().get_storage_nodes()) {
    health[node] = get_health(node);
  }
  return plan_replica_moves(std::move(membership), health);
}

Result<bool> MembershipController::try_change(Change change) {
  Membership result;
  bool is_current = false;
  TRY(Runner(services_).run_one_shot(
      {.is_strong = true}, [&](Transaction& transaction) -> Result<void> {
        result = context_.get_placement().get_membership();
        const std::optional<Membership> stored = TRY(read_membership(transaction));
        const MembershipVersion stored_version =
            stored ? stored->version : kInitialMembershipVersion;
        is_current = result.version >= stored_version;
        if (!is_current) {
          if (stored) result = *stored;
          return {};
        }
        const Membership previous = result;
        TRY(change(result));
        if (result != previous) ++result.version;
        // The adopted version is stored again if a forced restart has discarded its commit. If the
        // snapshot merely precedes that commit, this transaction conflicts with it.
        if (result.version == stored_version) return {};
        return write_membership(transaction, result);
      }));
  context_.adopt_membership(std::move(result));
  return is_current;
}

Result<void> MembershipController::apply_change(Change change) {
  const MonitorScope lock = services_.writer.acquire_lock();
  while (!TRY(try_change(change))) {
    PROBE("membership.repeated_change");
  }
  return {};
}

Result<void> MembershipController::set_draining(NodeId storage_node, bool is_draining) {
  return apply_change([&](Membership& membership) -> Result<void> {
    Member* const member = membership.find_member(storage_node);
    if (member == nullptr || member->info.slot) {
      return make_error(ErrorCode::kInvalidParameterValue, "node {} is not a storage member",
                        get_node_index(storage_node));
    }
    member->is_draining = is_draining;
    const std::size_t remaining_count =
        std::ranges::count_if(membership.members, [&](const Member& other) {
          return !other.info.slot && !other.is_draining && other.info.zone == member->info.zone;
        });
    if (remaining_count >= kReplicasPerZone) return {};
    return make_error(ErrorCode::kInvalidParameterValue,
                      "without {}, its zone would have {} storage node, expected at least {}",
                      member->info.name, remaining_count, kReplicasPerZone);
  });
}

Result<void> MembershipController::remove_writer(NodeId writer) {
  return apply_change([&](Membership& membership) -> Result<void> {
    std::erase_if(membership.members, [&](const Member& member) {
      return member.info.id == writer && member.info.slot;
    });
    return {};
  });
}

}  // namespace quorate
