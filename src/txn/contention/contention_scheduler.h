#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>

#include <atomic>
#include <memory>
#include <vector>

#include "txn/contention/expected_versions.h"
#include "writer/writer.h"

namespace quorate {

// Claiming all the pages of a transaction with at most this many delays few others.
inline constexpr std::size_t kSmallPageCount = 4;

enum class TurnKind : std::uint8_t {
  // A short one-shot transaction. It runs on the undecided versions of the others in its turn.
  kShared,
  // A transaction that reads committed versions only, and so needs its pages to itself.
  kExclusive,
};

// Orders this writer's transactions that have lost on a page, and claims the page for the oldest at
// the replicas. See "Contention" in docs/protocol.md. Safety depends on none of this.
class ContentionScheduler {
 public:
  // A transaction's position in the queues of its pages, and then its turn. Destruction ends both.
  class Ticket {
   public:
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket() {
      const MonitorScope lock = scheduler_.writer_.acquire_lock();
      scheduler_.remove(*this);
    }

    [[nodiscard]] bool is_waiting() const { return state_ == State::kWaiting; }
    // Notified when the turn has come or the wait has timed out.
    [[nodiscard]] WaitList& get_waiters() { return waiters_; }
    // See exclude_validations.
    [[nodiscard]] bool is_upgrading() const {
      return state_ == State::kGranted && !downgraded_pages_.empty();
    }
    // Returns whether other writers or reservations are probably waiting for this turn to end.
    [[nodiscard]] bool is_contended() const;
    [[nodiscard]] bool has_timed_out() const { return state_ == State::kTimedOut; }
    [[nodiscard]] bool has_expired() const { return state_ == State::kExpired; }
    [[nodiscard]] bool has_exclusive_turn() const {
      return kind_ == TurnKind::kExclusive && state_ == State::kGranted;
    }
    // An exclusive turn does not expire while its commit reads or changes pages, which can take
    // longer than its statements did. The commit must not wait for a turn meanwhile. Thread-safe.
    void set_placing(bool is_placing) { is_placing_ = is_placing; }

   private:
    friend class ContentionScheduler;
    enum class State : std::uint8_t { kWaiting, kGranted, kExpired, kTimedOut, kOutdated };

    explicit Ticket(ContentionScheduler& scheduler) : scheduler_(scheduler) {}

    [[nodiscard]] bool is_exclusive_on(PageId page) const;

    ContentionScheduler& scheduler_;
    Priority priority_ = 0;
    TurnKind kind_ = TurnKind::kShared;
    std::vector<PageId> pages_;
    std::vector<PageId> validated_pages_;
    std::vector<PageId> reserved_pages_;
    std::optional<PageRead> required_version_;
    // See share_turn.
    AttemptRef attempt_;
    // Of the page that was last found not to be ready. The next search starts there.
    std::size_t blocking_index_ = 0;
    Duration turn_duration_{};
    State state_ = State::kWaiting;
    bool is_contended_ = false;
    bool is_small_retry_ = false;
    bool excludes_validations_ = false;
    std::atomic<bool> is_placing_ = false;
    // Those that are still to be upgraded. The last requested_upgrade_count_ have a new claim.
    std::vector<PageId> downgraded_pages_;
    std::size_t requested_upgrade_count_ = 0;
    // The end of the wait, and then of the turn.
    MonotonicTime deadline_;
    WaitList waiters_;
  };

  struct Request {
    Priority priority = 0;
    TurnKind kind = TurnKind::kShared;
    // Distinct and sorted.
    std::vector<PageId> pages;
    // Those of pages that it does not write. Several writers can have a turn to validate a page.
    std::vector<PageId> validated_pages;
    // Those of pages on which even a shared turn is exclusive.
    std::vector<PageId> reserved_pages;
    // It is the reservation of a small interactive retry.
    bool is_small_retry = false;
    // The wait ends without a turn once this page has a later version than it has now.
    std::optional<PageRead> required_version;
    Duration wait_timeout{};
    Duration turn_duration{};
  };

  explicit ContentionScheduler(Writer& writer);

  // Returns a priority younger than all earlier ones, unless the clock has stepped back.
  // Thread-safe.
  Priority make_priority();

  [[nodiscard]] bool has_ticket(Priority priority) const { return tickets_.contains(priority); }

  // Returns a priority older than that of every ticket, or a new one if there is no ticket.
  Priority make_oldest_priority() {
    return tickets_.empty() ? make_priority() : tickets_.begin()->first - kSlotCount;
  }

  // Requires that no other ticket has the same priority.
  std::unique_ptr<Ticket> enqueue(Request request);

  // Makes an exclusive ticket that has its turn wait for pages too, and keeps its claims. Requires
  // that pages are distinct and not among its own.
  void extend_ticket(Ticket& ticket, std::span<const PageId> pages, Duration wait_timeout);

  // The claims of an exclusive ticket are soon downgraded, so that other writers can validate its
  // pages. Call this before its commit, and wait while Ticket::is_upgrading.
  void exclude_validations(Ticket& ticket);

  // Gives a turn its whole duration from now on. Returns false if it has already expired.
  bool restart_turn(Ticket& ticket);

  // Call once the holder of ticket has submitted attempt. The rest of the turn is shared, and ends
  // when attempt has won its votes. So no other writer gets the pages if it loses on another one.
  // Returns false, and does nothing, if ticket has no turn.
  bool share_turn(Ticket& ticket, AttemptRef attempt);

  // Makes transactions queue for page until the replicas have said whether it is still contended.
  void record_lost_vote(PageId page);

  // Returns whether page has an exclusive ticket, or a turn on it has just had rivals on other
  // writers.
  [[nodiscard]] bool has_reservation(PageId page) const;

  // Like has_reservation, but also holds while the replicas announce the versions of page.
  [[nodiscard]] bool is_hot_page(PageId page) const;

  // Returns the number of tickets with is_small_retry. Thread-safe.
  [[nodiscard]] int get_small_retry_count() const { return small_retry_count_; }
  // Returns whether one of them writes page. Thread-safe. A hash collision can hide a page.
  [[nodiscard]] bool has_small_retry(PageId page) const;

  // Returns whether another transaction has an exclusive turn on a page of write_set.
  [[nodiscard]] bool has_held_page(const WriteSet& write_set) const;

  // Returns the pages of write_set for which it should queue instead of being submitted now. That
  // includes pages for which other writers have competed recently. ticket, which may be null, is
  // that of its transaction.
  [[nodiscard]] std::vector<PageId> find_blocked_pages(const WriteSet& write_set,
                                                       const Ticket* ticket) const;

  [[nodiscard]] ExpectedVersions& get_expected_versions() { return expected_versions_; }

  void handle(NodeId sender, const TurnNotice& notice);
  void handle_page_changes();
  void tick();

 private:
  // A page that small retries write. Only page may be read without the writer's lock.
  struct RetriedPage {
    std::atomic<PageId> page = PageId::kNone;
    int retry_count = 0;
  };

  struct PageQueue {
    // Waiting and granted tickets, and the exclusive ones among them.
    absl::btree_set<Priority> priorities;
    absl::btree_set<Priority> exclusive_priorities;
    std::size_t granted_count = 0;
    // The tickets that write the page.
    std::size_t write_count = 0;
    // The tickets that have an exclusive turn. If there are several, they only validate the page.
    absl::btree_set<Priority> holders;
    // The exclusive ticket whose claim admits validations from downgrade_tick on.
    std::optional<Priority> downgrade_priority;
    std::uint64_t downgrade_tick = 0;
    // Of the claim that was last sent.
    bool is_downgraded = false;
    std::uint64_t claim_id = 0;
    // Each replica's latest notice for claim_id, and the tick at which the first arrived.
    std::array<std::optional<TurnNotice>, kReplicaCount> notices;
    std::optional<std::uint64_t> first_notice_tick;
    std::uint64_t contention_end_tick = 0;
    // Only bulk placements have queued for this leaf. Their turn page orders them, so a rival's
    // claim does not mark it as contended, which would make the next placements claim it again.
    bool is_bulk_leaf = false;
    // When maintain_queues next handles this queue, and how often.
    std::uint64_t visit_tick = 0;
    std::uint16_t visit_interval_ticks = 1;
    // Keeps the page's version known.
    std::optional<PagePins> pin;

    [[nodiscard]] bool has_other_holder(Priority priority) const {
      return holders.size() > holders.count(priority);
    }

    // Returns the ticket that has the turn or gets it next. Requires a ticket.
    [[nodiscard]] Priority get_first_priority() const {
      return *(holders.empty() ? priorities : holders).begin();
    }
  };

  [[nodiscard]] bool is_blocked(const PageQueue& queue, Priority priority, RecordKind kind,
                                bool avoids_rivals) const;
  [[nodiscard]] bool has_later_version(PageRead read) const;
  [[nodiscard]] bool has_page_turn(PageId page, const PageQueue& queue) const;
  // Starts the speculations that ticket needs, and returns whether it can be granted.
  [[nodiscard]] bool prepare_turn(Ticket& ticket);
  void join_queues(const Ticket& ticket, std::span<const PageId> pages);
  void grant(Ticket& ticket);
  void count_small_retry(const Ticket& ticket, int increment);
  [[nodiscard]] std::size_t get_retried_page_index(PageId page) const;
  [[nodiscard]] Priority get_claim_priority(const PageQueue& queue) const;
  [[nodiscard]] ClaimPurpose get_claim_purpose(PageId page, const PageQueue& queue) const;
  void remove(Ticket& ticket);
  // Discards the notices of the page and asks for new ones.
  void replace_claim(PageId page, PageQueue& queue);
  void schedule_visit(PageId page, PageQueue& queue, std::uint64_t tick);
  void schedule_downgrade(PageId page, PageQueue& queue);
  [[nodiscard]] bool admits_validations(PageId page, const PageQueue& queue) const;
  void continue_upgrade(Ticket& ticket);
  void speculate(PageId page);
  void run_queues();
  void send_claims();
  [[nodiscard]] bool awaits_lost_quorum(const Ticket& ticket) const;
  void expire_tickets();
  void maintain_queues();

  Writer& writer_;
  ExpectedVersions expected_versions_{writer_};
  DeferredCall run_queues_;
  BatchedCall send_claims_;
  bool has_ended_contended_turn_ = false;
  std::uint64_t last_claim_id_;
  absl::btree_map<Priority, Ticket*> tickets_;
  // A queue outlives its tickets until its contention ends.
  absl::node_hash_map<PageId, PageQueue> queues_;
  // The visit_tick of each queue.
  absl::btree_set<std::pair<std::uint64_t, PageId>> visits_;
  absl::btree_set<PageId> changed_claims_;
  alignas(64) std::atomic<int> small_retry_count_ = 0;
  std::array<RetriedPage, 2048> retried_pages_;
  alignas(64) std::atomic<std::uint64_t> last_priority_time_ = 0;
};

}  // namespace quorate
