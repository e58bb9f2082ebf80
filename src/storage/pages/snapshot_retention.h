#pragma once

#include <map>

#include "protocol/log_prober.h"
#include "protocol/node_context.h"
#include "storage/pages/retained_snapshots.h"

namespace quorate {

// Decides which old page versions the writers may still read. An unreachable writer cannot be told
// from a dead one, so every snapshot that it may have taken stays for silence_timeout. Collecting
// early costs a reader an error, never a wrong answer (S7).
class SnapshotRetention {
 public:
  SnapshotRetention(NodeContext& context, Duration silence_timeout, Duration collection_delay)
      : context_(context),
        silence_ticks_(silence_timeout / kTickInterval),
        collection_delay_(collection_delay) {}

  void handle(const Heartbeat& heartbeat);
  void handle(const SnapshotHold& hold);
  // The hold of the process that was connected as peer then outlasts its replacement.
  void handle_local_close(NodeId peer);
  // Sets the upper bounds of the writers that were silent when the round of targets started.
  void record_targets(const SyncTargets& targets);
  void tick();

  // Returns, once per collection_delay, the snapshots that were in use that long ago, if applied
  // includes their horizon and `recent`. A salvage can then return the pages to a recent closed
  // snapshot (R5).
  [[nodiscard]] std::optional<RetainedSnapshots> take_due_snapshots(const Snapshot& applied);

 private:
  struct WriterState {
    // Its age counts from the last heartbeat. The default value retains every version.
    SnapshotHold hold;
    // From this time on, the writer takes no snapshot without sending a heartbeat (S4).
    std::optional<MonotonicTime> unavailable_time;
    // The sender of the last heartbeat.
    ProcessId process = ProcessId::kNone;
    // This node has closed the connection since then.
    bool may_be_running = false;
  };
  // A slot and SnapshotHold::replaced_process.
  using HoldId = std::pair<Slot, ProcessId>;

  // Returns nothing if every hold has expired.
  [[nodiscard]] std::optional<RetainedSnapshots> find_retained_snapshots() const;

  NodeContext& context_;
  std::uint64_t silence_ticks_;
  Duration collection_delay_;
  std::optional<RetainedSnapshots> delayed_snapshots_;
  MonotonicTime due_time_;
  // An expired hold stays, because it tells a peer that restarts that nothing is to be retained.
  std::map<HoldId, WriterState> writers_;
};

}  // namespace quorate
