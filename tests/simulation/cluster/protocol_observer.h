#pragma once

#include <array>
#include <map>
#include <set>
#include <vector>

#include "protocol/placement.h"
#include "tests/simulation/cluster/envelope.h"
#include "tests/simulation/cluster/page_oracle.h"

namespace quorate::simulation {

// Reconstructs the logs from the messages on the wire, and fails a CHECK when two nodes contradict
// each other. It knows the invariants that the protocol's rules exist for, not the rules.
class ProtocolObserver {
 public:
  ProtocolObserver(const Scheduler& scheduler, Duration silent_writer_timeout)
      : pages_(scheduler, silent_writer_timeout) {}

  void observe(const Envelope& envelope);

  // Checks every page that a replica has served. Requires that all of them are known to be chosen.
  void check_served_pages() const { pages_.check_replies(); }
  [[nodiscard]] const PageOracle& get_pages() const { return pages_; }
  PageOracle& get_pages() { return pages_; }

  // Returns the entries that some node has treated as chosen.
  [[nodiscard]] Snapshot get_chosen_snapshot() const;
  [[nodiscard]] const std::vector<const LogEntry*>& get_chosen_entries(Slot slot) const {
    return logs_.at(slot).chosen;
  }
  [[nodiscard]] EntryHeader get_last_chosen_header(Slot slot) const;
  // Returns whether those entries include their dependencies. They may not for a while, because a
  // claimant evaluates L3 for a rival's entry and tells nobody.
  [[nodiscard]] bool is_chosen_snapshot_closed() const;

  // Returns the highest epoch of slot for which a grant was requested.
  [[nodiscard]] Epoch get_highest_epoch(Slot slot) const { return logs_.at(slot).highest_epoch; }

  // Returns the chosen position in the latest status that replica has sent.
  [[nodiscard]] LogPosition get_reported_position(Slot slot, NodeId replica) const {
    return logs_.at(slot).reported_positions.get_value(replica);
  }

 private:
  struct AppendedEntry {
    NodeId appender{};
    LogPosition previous;
    LogEntry entry;
  };

  struct Log {
    std::map<LogPosition, AppendedEntry> appended;
    // The entry with index i is at i - 1.
    std::vector<const LogEntry*> chosen;
    // Each is either chosen or aborted, for ever.
    std::map<AttemptId, bool> is_attempt_chosen;
    // Only spills and no-ops request votes with priority zero.
    std::set<AttemptId> zero_priority_attempts;
    Epoch highest_epoch = 0;
    NodeArray<LogPosition> reported_positions;
  };

  void record_append(NodeId sender, const AppendRequest& request);
  void check_copy(Slot slot, const LogEntry& entry, bool may_omit_segments = false) const;
  // Fails a CHECK if entry omits the redo of a record that is neither in a spill nor a new page of
  // a bulk load.
  [[nodiscard]] LogEntry restore_omitted_redo(Slot slot, const LogEntry& entry) const;
  void record_chosen(Slot slot, LogPosition position);
  void add_chosen_entry(Slot slot, const LogEntry& entry);
  void record_fate(Slot slot, AttemptId attempt, bool is_chosen);

  std::array<Log, kSlotCount> logs_;
  PageOracle pages_;
};

}  // namespace quorate::simulation
