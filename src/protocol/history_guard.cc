#include "protocol/history_guard.h"

#include <spdlog/spdlog.h>

#include "base/checksum.h"
#include "base/probe.h"
#include "protocol/log_fetcher.h"

namespace quorate {
namespace {

constexpr std::size_t kUnconfirmedEpochCount = 64;
// A node counts as foreign or conflicting for this long. No decision depends on it.
constexpr std::uint64_t kRecentMessageTicks = 25;

std::uint32_t compute_history_id(const ForcedRestartList& list) {
  return list.restarts.empty() ? 0 : compute_checksum(encode(list)) | 1U;
}

// These are the messages by which a node that has just started can change its peers.
const LogHistories* find_histories(const Message& message) {
  if (const auto* const request = std::get_if<RestartRequest>(&message)) return &request->histories;
  if (const auto* const reply = std::get_if<RestartReply>(&message)) return &reply->histories;
  const auto* const notice = std::get_if<MembershipNotice>(&message);
  return notice == nullptr ? nullptr : &notice->histories;
}

}  // namespace

std::string describe_lost_entry(const AppliedEntry& entry, const Membership& membership) {
  // The origin of a page version has no epoch.
  const std::string epoch =
      entry.position.epoch == 0 ? "" : fmt::format(" of epoch {}", entry.position.epoch);
  const Member* const witness = membership.find_member(entry.witness);
  return fmt::format(
      "commits are lost: the replicas of log {} lack entry {}{}, which {} has applied", entry.slot,
      entry.position.index, epoch,
      witness != nullptr ? witness->info.name
                         : fmt::format("node {}", get_node_index(entry.witness)));
}

Epoch HistoryGuard::get_boundary_epoch() const {
  return forced_restarts_.restarts.empty() ? 0 : forced_restarts_.restarts.back().boundary_epoch;
}

LogPositions HistoryGuard::get_received_positions() const {
  LogPositions positions;
  for (Slot slot = 0; consumer_ != nullptr && slot < kSlotCount; ++slot) {
    positions.at(slot) = consumer_->get_received(slot);
  }
  return positions;
}

LogHistories HistoryGuard::get_received_histories() const {
  LogHistories histories;
  for (Slot slot = 0; consumer_ != nullptr && slot < kSlotCount; ++slot) {
    histories.push_back(consumer_->get_received_history(slot));
  }
  return histories;
}

LogHistories HistoryGuard::get_unconfirmed_histories() const {
  if (storage_ == nullptr || storage_->has_active_log()) return {};
  return storage_->get_log_histories(kUnconfirmedEpochCount);
}

NodeSet HistoryGuard::get_recent_nodes(const TicksByNode& ticks) const {
  NodeSet nodes;
  for (const auto& [node, tick] : ticks) {
    nodes[get_node_index(node)] = context_.get_tick_count() - tick <= kRecentMessageTicks;
  }
  return nodes;
}

std::optional<LogPositions> HistoryGuard::get_held_positions() const {
  std::optional<LogPositions> held = storage_->get_stored_positions();
  if (held)
    std::ranges::transform(*held, get_received_positions(), held->begin(), std::ranges::max);
  return held;
}

void HistoryGuard::halt(HaltCause cause, std::string description) {
  if (halt_ && halt_->cause >= cause) return;
  spdlog::error("this node has stopped taking part in the cluster: {}", description);
  halt_ = {cause, std::move(description)};
}

void HistoryGuard::halt_for_lost_entry(const AppliedEntry& entry) {
  halt(HaltCause::kLostEntry,
       describe_lost_entry(entry, context_.get_placement().get_membership()));
}

void HistoryGuard::report_lost_entry(Slot slot, LogPosition position) {
  report_lost_entry({context_.get_self(), slot, position});
}

void HistoryGuard::report_lost_entry(const AppliedEntry& entry) {
  PROBE("history.found_lost_entry");
  halt_for_lost_entry(entry);
  if (entry.witness != context_.get_self()) context_.send(entry.witness, LostEntryNotice{entry});
  context_.send(context_.get_placement().get_storage_nodes(), LostEntryNotice{entry});
}

// A witness keeps probing the logs, so that it also halts the replicas that restart unrepaired.
bool HistoryGuard::permits_sending(const Message& message) const {
  return !halt_ || (halt_->cause == HaltCause::kLostEntry &&
                    (std::holds_alternative<SyncRequest>(message) ||
                     std::holds_alternative<LostEntryNotice>(message)));
}

bool HistoryGuard::admit_packet(NodeId sender, const Packet& packet) {
  const Message& message = packet.message;
  const LogHistories* const histories = storage_ == nullptr ? nullptr : find_histories(message);
  if (const auto* const restarts = std::get_if<ForcedRestartNotice>(&message)) {
    handle_forced_restarts(sender, *restarts);
  } else if (packet.history_id != history_id_) {
    foreign_ticks_[sender] = context_.get_tick_count();
    send_forced_restarts(sender);
  } else if (histories != nullptr && storage_->has_conflict(*histories)) {
    PROBE("history.refused_conflicting_disk");
    conflict_ticks_[sender] = context_.get_tick_count();
  } else if (const auto* const loss = std::get_if<LostEntryNotice>(&message)) {
    // A witness with another membership has asked other replicas.
    if (packet.membership != context_.get_placement().get_id()) return false;
    halt_for_lost_entry(loss->entry);
  } else if (const auto* const notice = std::get_if<TickCountNotice>(&message)) {
    if (notice->process == context_.get_process() &&
        notice->tick_count > context_.get_tick_count()) {
      halt(HaltCause::kStaleProcess, "the process was resumed from a snapshot of its memory");
    }
  } else {
    if (const auto* const request = std::get_if<SyncRequest>(&message)) {
      check_tick_count(sender, *request);
    }
    return !halt_ || std::holds_alternative<SyncReply>(message);
  }
  return false;
}

// Only the sender can tell a reordered request from one that it sent after going back in time.
void HistoryGuard::check_tick_count(NodeId sender, const SyncRequest& request) {
  TickCountNotice& highest = peer_tick_counts_[sender];
  if (request.sender == highest.process && request.tick_count < highest.tick_count) {
    context_.send(sender, highest);
  } else {
    highest = {request.sender, request.tick_count};
  }
}

void HistoryGuard::send_forced_restarts(NodeId destination) {
  std::uint64_t& next_tick = next_notice_ticks_[destination];
  if (history_id_ == 0 || context_.get_tick_count() < next_tick) return;
  next_tick = context_.get_tick_count() + kTicksPerHeartbeat;
  context_.send(destination, ForcedRestartNotice{forced_restarts_, storage_ != nullptr &&
                                                                       storage_->has_active_log()});
}

// R6: a few disks that were salvaged in another cluster can neither become active nor form a
// quorum.
void HistoryGuard::handle_forced_restarts(NodeId sender, const ForcedRestartNotice& notice) {
  const std::uint32_t history_id = peer_history_ids_[sender] = compute_history_id(notice.list);
  const std::size_t sender_count = std::ranges::count_if(
      peer_history_ids_, [&](const auto& peer) { return peer.second == history_id; });
  const bool lacks_logs = storage_ != nullptr && (context_.get_placement().get_version() == 0 ||
                                                  get_held_positions() == LogPositions());
  if (notice.is_active || lacks_logs || sender_count >= kQuorum) adopt_forced_restarts(notice.list);
}

void HistoryGuard::set_forced_restarts(ForcedRestartList list) {
  forced_restarts_ = std::move(list);
  history_id_ = compute_history_id(forced_restarts_);
}

bool HistoryGuard::adopt_forced_restarts(const ForcedRestartList& list, bool erases_entries) {
  const std::vector<ForcedRestart>& own = forced_restarts_.restarts;
  if (list.restarts.size() <= own.size()) return list.restarts == own;
  if (halt_ && halt_->cause != HaltCause::kLostEntry) return false;
  const auto [conflicting_writer, first_new] = std::ranges::mismatch(own, list.restarts);
  const bool has_discarded_membership =
      context_.get_placement().get_version() > first_new->membership_version;
  if (storage_ == nullptr) {
    if (has_discarded_membership || get_received_positions() != LogPositions()) {
      halt(HaltCause::kStaleProcess, "the process is older than a forced restart");
      return false;
    }
    set_forced_restarts(list);
    return true;
  }

  const std::optional<LogPositions> held = get_held_positions();
  if (!held) return false;
  if (fence_if_discarded(*held, {first_new, list.restarts.end() - (erases_entries ? 1 : 0)}))
    return false;
  // Of two concurrent restarts, one that has led to no entry can be replaced.
  if (has_discarded_membership ||
      (conflicting_writer != own.end() &&
       std::ranges::max(*held).epoch > conflicting_writer->boundary_epoch)) {
    halt(HaltCause::kFenced,
         "fenced: the disk holds a membership or a restart that a forced restart has discarded");
    return false;
  }
  PROBE("history.adopted_forced_restart");
  spdlog::warn("adopted forced restart {}", list.restarts.size());
  halt_.reset();
  set_forced_restarts(list);
  storage_->handle_forced_restart();
  return true;
}

bool HistoryGuard::fence_if_discarded(const LogPositions& held,
                                      std::span<const ForcedRestart> restarts) {
  std::vector<std::string> ranges;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    const auto restart = std::ranges::find_if(restarts, [&](const ForcedRestart& candidate) {
      return candidate.discards_entry(slot, held.at(slot));
    });
    if (restart == restarts.end()) continue;
    ranges.push_back(fmt::format("log {} through entry {} (kept: {})", slot, held.at(slot).index,
                                 restart->last_positions.at(slot).index));
  }
  if (ranges.empty()) return false;
  PROBE("history.fenced_disk");
  halt(HaltCause::kFenced,
       fmt::format("fenced: the disk holds later entries than a forced restart has kept: {}",
                   fmt::join(ranges, ", ")));
  return true;
}

}  // namespace quorate
