#include "writer/writer.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include "base/overloaded.h"
#include "base/probe.h"

namespace quorate {
namespace {

constexpr Duration kMaxStaleness = std::chrono::seconds(1);
// Storage keeps old page versions for snapshots up to this age.
constexpr Duration kMaxSnapshotAge = std::chrono::minutes(30);
// While this many entries are in flight, winners accumulate into a larger one.
constexpr std::size_t kMaxPendingEntryCount = 8;
constexpr std::size_t kEntryBytes = std::size_t{4} << 20U;

NodeId find_writer(const Topology& topology, Slot slot) {
  const auto node = std::ranges::find(topology.nodes, slot, &NodeInfo::slot);
  CHECK(node != topology.nodes.end());
  return node->id;
}

}  // namespace

Writer::Writer(const Topology& topology, Slot slot, std::size_t cache_bytes, EventLoop& loop,
               Network& network, Observer& observer)
    : slot_(slot),
      network_(network),
      observer_(observer),
      context_(topology, find_writer(topology, slot), loop, network,
               [this] { handle_membership_change(); }),
      ranking_(context_),
      cache_(loop, cache_bytes, snapshots_),
      page_fetcher_(context_, ranking_, cache_),
      applier_(context_, ranking_, *this),
      watcher_(context_, applier_),
      sync_(context_, ranking_, applier_, [this] { handle_sync_completion(); }),
      speculations_(context_, cache_, undecided_),
      votes_(context_, batch_timer_, slot, applier_, undecided_,
             [this](bool is_urgent) { handle_vote_change(is_urgent); }),
      appender_(context_, batch_timer_, slot),
      election_(context_, slot, EntryKind::kOpenMarker,
                [this](const EntryHeader& marker) { handle_election(marker); }),
      append_winners_(batch_timer_, [this] { append_winners(); }),
      last_available_time_(loop.get_time()) {}

void Writer::start() {
  network_.set_receiver(*this);
  context_.start_ticking([this] { tick(); });
}

std::string Writer::get_writer_name(std::optional<Slot> slot) const {
  for (const Member& member : context_.get_placement().get_membership().members) {
    if (slot && member.info.slot == slot) return member.info.name;
  }
  return {};
}

bool Writer::is_available() const {
  return phase_ == Phase::kOpen && applier_.is_consistent() &&
         sync_.get_staleness() <= kMaxStaleness;
}

void Writer::handle_message(NodeId sender, std::string_view encoded) {
  std::optional<Message> message = context_.receive(sender, encoded);
  if (!message) return;
  std::visit(Overloaded{[&](VoteReply& reply) { votes_.handle(sender, reply); },
                        [&](LogStatusReport& report) { handle_status(sender, report); },
                        [&](ChosenEntry& chosen) {
                          applier_.offer_entry(chosen.slot, std::move(chosen.entry));
                        },
                        [&](FetchReply& reply) { applier_.get_fetcher().handle(std::move(reply)); },
                        [&](SyncReply& reply) { sync_.handle(sender, reply); },
                        [&](PageReply& reply) { page_fetcher_.handle(sender, reply); },
                        [&](TurnNotice& notice) {
                          if (notice.attempt) {
                            watcher_.watch_attempt(notice.author, *notice.attempt);
                          }
                          observer_.handle(sender, notice);
                        },
                        [&](WatchReply& reply) { watcher_.handle(sender, std::move(reply)); },
                        [&](RivalAbortNotice& notice) {
                          speculations_.handle(notice);
                          check_speculative_attempts();
                        },
                        [&](MemberStatus& status) { observer_.handle(sender, std::move(status)); },
                        [&](EpochReply& reply) { election_.handle(sender, reply); },
                        [&](FenceRequest& request) {
                          if (phase_ != Phase::kOpen) return;
                          context_.send(sender, FenceReply{request.replica, slot_, get_epoch(),
                                                           votes_.create_fence()});
                        },
                        [](auto& /*message_for_storage*/) {}},
             *message);
}

void Writer::handle_membership_change() {
  sync_.handle_membership_change();
  appender_.handle_membership_change();
  votes_.handle_membership_change();
  speculations_.abort_all();
  // A promoted replica waits for an entry of this version (M4).
  needs_entry_ = true;
  append_winners_.request(/*is_urgent=*/true);
}

void Writer::handle_status(NodeId sender, const LogStatusReport& report) {
  for (LogEntry& entry : appender_.handle(sender, report)) {
    applier_.offer_entry(slot_, std::move(entry));
  }
  if (report.status.promised_epoch > get_epoch()) lose_epoch();
  election_.handle(sender, report);
}

void Writer::tick() {
  if (context_.is_heartbeat_tick() && !context_.is_member()) {
    context_.send_status({.info = context_.get_info()});
  }
  sync_.tick();
  // A writer that cannot hear a quorum lets its epoch be closed, which releases its votes.
  if (sync_.has_quorum()) {
    if (phase_ == Phase::kElecting) {
      election_.start();
    } else if (context_.is_heartbeat_tick()) {
      send_heartbeat();
    }
  }
  election_.tick();
  speculations_.tick();
  check_speculative_attempts();
  votes_.tick(sync_.has_quorum());
  appender_.tick();
  // Votes need no disk, so attempts still win, and would wait for as long as the log has no quorum.
  if (appender_.get_pending_count() == kMaxPendingEntryCount && appender_.is_overdue()) {
    votes_.abort_if([](const Attempt&) { return AbortReason{.cause = AbortCause::kNoQuorum}; });
  }
  // Replicas release the votes of lost abort notices, and pass fences, by the low-water mark.
  if (votes_.get_low_water_mark() > appender_.get_last_header().low_water_mark &&
      appender_.get_pending_count() == 0) {
    needs_entry_ = true;
    append_winners_.request(/*is_urgent=*/true);
  }
  if (is_available()) last_available_time_ = context_.get_time();
  progress_waiters_.notify_all();
  observer_.tick();
}

void Writer::send_heartbeat() {
  const Snapshot* const oldest = snapshots_.find_oldest(context_.get_time() - kMaxSnapshotAge);
  context_.send(
      context_.get_placement().get_storage_nodes(),
      Heartbeat{.slot = slot_,
                .owner = context_.get_process(),
                .epoch = get_epoch(),
                .oldest_snapshot = oldest != nullptr ? *oldest : applier_.get_snapshot()});
}

// --- Epochs ---

void Writer::handle_election(const EntryHeader& marker) {
  phase_ = Phase::kSyncing;
  marker_ = marker;
  opening_round_ = sync_.request_round();
  send_heartbeat();
}

void Writer::handle_sync_completion() {
  if (phase_ == Phase::kSyncing && sync_.is_complete(opening_round_)) {
    if (applier_.get_applied(slot_).position.epoch > get_epoch()) {
      lose_epoch();
      return;
    }
    spdlog::info("slot {}: opened epoch {}", slot_, get_epoch());
    phase_ = Phase::kOpen;
    applier_.require_history();
    votes_.start_epoch(get_epoch());
    appender_.start_epoch(marker_);
    next_page_number_ = std::max(next_page_number_, marker_.next_page_number);
    // The marker does not show which schema changes this writer has applied.
    needs_entry_ = true;
    append_winners_.request(/*is_urgent=*/true);
  }
  observer_.handle_sync_completion();
  progress_waiters_.notify_all();
}

void Writer::lose_epoch() {
  if (std::exchange(phase_, Phase::kElecting) == Phase::kElecting) return;
  PROBE("writer.lost_epoch");
  spdlog::warn("slot {}: lost epoch {}", slot_, get_epoch());
  abort_all();
  appender_.end_epoch();
  undecided_.clear();
}

void Writer::abort_all() {
  ++recovery_count_;
  speculations_.abort_all();
  votes_.abort_if(
      [](const Attempt&) { return AbortReason{.cause = AbortCause::kWriterRecovered}; });
}

void Writer::check_speculative_attempts() {
  if (!speculations_.take_has_settled()) return;
  votes_.abort_if([&](const Attempt& attempt) -> std::optional<AbortReason> {
    if (!speculations_.has_stale_read(attempt)) return std::nullopt;
    PROBE("speculation.stale_read");
    return AbortReason{.cause = AbortCause::kPredecessorAborted};
  });
  handle_vote_change(true);
}

// --- Appending ---

void Writer::handle_vote_change(bool is_urgent) {
  observer_.handle_page_changes();
  append_winners_.request(is_urgent);
}

void Writer::append_winners() {
  while (phase_ == Phase::kOpen && applier_.is_consistent() &&
         appender_.get_pending_count() < kMaxPendingEntryCount) {
    std::vector<AttemptRef> winners = votes_.take_winners(kEntryBytes);
    if (!std::exchange(needs_entry_, false) && winners.empty()) return;
    appender_.append({.kind = EntryKind::kCommit,
                      .dependencies = applier_.get_snapshot(),
                      .low_water_mark = votes_.get_low_water_mark(),
                      .next_page_number = next_page_number_},
                     std::move(winners));
    // They can share the entry's frame.
    votes_.flush();
  }
}

// --- Applying ---

void Writer::apply_entry(Slot slot, LogEntry& entry) {
  ++applied_count_;
  const EntryId origin{.slot = slot, .index = entry.header.position.index};
  std::optional<std::vector<AttemptRef>> own_attempts;
  if (slot == slot_) {
    if (entry.header.position.epoch > get_epoch()) lose_epoch();
    own_attempts = appender_.resolve(entry);
  }
  if (own_attempts) {
    apply_own_attempts(origin, *own_attempts);
  } else {
    apply_foreign_attempts(origin, entry.attempts);
  }
  if (!entry.header.altered_trees.empty()) apply_schema_change(entry.header.altered_trees);
  if (entry.attempts.empty()) progress_waiters_.notify_all();
}

// Each loop depends on the loads of the one before, and its own cache misses overlap.
void Writer::prefetch_own_attempts(const std::vector<AttemptRef>& attempts) const {
  for (const AttemptRef& attempt : attempts) {
    attempt->on_settled.prefetch();
    for (const PageAccess& access : attempt->pages) {
      undecided_.prefetch(access.page);
      cache_.prefetch(access.page);
      __builtin_prefetch(access.base_image.get());
      __builtin_prefetch(access.image.get());
    }
  }
  for (const AttemptRef& attempt : attempts) {
    for (const PageAccess& access : attempt->pages) {
      if (access.image) access.image->prefetch_heap_header();
    }
  }
}

void Writer::apply_own_attempts(EntryId origin, const std::vector<AttemptRef>& attempts) {
  prefetch_own_attempts(attempts);
  for (const AttemptRef& attempt : attempts) {
    PROBE("commit.committed_attempt");
    undecided_.remove(*attempt);
    for (PageAccess& access : attempt->pages) {
      if (access.kind != RecordKind::kWrite) continue;
      access.base_image.reset();
      // After a skip, the cache stays empty until the applied state is consistent.
      cache_.apply(access.to_record(), origin, applier_.is_consistent() ? access.image : nullptr);
    }
    attempt->settle(AttemptState::kCommitted);
  }
}

void Writer::apply_foreign_attempts(EntryId origin, std::string_view encoded_attempts) {
  bool has_conflict = false;
  bool has_lost_entry = false;
  for_each_record_batch(encoded_attempts, [&](std::span<const Record> records) {
    for (const Record& record : records) {
      undecided_.prefetch(record.page);
    }
    cache_.prefetch(records);
    for (const Record& record : records) {
      cache_.apply(record, origin, nullptr);
      if (speculations_.absorb(record)) continue;
      for (const auto& [own, access] : undecided_.find_accesses(record.page)) {
        if (own->state == AttemptState::kVoting) {
          has_conflict = true;  // W7
          if (!own->abort_reason) own->abort_reason = {.page = record.page, .rival = origin.slot};
        } else if (access->kind == RecordKind::kWrite) {
          // The replicas released the votes of an appended attempt without logging it.
          has_lost_entry = true;
        }
      }
    }
  });
  check_speculative_attempts();
  if (has_conflict) votes_.abort_marked();
  if (has_lost_entry) lose_epoch();
}

void Writer::apply_schema_change(const std::vector<TreeId>& trees) {
  schema_.record_change(trees);
  const absl::flat_hash_set<TreeId> altered(trees.begin(), trees.end());
  votes_.abort_if([&](const Attempt& attempt) -> std::optional<AbortReason> {
    const auto is_altered = [&](const PageAccess& access) { return altered.contains(access.tree); };
    // A speculation may have shown it rows written under the new definition.
    if (std::ranges::none_of(attempt.pages, is_altered) && attempt.speculative_reads.empty()) {
      return std::nullopt;
    }
    PROBE("commit.aborted_by_schema_change");
    return AbortReason{.cause = AbortCause::kSchemaChanged};
  });
  needs_entry_ = true;
}

void Writer::skip_entries(Slot slot, const EntryHeader& header) {
  ++applied_count_;
  cache_.clear();
  page_fetcher_.detach_loads();
  schema_.record_unknown_changes();
  abort_all();
  needs_entry_ = true;
  if (slot == slot_) {
    for (const AttemptRef& attempt : appender_.resolve_skipped(header)) {
      undecided_.remove(*attempt);
    }
  }
  // The skipped entries may have overwritten the pages of an appended attempt, which would show
  // that the epoch has ended. A new epoch settles every appended attempt first.
  if (appender_.get_pending_count() > 0 || (slot == slot_ && header.position.epoch > get_epoch())) {
    lose_epoch();
  }
}

void Writer::handle_progress() {
  sync_.complete_rounds();
  handle_vote_change(false);
}

bool Writer::is_acknowledged_by_all(EntryId entry) const {
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    const EntryHeader& header = applier_.get_applied(slot);
    if (header.kind != EntryKind::kCloseMarker && !header.dependencies.includes(entry)) {
      return false;
    }
  }
  return applier_.is_consistent();
}

}  // namespace quorate
