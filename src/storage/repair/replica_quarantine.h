#pragma once

#include "runtime/disk_snapshots.h"
#include "storage/health_probe.h"
#include "storage/log/write_ahead_log.h"
#include "storage/pages/page_database.h"

namespace quorate {

struct QuarantineStatus {
  // The snapshots that the node keeps.
  std::vector<std::string> snapshot_names;
  // The node must not write its WAL meanwhile, so it handles neither messages nor ticks.
  bool is_creating_snapshot = false;
  // Why the last snapshot has failed, until a membership is adopted.
  std::string error;
};

// E7: keeps a snapshot of the disk from before each membership that erases a log or a segment of
// this node, until there is proof that other nodes hold them, and have read every page since.
class ReplicaQuarantine {
 public:
  ReplicaQuarantine(NodeContext& context, DiskSnapshots& snapshots, const WriteAheadLog& wal,
                    const PageDatabase& database)
      : context_(context), snapshots_(snapshots), wal_(wal), database_(database), probe_(context) {}

  // Precedes every other call.
  Result<void> load_snapshots();

  [[nodiscard]] const QuarantineStatus& get_status() const { return status_; }

  // Runs adopt, possibly inside this call, once adopting next erases no last copy. If that cannot
  // be ensured now, it discards adopt, because the peers repeat their notices.
  void adopt_when_safe(const Membership& next, Task adopt);

  // has_quorum is whether the logs have recently confirmed this node's history (E2).
  void tick(bool has_quorum);
  void handle_membership_change();
  void handle(NodeId sender, const HealthReply& reply) { probe_.handle_reply(sender, reply); }
  void handle(NodeId /*sender*/, const Heartbeat& /*heartbeat*/) { has_heard_writer_ = true; }

 private:
  [[nodiscard]] bool erases_data(const Membership& next) const;
  [[nodiscard]] std::string choose_snapshot_name() const;
  void create_snapshot();
  void remove_last_snapshot();
  void finish_operation(const Result<void>& result);

  NodeContext& context_;
  DiskSnapshots& snapshots_;
  const WriteAheadLog& wal_;
  const PageDatabase& database_;
  HealthProbe probe_;
  QuarantineStatus status_;
  // When the last snapshot was created, or the snapshots were loaded.
  MonotonicTime snapshot_time_ = context_.get_time();
  // Set while status_.is_creating_snapshot.
  Task adopt_;
  std::uint64_t idle_wal_tick_count_ = 0;
  bool is_operation_running_ = false;
  // No operation starts before this tick, after one has failed.
  std::uint64_t retry_tick_ = 0;
  // These two refer to the current membership. The next one can release a non-voter.
  bool is_non_voter_ = false;
  bool has_heard_writer_ = false;
};

}  // namespace quorate
