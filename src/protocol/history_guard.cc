#include "protocol/history_guard.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/checksum.h"
#include "base/probe.h"
#include "protocol/log_fetcher.h"
#include "protocol/page_bound.h"

namespace quorate {
namespace {

// Within the fault limit, this many replicas of a log have its forced restarts on disk.
constexpr std::size_t kMinCurrentDiskCount = kReplicaCount - kQuorum + 1;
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

std::optional<std::string> describe_discarded_entries(LogPositions held, const PageBound& bound,
                                                      std::span<const ForcedRestart> restarts) {
  for (const ForcedRestart& restart : restarts) {
    held = bound.raise_positions(held, restart);
  }
  std::vector<std::string> ranges;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    const auto restart = std::ranges::find_if(restarts, [&](const ForcedRestart& candidate) {
      return candidate.discards_entry(slot, held.at(slot));
    });
    if (restart == restarts.end()) continue;
    ranges.push_back(fmt::format("log {} through entry {} (kept: {})", slot, held.at(slot).index,
                                 restart->last_positions.at(slot).index));
  }
  if (ranges.empty()) return std::nullopt;
  return fmt::format("fenced: the disk holds later entries than a forced restart has kept: {}",
                     fmt::join(ranges, ", "));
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

void HistoryGuard::record_membership_source(NodeId sender, MembershipNotice notice) {
  // E5: the receiver of a forwarded notice needs the logs of several sources.
  const bool is_legacy_source =
      !notice.source && std::ranges::any_of(notice.histories, &LogHistory::lacks_epoch_id);
  if (notice.membership.version <= context_.get_placement().get_version() &&
      (storage_ != nullptr || !is_legacy_source)) {
    return;
  }
  notice.source = notice.source.value_or(sender);
  adopted_notice_ = std::move(notice);
}

std::optional<MembershipNotice> HistoryGuard::create_membership_notice() const {
  MembershipNotice notice{.membership = context_.get_placement().get_membership()};
  const MembershipVersion version = notice.membership.version;
  if (storage_ != nullptr && storage_->has_active_log()) return notice;
  // A writer or an empty node has no logs to compare, so it leaves that to the receiver.
  if (adopted_notice_ && adopted_notice_->membership.version == version) return adopted_notice_;
  if (storage_ == nullptr) return notice;
  notice.histories = storage_->get_log_histories(kUnconfirmedEpochCount);
  notice.received = get_received_histories();
  const bool lacks_logs =
      std::ranges::all_of(notice.histories, [](const auto& log) { return log.epochs.empty(); });
  // A drained node shows its history only once its page store has opened.
  if (lacks_logs && consumer_ == nullptr && version > kInitialMembershipVersion)
    return std::nullopt;
  return notice;
}

NodeSet HistoryGuard::get_recent_nodes(const TicksByNode& ticks) const {
  NodeSet nodes;
  for (const auto& [node, tick] : ticks) {
    nodes.set(get_node_index(node), context_.get_tick_count() - tick <= kRecentMessageTicks);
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
  if (entry.position.epoch == 0 || entry.position.epoch >= get_boundary_epoch()) {
    halt(HaltCause::kLostEntry,
         describe_lost_entry(entry, context_.get_placement().get_membership()));
  } else if (entry.witness == context_.get_self()) {
    // R6: the forced restart has chosen the history up to its boundary, so the witness is wrong.
    halt(HaltCause::kFenced,
         fmt::format("fenced: entry {} of epoch {} of log {} is of a history that a forced restart "
                     "has discarded",
                     entry.position.index, entry.position.epoch, entry.slot));
  }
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
  const auto* const membership = std::get_if<MembershipNotice>(&message);
  const NodeId source = membership == nullptr ? sender : membership->source.value_or(sender);
  if (const auto* const restarts = std::get_if<ForcedRestartNotice>(&message)) {
    handle_forced_restarts(sender, *restarts);
  } else if (packet.history_id != history_id_) {
    foreign_ticks_[sender] = context_.get_tick_count();
    send_forced_restarts(sender);
  } else if (histories != nullptr &&
             (storage_->has_conflict(*histories) ||
              (membership != nullptr && storage_->has_conflict(membership->received)))) {
    PROBE("history.refused_conflicting_disk");
    conflict_ticks_[source] = context_.get_tick_count();
  } else if (histories != nullptr && !admit_legacy_logs(source, message, *histories)) {
    unconfirmed_ticks_[source] = context_.get_tick_count();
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

// E5
bool HistoryGuard::admit_legacy_logs(NodeId sender, const Message& message,
                                     const LogHistories& histories) {
  unconfirmed_ticks_.erase(sender);
  const Placement& placement = context_.get_placement();
  if (histories.size() != kSlotCount || placement.get_version() == 0 || storage_->has_active_log())
    return true;
  storage_->record_matching_entries(sender, histories);
  legacy_logs_.record_histories(sender, histories);
  legacy_logs_.record_histories(context_.get_self(), get_latest_histories());
  const auto* const reply = std::get_if<RestartReply>(&message);
  const bool is_forced =
      std::ranges::max(get_held_positions().value_or(LogPositions())).epoch < get_boundary_epoch();
  return is_forced || (reply != nullptr && reply->is_active) ||
         !legacy_logs_.has_unconfirmed_entry(context_.get_self(), sender, placement);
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

ForcedRestartNotice::SenderState HistoryGuard::get_own_state() const {
  if (storage_ == nullptr) return SenderState::kWriter;
  if (storage_->has_active_log()) return SenderState::kActive;
  const bool lacks_logs =
      context_.get_placement().get_version() == 0 || get_held_positions() == LogPositions();
  return lacks_logs ? SenderState::kWithoutLogs : SenderState::kWithLogs;
}

void HistoryGuard::send_forced_restarts(NodeId destination) {
  std::uint64_t& next_tick = next_notice_ticks_[destination];
  if (destination == context_.get_self() || context_.get_tick_count() < next_tick) return;
  next_tick = context_.get_tick_count() + kTicksPerHeartbeat;
  context_.send(destination, ForcedRestartNotice{forced_restarts_, get_own_state()});
}

std::size_t HistoryGuard::count_holders(std::uint32_t history_id) const {
  return std::ranges::count_if(std::views::values(peer_notices_), [&](const PeerNotice& peer) {
    return peer.history_id == history_id && peer.state >= SenderState::kWithLogs;
  });
}

// R6: up to three disks that were salvaged in another cluster change no node of this one, unless
// four of its disks are foreign or lost.
void HistoryGuard::handle_forced_restarts(NodeId sender, const ForcedRestartNotice& notice) {
  const std::uint32_t history_id = compute_history_id(notice.list);
  peer_notices_[sender] = {history_id, notice.sender_state};
  // The sender may have a discarded membership, and so send this node nothing else.
  if (notice.list.restarts.size() < forced_restarts_.restarts.size()) send_forced_restarts(sender);
  if (notice.list.restarts.size() <= forced_restarts_.restarts.size()) return;
  const std::size_t holder_count = count_holders(history_id);
  bool is_confirmed = notice.sender_state == SenderState::kActive || holder_count >= kQuorum;
  if (const SenderState state = get_own_state(); state == SenderState::kWithoutLogs) {
    // A salvage has a single holder, from which the empty nodes need the membership.
    for (const NodeId node : context_.get_configured_nodes()) {
      send_forced_restarts(node);
    }
    const std::size_t empty_peer_count =
        std::ranges::count(std::views::values(peer_notices_), state, &PeerNotice::state);
    is_confirmed |= holder_count + empty_peer_count >= kMinCurrentDiskCount;
  } else if (state == SenderState::kWithLogs && holder_count >= kMinCurrentDiskCount &&
             !notice.list.restarts.back().is_foreign(storage_->get_secret_fingerprint())) {
    const std::optional<LogPositions> held = get_held_positions();
    is_confirmed |= held && !find_fence_reason(notice.list, *held, /*erases_entries=*/false);
  }
  if (is_confirmed) adopt_forced_restarts(notice.list);
}

void HistoryGuard::set_forced_restarts(ForcedRestartList list) {
  forced_restarts_ = std::move(list);
  history_id_ = compute_history_id(forced_restarts_);
  // Its histories may have entries that the restart discards.
  adopted_notice_.reset();
}

std::optional<std::string> HistoryGuard::find_fence_reason(const ForcedRestartList& list,
                                                           const LogPositions& held,
                                                           bool erases_entries) const {
  const std::vector<ForcedRestart>& own = forced_restarts_.restarts;
  const auto [first_replaced, first_new] = std::ranges::mismatch(own, list.restarts);
  if (std::optional<std::string> reason =
          describe_discarded_entries(held, storage_->get_page_bound(),
                                     {first_new, list.restarts.end() - (erases_entries ? 1 : 0)})) {
    return reason;
  }
  // Of two concurrent restarts, one that has led to no entry can be replaced.
  if (context_.get_placement().get_version() > first_new->membership_version ||
      (first_replaced != own.end() &&
       std::ranges::max(held).epoch > first_replaced->boundary_epoch)) {
    return "fenced: the disk holds a membership or a restart that a forced restart has discarded";
  }
  return std::nullopt;
}

bool HistoryGuard::adopt_forced_restarts(const ForcedRestartList& list, bool erases_entries) {
  const std::vector<ForcedRestart>& own = forced_restarts_.restarts;
  if (list.restarts.size() <= own.size()) return list.restarts == own;
  // A participant can get list from a faster one, and fence itself, before it is told to erase.
  const auto is_fenced_by_list = [&] {
    const std::optional<LogPositions> held = get_held_positions();
    return held && halt_->description == find_fence_reason(list, *held, /*erases_entries=*/false);
  };
  if (halt_ && halt_->cause != HaltCause::kLostEntry && !(erases_entries && is_fenced_by_list()))
    return false;
  if (storage_ == nullptr) {
    const ForcedRestart& first_new = *std::ranges::mismatch(own, list.restarts).in2;
    if (context_.get_placement().get_version() > first_new.membership_version ||
        get_received_positions() != LogPositions()) {
      halt(HaltCause::kStaleProcess, "the process is older than a forced restart");
      return false;
    }
    set_forced_restarts(list);
    return true;
  }

  const std::optional<LogPositions> held = get_held_positions();
  if (!held) return false;
  if (std::optional<std::string> reason = find_fence_reason(list, *held, erases_entries)) {
    PROBE("history.fenced_disk");
    halt(HaltCause::kFenced, std::move(*reason));
    return false;
  }
  PROBE("history.adopted_forced_restart");
  spdlog::warn("adopted forced restart {}", list.restarts.size());
  halt_.reset();
  set_forced_restarts(list);
  storage_->handle_forced_restart();
  return true;
}

void HistoryGuard::check_page_store(const LogPositions& checkpointed) {
  if (auto reason = describe_discarded_entries(checkpointed, storage_->get_page_bound(),
                                               forced_restarts_.restarts)) {
    halt(HaltCause::kFenced, std::move(*reason));
  }
}

}  // namespace quorate
