#include "protocol/replica_ranking.h"

#include <algorithm>
#include <tuple>

namespace quorate {
namespace {

constexpr Duration kSampleLifetime = 3 * kTicksPerHeartbeat * kTickInterval;

}  // namespace

void ReplicaRanking::record_reply(NodeId node, Duration round_trip, bool is_serving_pages) {
  last_reply_time_ = context_.get_time();
  Sample& sample = samples_[node];
  sample.round_trip = (3 * sample.round_trip + round_trip) / 4;
  sample.expiry = is_serving_pages ? last_reply_time_ + kSampleLifetime : MonotonicTime::min();
}

NodeId ReplicaRanking::choose_replica(ReplicaSet replicas, std::size_t rank) const {
  std::ranges::sort(replicas, {}, [&](NodeId node) {
    const Sample sample = samples_.get_value(node);
    return std::tuple(sample.expiry <= last_reply_time_, sample.round_trip, node);
  });
  return replicas.at(rank % kReplicaCount);
}

}  // namespace quorate
