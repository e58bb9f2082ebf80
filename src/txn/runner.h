#pragma once

#include "txn/row_transaction.h"
#include "txn/transaction_manager.h"
#include "txn/transaction_services.h"

namespace quorate {

// Executes, commits and re-executes the transactions of one client.
class Runner final : public TransactionRunner {
 public:
  using PageBody = absl::FunctionRef<Result<void>(PageTransaction&)>;

  explicit Runner(TransactionServices& services)
      : services_(services), writer_(services.writer), fiber_(services.writer) {}

  Result<std::unique_ptr<Transaction>> begin(const TransactionOptions& options) override;
  Result<void> commit(std::unique_ptr<Transaction> transaction) override;
  Result<void> run_one_shot(const TransactionOptions& options, Body body) override;
  Result<void> synchronize() override { return fiber_.synchronize(); }
  void set_interrupt(std::optional<Error> error) override {
    fiber_.set_interrupt(std::move(error));
  }

  // Like run_one_shot, but body sees committed pages only, and never spills.
  Result<void> run_maintenance(const TransactionOptions& options, PageBody body) {
    return run_without_spilling(options, take_contender(TurnKind::kExclusive), body);
  }

  // Like run_one_shot, but never spills, and goes ahead of every waiting transaction. For short
  // work that removes the cause of their conflicts.
  Result<void> run_with_precedence(PageBody body);

 private:
  // What one transaction carries from each execution to the next.
  struct Contender {
    Priority priority = 0;
    TurnKind kind = TurnKind::kShared;
    // An interactive transaction has failed, and this is probably its retry.
    bool is_retry = false;
    // Losses on pages for which it had not queued.
    std::uint32_t loss_count = 0;
    // The pages for which it queues.
    std::vector<PageId> pages;
    std::unique_ptr<ContentionScheduler::Ticket> ticket;
    // How long its last execution took.
    Duration duration{};
  };

  // The end of one execution that did not fail.
  struct Outcome {
    enum class Kind : std::uint8_t {
      kCommitted,
      // Not submitted, because older transactions are waiting for blocked_pages.
      kBlocked,
      // The vote round did not confirm that its reads were fresh (W10).
      kUnconfirmed,
      kAborted,
    };
    Kind kind = Kind::kCommitted;
    std::shared_ptr<const WriteSet> write_set;
    AbortReason reason;
    std::vector<PageId> blocked_pages;

    // Returns blocked_pages, or the page of a conflict. Empty after any other abort.
    [[nodiscard]] std::vector<PageId> get_lost_pages() const;
    // Returns the access to the page that was lost or blocked, or nullptr.
    [[nodiscard]] const PageAccess* find_lost_access() const;
  };

  Result<void> run_without_spilling(const TransactionOptions& options, Contender contender,
                                    PageBody body);
  Result<void> run_with_retries(TransactionOptions options, Contender& contender, PageBody body);
  Result<Outcome> place_rows(RowTransaction& transaction, Contender& contender);

  Contender take_contender(TurnKind kind);

  // can_retry states that the caller queues and tries again after Outcome::Kind::kBlocked.
  Result<Outcome> try_commit(PreparedAttempt prepared, Contender& contender, bool can_retry);
  Result<Outcome> submit(PreparedAttempt& prepared, Contender& contender, bool can_retry);

  // Fails unless the submitted attempt is then committed or aborted.
  Result<void> wait_for_commit(const Attempt& attempt);
  // Returns whether every attempt committed (W6).
  Result<bool> wait_for_predecessors(std::span<const AttemptRef> predecessors);
  Result<void> wait_for_schema_change(const Attempt& attempt);
  // Returns false if the outcome has no lost page.
  static bool add_lost_pages(Contender& contender, const Outcome& outcome);
  void request_turn(Contender& contender, Duration timeout);
  Result<void> wait_for_turn(const Contender& contender);
  [[nodiscard]] Failure make_loss_error(const Outcome& outcome) const;

  TransactionServices& services_;
  Writer& writer_;
  ClientFiber fiber_;

  // Of the open interactive transaction, or left by a loser for the client's retry until the
  // deadline.
  Contender contender_;
  MonotonicTime retry_deadline_ = MonotonicTime::min();
  // Of the client's last interactive loser.
  std::vector<PageId> last_lost_pages_;
};

}  // namespace quorate
