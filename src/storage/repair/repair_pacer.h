#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/replica_ranking.h"

namespace quorate {

// Spaces a storage node's requests for pages and cold log entries. While the node applies commits,
// each request is followed by a pause for its source, of a multiple of its duration. A repair so
// takes a fixed share of each source's slowest resource: a processor, a disk or a link. Performs no
// I/O.
class RepairPacer {
 public:
  RepairPacer(const NodeContext& context, const ReplicaRanking& ranking,
              std::size_t bytes_per_second)
      : context_(context), ranking_(ranking), bytes_per_second_(bytes_per_second) {}

  void record_commit() { yield_end_tick_ = context_.get_tick_count() + kYieldTicks; }

  // Reports that source has just answered a request that was sent at send_time.
  void record_reply(NodeId source, MonotonicTime send_time);
  // Reports work of this node, which delays the requests to all sources.
  void record_work(Duration duration) { extend_pause(pause_end_time_, duration); }
  // Counts the bytes against bytes_per_second.
  void record_bytes(std::uint64_t byte_count, MonotonicTime start_time);

  [[nodiscard]] MonotonicTime get_next_request_time(NodeId source) const;

 private:
  static constexpr std::uint64_t kYieldTicks = 5;

  void extend_pause(MonotonicTime& end_time, Duration work_duration) const;

  const NodeContext& context_;
  const ReplicaRanking& ranking_;
  std::size_t bytes_per_second_;
  std::uint64_t yield_end_tick_ = 0;
  MonotonicTime pause_end_time_ = context_.get_time();
  absl::flat_hash_map<NodeId, MonotonicTime> source_pause_end_times_;
  MonotonicTime rate_limit_time_ = context_.get_time();
};

}  // namespace quorate
