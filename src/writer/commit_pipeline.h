#pragma once

#include "writer/log_appender.h"
#include "writer/page_allocator.h"
#include "writer/pending_commits.h"
#include "writer/recent_writes.h"
#include "writer/schema_tracker.h"
#include "writer/speculations.h"
#include "writer/vote_round.h"

namespace quorate {

// Owns every attempt of a writer, from its validation through the vote and commit rounds to its
// outcome (W1 to W9, C1). Write sets, replies, chosen entries and ticks go in; requests, own
// entries and outcomes come out. It neither reads logs nor owns the epoch.
class CommitPipeline final : private VoteRound::Observer {
 public:
  class Host {
   public:
    virtual ~Host() = default;
    [[nodiscard]] virtual const Snapshot& get_applied_snapshot() const = 0;
    // Returns whether the applied entries form a snapshot. They do not just after a skip (T3).
    [[nodiscard]] virtual bool is_consistent() const = 0;
    virtual void fetch_entries_through(EntryId entry) = 0;
    // Attempts have been aborted or may have won.
    virtual void handle_attempt_changes() = 0;
  };

  CommitPipeline(NodeContext& context, BatchTimer& batch_timer, Slot slot, PageCache& cache,
                 Host& host);

  // --- For transactions ---

  [[nodiscard]] ExecutionStart get_execution_start() const {
    return {.recovery_count = recovery_count_, .schema_version = schema_.get_version()};
  }
  // Changes when the writer loses its epoch or skips entries. Work that began before cannot commit.
  [[nodiscard]] std::uint64_t get_recovery_count() const { return recovery_count_; }
  [[nodiscard]] const SchemaTracker& get_schema() const { return schema_; }
  [[nodiscard]] const UndecidedPages& get_undecided() const { return undecided_; }
  [[nodiscard]] const PendingCommits& get_pending_commits() const { return pending_commits_; }
  [[nodiscard]] Speculations& get_speculations() { return speculations_; }
  [[nodiscard]] const Speculations& get_speculations() const { return speculations_; }
  [[nodiscard]] bool has_speculations() const { return !speculations_.is_empty(); }

  PageId allocate_page() { return allocator_.allocate_page(); }

  // Starts the vote round. The result is already aborted unless attempt is based on the newest
  // versions of its pages, undecided ones included (W1).
  AttemptRef try_submit(MutableAttemptRef attempt);
  [[nodiscard]] std::optional<AbortReason> validate_write_set(const WriteSet& write_set) const;

  // Requires that attempt is voting.
  void abort_attempt(const Attempt& attempt, AbortCause cause);

  // Sends the buffered records now, instead of when their batch closes.
  void flush_votes() { votes_.flush(); }

  // --- For the writer ---

  [[nodiscard]] const RecentWrites& get_recent_writes() const { return recent_writes_; }

  [[nodiscard]] bool has_overdue_entry() const { return has_epoch_ && appender_.has_timed_out(); }

  // Requires that everything before the chosen marker is applied.
  void start_epoch(const EntryHeader& marker, std::int64_t previous_process_time);
  // The appended attempts keep waiting for their outcome, which the log will show.
  void end_epoch();

  // Call with each chosen entry of any slot, in dependency order. Updates the cache. Returns false
  // if the entry shows that the epoch has ended.
  [[nodiscard]] bool apply_entry(Slot slot, LogEntry& entry);
  // Call instead for the entries up to header, if their effects are unknown (T3). Returns false if
  // only a new epoch can decide the appended attempts.
  [[nodiscard]] bool skip_entries(Slot slot, const EntryHeader& header);
  // Call after one or more entries were applied or skipped.
  void handle_progress() { handle_vote_change(/*is_urgent=*/false); }

  void handle(NodeId sender, const VoteReply& reply) { votes_.handle(sender, reply); }
  // Returns the own entries that report shows to be chosen. They come back through apply_entry.
  std::vector<LogEntry> handle(NodeId sender, const LogStatusReport& report) {
    return appender_.handle(sender, report);
  }
  void handle(const ForeignAbortNotice& notice);
  void start_early_stream(NodeId writer) { appender_.start_early_stream(writer); }
  void handle_membership_change();
  void tick(bool is_quorum_answering, const NodeSet& answering_nodes);

  // Returns the fence for a restarted replica (V6).
  AttemptSequence create_fence(NodeId replica) { return votes_.create_fence(replica); }

 private:
  [[nodiscard]] const Snapshot& get_applied_snapshot() const override {
    return host_.get_applied_snapshot();
  }
  void handle_vote_change(bool is_urgent) override;
  void handle_conflicting_entry(EntryId entry) override { host_.fetch_entries_through(entry); }

  void abort_all();
  // Aborts the attempts that the end of a speculation has invalidated.
  void check_speculative_attempts();

  // Appends an entry even if no attempt has won.
  void request_entry();
  void append_entries();

  void prefetch_own_attempts(std::span<const MutableAttemptRef> attempts) const;
  void apply_record(const Record& record, EntryId origin, PageRef image);
  void apply_own_attempts(EntryId origin, const std::vector<MutableAttemptRef>& attempts);
  [[nodiscard]] bool apply_foreign_attempts(EntryId origin, std::string_view encoded_attempts);
  void apply_schema_change(const std::vector<TreeId>& trees);

  NodeContext& context_;
  Slot slot_;
  PageCache& cache_;
  Host& host_;
  UndecidedPages undecided_;
  PendingCommits pending_commits_;
  // UndecidedPages::get_removal_count at the last update of pending_commits_.
  std::uint64_t pending_removal_count_ = 0;
  Speculations speculations_;
  VoteRound votes_;
  LogAppender appender_;
  SchemaTracker schema_;
  RecentWrites recent_writes_;
  PageAllocator allocator_;
  BatchedCall append_entries_;

  bool has_epoch_ = false;
  bool needs_entry_ = false;
  // Other threads read this often, so it has a cache line of its own.
  alignas(64) std::atomic<std::uint64_t> recovery_count_ = 0;
};

}  // namespace quorate
