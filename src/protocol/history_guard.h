#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>

#include "protocol/legacy_log_check.h"
#include "protocol/messages.h"
#include "protocol/placement.h"
#include "runtime/event_loop.h"

namespace quorate {

class LogConsumer;
class NodeContext;
struct PageBound;

enum class HaltCause : std::uint8_t {
  // E2: the logs lack an entry that some node has applied.
  kLostEntry,
  // R6: the disk holds entries that a forced restart has discarded.
  kFenced,
  // E3, R6: the process's memory is out of date. A new process can take part.
  kStaleProcess,
};

// Why a process no longer takes part in the cluster.
struct Halt {
  HaltCause cause = HaltCause::kLostEntry;
  std::string description;
};

// Returns the text with which entry is reported as lost.
[[nodiscard]] std::string describe_lost_entry(const AppliedEntry& entry,
                                              const Membership& membership);

// Keeps apart the nodes whose histories of the logs differ, which happens only beyond the fault
// limit (E2 to E5) or by a forced restart (R6). Every message of a node passes through it.
class HistoryGuard {
 public:
  // The disk of a storage node.
  class Storage {
   public:
    virtual ~Storage() = default;
    // Returns the last entries in the WAL or the page store, or nothing until both are open.
    [[nodiscard]] virtual std::optional<LogPositions> get_stored_positions() const = 0;
    [[nodiscard]] virtual const PageBound& get_page_bound() const = 0;
    // Returns LogHistory::get_suffix of each log.
    [[nodiscard]] virtual LogHistories get_log_histories(std::size_t chosen_epoch_count) const = 0;
    // Returns the last entry of each log that the page store has checkpointed.
    [[nodiscard]] virtual LogHistories get_checkpointed_histories() const = 0;
    // Returns whether a log replica was found empty or damaged, and has not recovered since (R4).
    // The successor of a retired node does not count.
    [[nodiscard]] virtual bool has_lost_log() const = 0;
    // Returns nullptr if the node does not hold the log.
    [[nodiscard]] virtual const LogHistory* find_log_history(Slot slot) const = 0;
    // Returns whether one of histories conflicts with the node's log.
    [[nodiscard]] virtual bool has_conflict(const LogHistories& histories) const = 0;
    // Maintains LogHistory::matching_nodes. Requires one history for each slot.
    virtual void record_matching_entries(NodeId sender, const LogHistories& histories) = 0;
    [[nodiscard]] virtual bool has_active_log() const = 0;
    // See ForcedRestart::is_foreign.
    [[nodiscard]] virtual std::uint32_t get_secret_fingerprint() const = 0;
    // The guard has adopted further forced restarts.
    virtual void handle_forced_restart() = 0;
    // See ReplicaQuarantine::adopt_when_safe.
    virtual void adopt_when_safe(const Membership& next, Task adopt) = 0;
  };

  explicit HistoryGuard(NodeContext& context) : context_(context) {}

  void attach_storage(Storage& storage) { storage_ = &storage; }
  // Returns nullptr at a writer.
  [[nodiscard]] const Storage* find_storage() const { return storage_; }
  [[nodiscard]] Storage* find_storage() { return storage_; }
  void attach_consumer(const LogConsumer& consumer) { consumer_ = &consumer; }
  // Takes list without any check, as when it comes from the node's own WAL.
  void set_forced_restarts(ForcedRestartList list);

  [[nodiscard]] const std::optional<Halt>& get_halt() const { return halt_; }
  [[nodiscard]] bool is_halted_by(HaltCause cause) const { return halt_ && halt_->cause == cause; }
  [[nodiscard]] const ForcedRestartList& get_forced_restarts() const { return forced_restarts_; }
  // Returns a checksum of the forced restarts, which is 0 if there are none.
  [[nodiscard]] std::uint32_t get_history_id() const { return history_id_; }
  // Returns that of the latest forced restart, or 0.
  [[nodiscard]] Epoch get_boundary_epoch() const;

  // Returns the last chosen entries that the node has received.
  [[nodiscard]] LogPositions get_received_positions() const;
  [[nodiscard]] LogHistories get_received_histories() const;
  // Returns the latest epochs of a storage node's logs.
  [[nodiscard]] LogHistories get_latest_histories() const {
    return storage_->get_log_histories(/*chosen_epoch_count=*/1);
  }
  // Returns nullptr if the node does not hold the log.
  [[nodiscard]] const LogHistory* find_log_history(Slot slot) const {
    return storage_ == nullptr ? nullptr : storage_->find_log_history(slot);
  }
  // Requires that the node has the membership of notice, or is about to adopt it.
  void record_membership_source(NodeId sender, MembershipNotice notice);
  // Returns the node's membership with the histories of the disk that it came from, unless an
  // active log replica has confirmed it. Returns nothing while those are unknown.
  [[nodiscard]] std::optional<MembershipNotice> create_membership_notice() const;
  // These return the nodes whose recent messages have shown other forced restarts, or conflicting
  // logs.
  [[nodiscard]] NodeSet get_foreign_nodes() const { return get_recent_nodes(foreign_ticks_); }
  [[nodiscard]] NodeSet get_conflicting_nodes() const { return get_recent_nodes(conflict_ticks_); }
  // Returns the nodes whose last message E5 has dropped.
  [[nodiscard]] NodeSet get_unconfirmed_nodes() const {
    return get_recent_nodes(unconfirmed_ticks_);
  }
  // Returns the last entries that a storage node has received or stored, once that is known.
  [[nodiscard]] std::optional<LogPositions> get_held_positions() const;

  // Halts this node and the storage nodes, because the log lacks an entry that this node has.
  void report_lost_entry(Slot slot, LogPosition position);
  // The same for an entry that another node may have applied. It halts too.
  void report_lost_entry(const AppliedEntry& entry);
  void halt(HaltCause cause, std::string description);

  // The entries that have written the pages of a store that has lost its checkpoint.
  void record_page_origins(const Snapshot& origins) { page_origins_.unite(origins); }
  [[nodiscard]] const Snapshot& get_page_origins() const { return page_origins_; }

  // Returns whether the node now has list. Halts it if it holds what a new restart discards. With
  // erases_entries, the storage instead erases the entries that the last restart discards.
  bool adopt_forced_restarts(const ForcedRestartList& list, bool erases_entries = false);
  // Halts the node if its page store holds what a forced restart in its WAL has discarded.
  void check_page_store(const LogPositions& checkpointed);

  [[nodiscard]] bool permits_sending(const Message& message) const;
  // Returns false for a packet that the guard has handled, or that the node must ignore.
  bool admit_packet(NodeId sender, const Packet& packet);

 private:
  using TicksByNode = std::map<NodeId, std::uint64_t>;
  using SenderState = ForcedRestartNotice::SenderState;

  struct PeerNotice {
    std::uint32_t history_id = 0;
    SenderState state = SenderState::kWriter;
  };

  [[nodiscard]] NodeSet get_recent_nodes(const TicksByNode& ticks) const;
  [[nodiscard]] SenderState get_own_state() const;
  // Returns the number of storage nodes with logs whose last notice had history_id.
  [[nodiscard]] std::size_t count_holders(std::uint32_t history_id) const;
  // Returns why a storage node whose last entries are `held` cannot adopt the longer `list`.
  [[nodiscard]] std::optional<std::string> find_fence_reason(const ForcedRestartList& list,
                                                             const LogPositions& held,
                                                             bool erases_entries) const;
  bool admit_legacy_logs(NodeId sender, const Message& message, const LogHistories& histories);
  void handle_forced_restarts(NodeId sender, const ForcedRestartNotice& notice);
  void halt_for_lost_entry(const AppliedEntry& entry);
  void send_forced_restarts(NodeId destination);
  void check_tick_count(NodeId sender, const SyncRequest& request);

  NodeContext& context_;
  // Null at a writer.
  Storage* storage_ = nullptr;
  const LogConsumer* consumer_ = nullptr;
  std::optional<Halt> halt_;
  Snapshot page_origins_;
  std::optional<MembershipNotice> adopted_notice_;
  ForcedRestartList forced_restarts_;
  std::uint32_t history_id_ = 0;
  // Per node, when the forced restarts may be sent to it again.
  TicksByNode next_notice_ticks_;
  // Per node, its last message with other forced restarts, and with conflicting logs.
  TicksByNode foreign_ticks_;
  TicksByNode conflict_ticks_;
  LegacyLogCheck legacy_logs_;
  TicksByNode unconfirmed_ticks_;
  // Per node, its last ForcedRestartNotice.
  std::map<NodeId, PeerNotice> peer_notices_;
  // Per node, the highest tick count that its latest process has sent.
  std::map<NodeId, TickCountNotice> peer_tick_counts_;
};

}  // namespace quorate
