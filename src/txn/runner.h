#pragma once

#include "txn/contention/bulk_turns.h"
#include "txn/contention/retry_matcher.h"
#include "txn/contention/split_tracker.h"
#include "txn/contention/transaction_signature.h"
#include "txn/rows/row_placer.h"
#include "txn/transaction_manager.h"
#include "txn/transaction_services.h"
#include "txn/waiting/row_waiter.h"

namespace quorate {

// Executes, commits and re-executes the transactions of one client.
class Runner final : public TransactionRunner, private RowTransaction::LookupObserver {
 public:
  using PageBody = absl::FunctionRef<Result<void>(PageTransaction&)>;

  explicit Runner(TransactionServices& services)
      : services_(services), writer_(services.writer), fiber_(services.writer) {}
  Runner(const Runner&) = delete;
  Runner& operator=(const Runner&) = delete;
  ~Runner() override;

  std::unique_ptr<TransactionRunner> create_nested_runner() override;
  Result<std::unique_ptr<Transaction>> begin(const TransactionOptions& options) override;
  Result<void> commit(std::unique_ptr<Transaction> transaction) override;
  [[nodiscard]] bool has_tree_changed_since(TreeId tree, std::uint64_t schema_version) override;
  std::unique_ptr<Transaction> import_snapshot(const OpenSnapshot& snapshot) override;
  Result<void> begin_query(Transaction& transaction, std::uint64_t fingerprint,
                           bool may_wait) override;
  void fix_snapshot() override;
  void release_turn() override;
  Result<void> renew_turn() override;
  bool postpone_turn(Transaction& transaction) override;
  void release_unused_turn(Transaction& transaction) override;
  Result<void> reserve_search(Transaction& transaction, std::uint64_t fingerprint) override;
  void discard_retry_state() override;
  void extend_retry_window(Duration wait_duration) override;
  void record_lock_wait(Duration wait_duration) override;
  void record_loss(Transaction& transaction) override;
  void exclude_from_reservation(TreeId tree) override { unreserved_tree_ = tree; }
  Result<void> confirm_reads(Transaction& transaction) override;
  Result<void> run_one_shot(const TransactionOptions& options, Body body) override;
  [[nodiscard]] bool has_confirmed_failure() const override { return has_confirmed_failure_; }
  RowWaiter& get_row_waiter() override;
  Result<std::shared_ptr<const std::vector<QueuedRowClaim>>> list_row_claims(
      bool is_contended_only) override {
    const MonitorScope lock = writer_.acquire_lock();
    return services_.row_turns.list_claims(fiber_, is_contended_only);
  }
  Result<void> synchronize() override { return fiber_.synchronize(); }
  void set_interrupt(std::optional<Error> error) override {
    fiber_.set_interrupt(std::move(error));
  }
  void set_tree_describer(std::function<std::string(TreeId)> describe) override {
    describe_tree_ = std::move(describe);
  }

  // Like run_one_shot, but body sees committed pages only, and never spills.
  Result<void> run_maintenance(const TransactionOptions& options, PageBody body) {
    const MonitorScope lock = writer_.acquire_lock();
    return run_without_spilling(options, create_retry_state(TurnKind::kExclusive), body);
  }

  // Like run_maintenance, for work that a running transaction waits for. It goes ahead of the
  // transactions that wait for that one's turn, which would otherwise be a deadlock.
  Result<void> run_prerequisite(PageBody body);

  // Like run_prerequisite, but may also write the pages that the transaction on fiber has reserved.
  Result<void> run_in_turn_of(const ClientFiber& fiber, PageBody body);

  // Like run_one_shot, but never spills, and goes ahead of every waiting transaction. For short
  // work that removes the cause of their conflicts.
  Result<void> run_with_precedence(TurnKind kind, PageBody body);

 private:
  // A transaction with more pages than this in one tree claims all its pages after its first loss.
  static constexpr std::size_t kLargePageCount = 16;
  // Older than any waiting transaction.
  static constexpr Priority kPrecedence = Duration(std::chrono::hours(24)).count() * kSlotCount;
  static constexpr Duration kOneShotWaitTimeout = std::chrono::seconds(10);
  static constexpr Duration kInteractiveWaitTimeout = std::chrono::seconds(1);

  static bool consumes_queue(const WriteSet& write_set);

  // What one transaction carries from each execution to the next.
  struct RetryState {
    Priority priority = 0;
    TurnKind kind = TurnKind::kShared;
    // It is a client's one-shot transaction or placement, whose body does not need the writer's
    // lock.
    bool may_run_unlocked = false;
    bool has_restarted = false;
    // Its last one-shot execution depended on an armed guard. See lock_guards.h.
    bool has_lock_guards = false;
    // Its last attempt was aborted with a predecessor.
    bool follows_cascade = false;
    // An interactive transaction has failed, and this is probably its retry.
    bool is_retry = false;
    // It has lost on a SKIP LOCKED search, and so does every retry that lacks one of its leaves.
    bool has_lost_search = false;
    // Of the first statement of the current attempt whose search is validated.
    std::optional<std::uint64_t> search_fingerprint;
    // If a retry loses after postpone_turn, its snapshot may be unable to move. The next keeps its
    // turn.
    bool has_postponed_turn = false;
    bool may_postpone_turn = true;
    // Under READ COMMITTED, its turn starts at its opening statement, unless that has once failed
    // to replace its snapshot.
    bool defers_turn = false;
    bool may_defer_turn = true;
    // Under which RecentLosses has its last loss.
    std::optional<std::uint64_t> loss_signature;
    // Losses on pages for which it had not queued.
    std::uint32_t loss_count = 0;
    // The pages for which it queues, and those of them that it does not write.
    std::vector<PageId> pages;
    std::vector<PageId> validated_pages;
    // Of a bulk placement, which queues for them too.
    std::vector<PageId> turn_pages;
    // Of a placement: the pages that its transaction had reserved.
    std::vector<PageId> reserved_pages;
    // Of a placement: what its transaction has read.
    std::span<const KeyRead> reads;
    // Of a placement: it has lost to a rival that has won its votes, so its retry can begin before
    // that one has committed.
    bool has_lost_to_speculation = false;
    // Of a large loser, whose next execution also uses the leaves that are split off meanwhile.
    SplitTracker splits;
    // The trees in which each execution writes other leaves, so that it claims them all.
    std::vector<TreeId> claimed_trees;
    std::unique_ptr<ContentionScheduler::Ticket> ticket;
    // Consecutive losses on pages that it only validates.
    std::uint32_t validation_loss_count = 0;
    RetryMatcher matcher;
    // Of an interactive transaction, whose snapshot may be later.
    MonotonicTime start_time;
    // How long its last execution took.
    Duration duration{};
    // Its priority has been raised, because it is long.
    bool precedes_splits = false;
    // Set by an interactive loser: a transaction that begins before this time inherits the state.
    std::optional<MonotonicTime> retry_deadline;
    // An attempt of the interactive transaction has queued for a reservation. Until then, a small
    // one gets a new priority for each commit and reservation, so that it passes no earlier
    // request.
    bool has_reserved = false;

    [[nodiscard]] bool is_long() const;
    [[nodiscard]] bool is_small() const {
      return pages.size() <= kLargePageCount && !is_long() && !has_lost_search;
    }
  };

  // The end of one execution that did not fail.
  struct Outcome {
    enum class Kind : std::uint8_t {
      kCommitted,
      // Not submitted, because older transactions are waiting for blocked_pages.
      kBlocked,
      // It read versions that cannot be used, and submitted nothing.
      kRestarted,
      // The vote round did not confirm that its reads were fresh (W10).
      kUnconfirmed,
      kAborted,
    };
    Kind kind = Kind::kCommitted;
    std::shared_ptr<const WriteSet> write_set;
    AbortReason reason;
    std::vector<PageId> blocked_pages;
    // It is kRestarted, but counts against TransactionOptions::max_retries.
    bool is_loss = false;
    // A SKIP LOCKED search has missed a row.
    bool is_lost_search = false;
    // It is kRestarted, and the next execution must not see its undecided predecessors (G2).
    bool awaits_predecessors = false;

    // Returns blocked_pages, or the page of a conflict. Empty after any other abort.
    [[nodiscard]] std::vector<PageId> get_lost_pages() const;
    // Returns the access to the page that was lost or blocked, or nullptr.
    [[nodiscard]] const PageAccess* find_lost_access() const;
  };

  Result<void> run_without_spilling(const TransactionOptions& options, RetryState retry_state,
                                    PageBody body);
  // Takes the writer's lock if necessary, but the caller's scope releases it.
  Result<void> run_with_retries(TransactionOptions options, RetryState& retry_state, PageBody body);
  Result<Outcome> execute_on_pages(const TransactionOptions& options, RetryState& retry_state,
                                   PageBody body, OpenSnapshot snapshot);
  Result<void> execute_body(PageBody body, PageTransaction& transaction,
                            const RetryState& retry_state);
  // For an execution that ran without the writer's lock. Returns nullopt if it may be submitted.
  [[nodiscard]] std::optional<Outcome> validate_or_rebase(PreparedAttempt& prepared,
                                                          Duration duration, bool may_retry) const;
  Result<Outcome> commit_pages(PreparedAttempt prepared, RetryState& retry_state,
                               std::uint32_t max_retries);
  Result<Outcome> commit_rows(RowTransaction& transaction, RetryState& retry_state);

  Result<void> handle_lookup(RowTransaction& rows, TreeId tree, std::string_view key) override;
  void prepare_opening_statement() override;
  // Queues the interactive transaction for the pages of retry_state_.
  void request_reservation();
  // Fails if the writer has many retries, and the commit of transaction would very probably fail.
  Result<void> check_for_early_loss(Transaction& transaction);
  // Starts a turn if the transaction has the signature of a loser whose retry has not started.
  Result<void> match_recent_losses(RowTransaction& rows, std::span<const TreeKey> keys);
  Result<void> wait_for_expected_version(RowTransaction& rows, const TreeKey& key);
  void adopt_retry(std::uint64_t signature);
  // Waits for the pages of retry_state_, if any, and then replaces the snapshot of rows.
  Result<void> start_turn(RowTransaction& rows);
  [[nodiscard]] std::optional<std::uint64_t> find_loss_signature(
      RowTransaction& rows, std::span<const PageId> lost_pages) const;
  void publish_loss(RetryState& retry_state, std::optional<std::uint64_t> signature);

  static Outcome make_conflict_outcome(const RowPlacer& placer);
  void record_duration(RowTransaction& rows, RetryState& retry_state) const;
  // Prepares for the client's retry. Every loss of an interactive transaction ends here.
  void record_interactive_loss(RowTransaction& rows, RetryState retry_state,
                               const Outcome& outcome);
  // Calls record_interactive_loss for a failure that names no page.
  void record_outdated_reads(RowTransaction& rows, RetryState retry_state);

  // Returns the state of the last interactive transaction.
  RetryState take_current_state();
  // Returns the state for a new interactive transaction, which may be the retry of a loser.
  RetryState take_retry_state();
  RetryState create_retry_state(TurnKind kind);

  // Submits prepared unless check returns an outcome. check is called under the writer's lock,
  // possibly on another thread. Afterwards the fiber may hold that lock or not. A transaction that
  // has spilled must exist until this returns (F1).
  Result<Outcome> try_commit(PreparedAttempt& prepared, RetryState& retry_state,
                             absl::FunctionRef<std::optional<Outcome>()> check);
  // Like try_commit, but adds no separators.
  Result<Outcome> commit_attempt(PreparedAttempt& prepared, RetryState& retry_state,
                                 absl::FunctionRef<std::optional<Outcome>()> check);
  // Returns nullopt if it has submitted prepared. Requires the writer's lock, and does not suspend.
  std::optional<Outcome> try_submit(PreparedAttempt& prepared, RetryState& retry_state);
  // Requires a submitted attempt. If that has no writes, it can commit ahead of predecessors.
  Result<Outcome> finish_commit(const AttemptRef& attempt, const Predecessors& predecessors);
  void record_unconfirmed_loss(const PreparedAttempt& prepared, Outcome& outcome);
  // Fails unless the submitted attempt is then committed or aborted.
  Result<void> wait_for_commit(const AttemptRef& attempt_ref);
  // Returns whether every version committed as it was read (W6).
  Result<bool> wait_for_predecessors(std::span<const Predecessor> predecessors);
  Result<void> wait_for_schema_change(const Attempt& attempt);
  // reads are those of a placement's transaction.
  void record_conflict(const Outcome& outcome, std::span<const KeyRead> reads = {});
  [[nodiscard]] bool can_follow_winner(const RetryState& retry_state, const Outcome& outcome) const;
  // Returns false if the outcome has no lost page.
  bool add_lost_pages(RetryState& retry_state, const Outcome& outcome) const;
  // Adds the leaves of RetryState::claimed_trees to its pages. Can suspend.
  void add_tree_leaves(RetryState& retry_state);
  void request_turn(RetryState& retry_state, Duration timeout);
  Result<void> wait_for_turn(RetryState& retry_state);
  // Call before a commit. See ContentionScheduler::exclude_validations.
  Result<void> exclude_validations(RetryState& retry_state);
  [[nodiscard]] Failure make_loss_error(const Outcome& outcome) const;

  TransactionServices& services_;
  Writer& writer_;
  ClientFiber fiber_;
  std::function<std::string(TreeId)> describe_tree_;
  // Null until get_row_waiter is called.
  std::unique_ptr<RowWaiter> row_waiter_;
  // See create_nested_runner.
  const Runner* parent_ = nullptr;

  // Of the open interactive transaction, or left by a loser for the client's retry.
  RetryState retry_state_;
  // Of the last interactive transaction.
  TransactionSignature signature_;
  // Its opening statement has not started, or may still replace its snapshot.
  bool is_opening_ = false;
  // It has no named row lock, and so loses to every write of its leaves.
  bool may_lose_early_ = false;
  // The tree and leaf for which check_for_early_loss has failed it.
  std::optional<std::pair<TreeId, PageId>> early_loss_;
  // The part of its waits for named locks that counts towards its duration.
  Duration counted_lock_wait_{};
  // A decaying maximum of the durations of the client's interactive transactions.
  Duration recent_duration_{};
  bool has_confirmed_failure_ = false;
  TreeId unreserved_tree_ = PageId::kNone;
  BulkTurnPolicy bulk_turn_policy_;
  // Of the client's last interactive loser.
  std::vector<PageId> last_lost_pages_;
};

}  // namespace quorate
