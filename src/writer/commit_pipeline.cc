#include "writer/commit_pipeline.h"

#include <absl/container/flat_hash_set.h>

#include "base/probe.h"

namespace quorate {
namespace {

// While this many entries are in flight, accepted attempts accumulate into a larger one.
constexpr std::size_t kMaxPendingEntryCount = 8;
constexpr std::size_t kEntryBytes = std::size_t{4} << 20U;
// Longer than it takes every storage node to hear of an entry. See LogAppender::tick.
constexpr std::uint64_t kRecentWriteIntervalTicks = 2;

}  // namespace

CommitPipeline::CommitPipeline(NodeContext& context, BatchTimer& batch_timer, Slot slot,
                               PageCache& cache, Host& host)
    : context_(context),
      slot_(slot),
      cache_(cache),
      host_(host),
      undecided_(cache.get_table()),
      speculations_(context, cache, undecided_),
      votes_(context, batch_timer, slot, undecided_, *this),
      appender_(context, batch_timer, slot),
      allocator_(context.get_placement(), slot),
      append_entries_(batch_timer, [this] { append_entries(); }) {}

// --- Submitting and aborting ---

AttemptRef CommitPipeline::try_submit(MutableAttemptRef attempt) {
  for (const PageAccess& access : attempt->pages) {
    cache_.prefetch(access.page);
  }
  attempt->set_sequence(votes_.get_next_sequence());
  if (const std::optional<AbortReason> reason = validate_write_set(*attempt)) {
    attempt->set_aborted(*reason);
  } else {
    CHECK(has_epoch_);
    attempt->address_chained_redo_by_key();
    votes_.submit(attempt);
    pending_commits_.add(attempt);
  }
  return attempt;
}

std::optional<AbortReason> CommitPipeline::validate_write_set(const WriteSet& write_set) const {
  if (write_set.start.recovery_count != recovery_count_) {
    return AbortReason{.cause = AbortCause::kWriterRecovered};
  }
  if (std::ranges::any_of(write_set.predecessors, &Predecessor::is_stale)) {
    return AbortReason{.cause = AbortCause::kPredecessorAborted};
  }
  for (const PageAccess& access : write_set.pages) {
    if (schema_.forbids_access(access.tree, write_set.start.schema_version,
                               write_set.altered_trees)) {
      return AbortReason{.cause = AbortCause::kSchemaChanged};
    }
    // A spilled page is checked like any other, because the replicas forget its versions (V3).
    const bool is_new = access.is_private && access.base_version == 0;
    if (is_new && cache_.find_version(access.page) == nullptr) continue;
    if (const auto* const write = undecided_.find_newest_write(access.page)) {
      if (write->page->base_version + 1 == access.base_version) {
        CHECK(!write->attempt->is_voting() ||
                  std::ranges::count(write_set.predecessors, write->attempt,
                                     &Predecessor::attempt) > 0,
              "W3: page {:x} builds on an attempt that is no predecessor",
              static_cast<std::uint64_t>(access.page));
        continue;
      }
      return AbortReason{.page = access.page,
                         .conflicting_slot = slot_,
                         .speculation_author = speculations_.find_author(access.page)};
    }
    // A page that is not cached was read at a version that was already superseded.
    const CommittedPage* const newest = cache_.find_version(access.page);
    if (newest == nullptr) return AbortReason{.page = access.page};
    if (newest->version != access.base_version) {
      return AbortReason{.page = access.page, .conflicting_slot = newest->origin.slot};
    }
  }
  return std::nullopt;
}

void CommitPipeline::abort_attempt(const Attempt& attempt, AbortCause cause) {
  votes_.mark_for_abort(attempt, {.cause = cause});
  votes_.abort_marked();
}

void CommitPipeline::abort_all() {
  ++recovery_count_;
  speculations_.abort_all();
  votes_.abort_if(
      [](const Attempt&) { return AbortReason{.cause = AbortCause::kWriterRecovered}; });
}

void CommitPipeline::check_speculative_attempts() {
  if (!speculations_.take_has_ended()) return;
  votes_.abort_if([&](const Attempt& attempt) -> std::optional<AbortReason> {
    if (!speculations_.has_stale_read(attempt)) return std::nullopt;
    PROBE("speculation.stale_read");
    return AbortReason{.cause = AbortCause::kPredecessorAborted};
  });
  handle_vote_change(true);
}

// --- Epochs, messages and time ---

void CommitPipeline::start_epoch(const EntryHeader& marker, std::int64_t previous_process_time) {
  CHECK(!std::exchange(has_epoch_, true));
  votes_.start_epoch(marker);
  appender_.start_epoch(marker, previous_process_time);
  allocator_.raise_next_page_number(marker.next_page_number);
  // The marker does not show which schema changes this writer has applied.
  request_entry();
}

void CommitPipeline::end_epoch() {
  has_epoch_ = false;
  abort_all();
  appender_.end_epoch();
  undecided_.clear();
}

void CommitPipeline::handle(const ForeignAbortNotice& notice) {
  speculations_.handle(notice);
  check_speculative_attempts();
}

void CommitPipeline::handle_membership_change() {
  allocator_.handle_membership_change();
  appender_.handle_membership_change();
  votes_.handle_membership_change();
  speculations_.abort_all();
  // A promoted replica waits for an entry of this version (M4).
  request_entry();
}

void CommitPipeline::tick(bool is_quorum_answering, const NodeSet& answering_nodes) {
  speculations_.tick();
  check_speculative_attempts();
  votes_.tick(is_quorum_answering, answering_nodes);
  appender_.tick();
  if (has_epoch_ && appender_.detect_clock_step()) request_entry();
  if (context_.get_tick_count() % kRecentWriteIntervalTicks == 0 && host_.is_consistent()) {
    recent_writes_.start_interval(host_.get_applied_snapshot());
  }
  // Votes need no disk, so attempts still win, and would wait for as long as the log has no quorum.
  if (appender_.get_pending_count() == kMaxPendingEntryCount && appender_.has_timed_out()) {
    votes_.abort_if([](const Attempt&) { return AbortReason{.cause = AbortCause::kNoQuorum}; });
  }
  // Replicas release the votes of lost abort notices, and pass fences, by the low-water mark.
  if (votes_.get_low_water_mark() > appender_.get_last_header().low_water_mark &&
      appender_.get_pending_count() == 0) {
    request_entry();
  }
}

// --- Appending ---

void CommitPipeline::handle_vote_change(bool is_urgent) {
  if (const std::uint64_t removal_count = undecided_.get_removal_count();
      std::exchange(pending_removal_count_, removal_count) != removal_count) {
    pending_commits_.remove_decided();
  }
  host_.handle_attempt_changes();
  // An empty batch would delay the next one.
  if (needs_entry_ || votes_.get_low_water_mark() < votes_.get_next_sequence()) {
    append_entries_.request(is_urgent);
  }
}

void CommitPipeline::request_entry() {
  needs_entry_ = true;
  append_entries_.request(/*is_urgent=*/true);
}

void CommitPipeline::append_entries() {
  while (has_epoch_ && host_.is_consistent() &&
         appender_.get_pending_count() < kMaxPendingEntryCount) {
    // B11: a step has an entry of its own, before the commits with the new time.
    const bool has_clock_step = appender_.detect_clock_step();
    std::vector<MutableAttemptRef> attempts;
    if (!has_clock_step) {
      attempts = votes_.take_accepted_attempts(appender_.get_last_header().position.index + 1,
                                               kEntryBytes);
    }
    if (!std::exchange(needs_entry_, false) && !has_clock_step && attempts.empty()) return;
    appender_.append({.kind = EntryKind::kCommit,
                      .dependencies = host_.get_applied_snapshot(),
                      .low_water_mark = votes_.get_low_water_mark(),
                      .next_page_number = allocator_.get_next_page_number()},
                     std::move(attempts));
    // The buffered records can share the entry's frame.
    votes_.flush();
  }
}

// --- Applying ---

bool CommitPipeline::apply_entry(Slot slot, LogEntry& entry) {
  const EntryId origin{.slot = slot, .index = entry.header.position.index};
  appender_.record_applied(slot, entry.header.position);
  bool may_have_epoch = true;
  if (const auto own_attempts = slot == slot_ ? appender_.complete_entry(entry) : std::nullopt) {
    apply_own_attempts(origin, *own_attempts);
  } else {
    may_have_epoch = apply_foreign_attempts(origin, entry.attempts);
  }
  if (!entry.header.altered_trees.empty()) apply_schema_change(entry.header.altered_trees);
  return may_have_epoch;
}

// Each loop depends on the loads of the one before, and its own cache misses overlap.
void CommitPipeline::prefetch_own_attempts(std::span<const MutableAttemptRef> attempts) const {
  for (const MutableAttemptRef& attempt : attempts) {
    attempt->prefetch();
  }
  for (const MutableAttemptRef& attempt : attempts) {
    for (const PageAccess& access : attempt->pages) {
      recent_writes_.prefetch(access.page);
      cache_.prefetch(access.page);
      prefetch_for_writing(access.base_image.get());
      prefetch_for_writing(access.image.get());
    }
  }
  for (const MutableAttemptRef& attempt : attempts) {
    for (const PageAccess& access : attempt->pages) {
      if (access.image) access.image->prefetch_heap_header();
      undecided_.prefetch_accesses(access.page);
    }
  }
}

void CommitPipeline::apply_record(const Record& record, EntryId origin, PageRef image) {
  recent_writes_.record_write(record.page);
  if (record.base_version == 0) allocator_.record_new_page(record.page);
  cache_.apply(record, origin, std::move(image));
}

void CommitPipeline::apply_own_attempts(EntryId origin,
                                        const std::vector<MutableAttemptRef>& attempts) {
  for (std::size_t index = 0; index < attempts.size(); ++index) {
    if (index % kPrefetchedAttemptCount == 0) {
      prefetch_own_attempts(std::span(attempts).subspan(
          index, std::min(kPrefetchedAttemptCount, attempts.size() - index)));
    }
    const MutableAttemptRef& attempt = attempts[index];
    if (!attempt->is_no_op) PROBE("commit.committed_attempt");
    for (PageAccess& access : attempt->pages) {
      if (access.kind != RecordKind::kWrite) continue;
      // After a skip, the cache stays empty until the applied state is consistent.
      apply_record(access.to_record(), origin, host_.is_consistent() ? access.image : nullptr);
    }
    // A concurrent read that no longer finds the attempt must find its pages in the cache.
    undecided_.remove_applied(*attempt);
    for (PageAccess& access : attempt->pages) {
      access.base_image.reset();
    }
    attempt->set_committed();
  }
  pending_commits_.remove_decided();
}

bool CommitPipeline::apply_foreign_attempts(EntryId origin, std::string_view encoded_attempts) {
  bool has_conflict = false;
  bool has_lost_entry = false;
  for_each_record_batch(encoded_attempts, [&](std::span<const Record> records) {
    for (const Record& record : records) {
      recent_writes_.prefetch(record.page);
    }
    cache_.prefetch(records);
    for (const Record& record : records) {
      apply_record(record, origin, nullptr);
      if (speculations_.match_committed_record(record)) continue;
      for (const UndecidedAccess& access : undecided_.find_accesses(record.page)) {
        const AttemptRef& own = access.attempt;
        if (own->is_voting()) {
          has_conflict = true;  // W7
          votes_.mark_for_abort(*own, {.page = record.page, .conflicting_slot = origin.slot});
        } else if (access.is_write) {
          // The replicas released the votes of an appended attempt without logging it.
          has_lost_entry = true;
        }
      }
    }
  });
  check_speculative_attempts();
  if (has_conflict) votes_.abort_marked();
  return !has_lost_entry;
}

void CommitPipeline::apply_schema_change(const std::vector<TreeId>& trees) {
  schema_.record_change(trees);
  const absl::flat_hash_set<TreeId> altered(trees.begin(), trees.end());
  votes_.abort_if([&](const Attempt& attempt) -> std::optional<AbortReason> {
    const auto is_altered = [&](const PageAccess& access) {
      return altered.contains(access.tree) || altered.contains(get_fence_id(access.tree));
    };
    // A speculation may have shown it rows written under the new definition.
    if (std::ranges::none_of(attempt.pages, is_altered) && attempt.speculative_reads.empty()) {
      return std::nullopt;
    }
    PROBE("commit.aborted_by_schema_change");
    return AbortReason{.cause = AbortCause::kSchemaChanged};
  });
  needs_entry_ = true;
}

bool CommitPipeline::skip_entries(Slot slot, const EntryHeader& header) {
  appender_.record_applied(slot, header.position);
  recent_writes_.record_unknown_writes();
  schema_.record_unknown_changes();
  abort_all();
  needs_entry_ = true;
  if (slot == slot_) {
    for (const MutableAttemptRef& attempt : appender_.complete_skipped_entries(header)) {
      undecided_.remove(*attempt);
    }
  }
  // The skipped entries may have overwritten the pages of an appended attempt, which would show
  // that the epoch has ended.
  return appender_.get_pending_count() == 0;
}

}  // namespace quorate
