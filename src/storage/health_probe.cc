#include "storage/health_probe.h"

#include <algorithm>

namespace quorate {
namespace {

constexpr Duration kProofLifetime = std::chrono::seconds(2);
constexpr Duration kRenewalInterval = kProofLifetime / 4;

}  // namespace

std::optional<MembershipVersion> HealthProbe::find_healthy_version() const {
  if (!completed_round_ || !is_younger_than(*completed_round_, kProofLifetime)) return std::nullopt;
  return completed_round_->version;
}

bool HealthProbe::has_verified_pages(MonotonicTime snapshot_time) const {
  return completed_round_ && completed_round_->snapshot_time == snapshot_time &&
         completed_round_->verified_segments.count() ==
             context_.get_placement().get_segment_count();
}

void HealthProbe::send_request_if_due(std::optional<MonotonicTime> snapshot_time) {
  const Placement& placement = context_.get_placement();
  const auto is_current = [&](const Round& round, Duration max_age) {
    return round.version == placement.get_version() && is_younger_than(round, max_age);
  };
  if (completed_round_ && is_current(*completed_round_, kRenewalInterval)) return;
  if (!running_round_ || !is_current(*running_round_, kProofLifetime)) {
    running_round_ = Round{.nonce = context_.get_loop().generate_random(),
                           .version = placement.get_version(),
                           .start_time = context_.get_time(),
                           .snapshot_time = snapshot_time};
  } else if (!context_.is_heartbeat_tick()) {
    return;
  }
  HealthRequest request{.nonce = running_round_->nonce};
  if (const std::optional<MonotonicTime> time = running_round_->snapshot_time) {
    request.snapshot_age_microseconds = (context_.get_time() - *time).count();
  }
  context_.send(placement.get_storage_nodes(), request);
}

void HealthProbe::handle_reply(NodeId sender, const HealthReply& reply) {
  if (!running_round_ || reply.nonce != running_round_->nonce) return;
  NodeSet& healthy_nodes = running_round_->healthy_nodes;
  healthy_nodes.set(get_node_index(sender));
  for (const SegmentId segment : reply.verified_segments) {
    if (find_replica_index(context_.get_placement().get_segment_replicas(segment), sender)) {
      running_round_->verified_segments.set(segment);
    }
  }
  const auto has_healthy_quorum = [&](const ReplicaGroup& group) {
    const std::size_t healthy_count = std::ranges::count_if(
        group.replicas, [&](NodeId node) { return healthy_nodes.test(get_node_index(node)); },
        &Assignment::node);
    return healthy_count >= kQuorum;
  };
  if (std::ranges::all_of(context_.get_placement().get_membership().groups, has_healthy_quorum)) {
    completed_round_ = std::exchange(running_round_, std::nullopt);
  }
}

}  // namespace quorate
