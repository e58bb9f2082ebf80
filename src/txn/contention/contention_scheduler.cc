#include "txn/contention/contention_scheduler.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "txn/contention/bulk_turns.h"

namespace quorate {
namespace {

constexpr std::uint64_t kContentionTicks = 5;
// A larger transaction would almost certainly also use a page of the rival that was not announced.
constexpr std::size_t kMaxSpeculatedPageCount = 16;
constexpr std::uint16_t kRenewalTicks = 2;
// Each claim costs a notice from every replica. So a large ticket places and renews only this many
// in a tick, and these updates keep its other claims alive.
constexpr std::size_t kClaimsPerTick = 128;
// An exclusive ticket that has a page for longer lets other writers validate it.
constexpr std::uint64_t kDowngradeTicks = 5;
constexpr std::size_t kUpgradesPerRoundTrip = 512;
constexpr Duration kMinUpgradeTimeout = std::chrono::seconds(1);
// A turn is a chain, which ends at the first member that loses on any page. So a small transaction
// that joins a queue of this length claims all the pages that it writes.
constexpr std::size_t kLongQueueLength = 4;
// Each ticket that executes earlier in a shared turn extends the deadline of the next by this much.
constexpr Duration kTurnDurationPerTicket = std::chrono::microseconds(300);
// The claims of a small retry count as this much older during its turn.
constexpr Priority kHolderSeniority = Duration(std::chrono::minutes(1)).count() * kSlotCount;
// Priorities follow a clock that steps back by more. They would otherwise lose to every other
// writer.
constexpr Duration kMaxPriorityLead = std::chrono::seconds(1);

}  // namespace

bool ContentionScheduler::Ticket::is_exclusive_on(PageId page) const {
  return kind_ == TurnKind::kExclusive || std::ranges::binary_search(reserved_pages_, page);
}

bool ContentionScheduler::Ticket::is_contended() const {
  const auto has_successor = [&](PageId page) {
    const auto& priorities = scheduler_.queues_.at(page).exclusive_priorities;
    return priorities.size() > priorities.count(priority_);
  };
  return is_contended_ || (state_ == State::kGranted && std::ranges::any_of(pages_, has_successor));
}

ContentionScheduler::ContentionScheduler(Writer& writer)
    : writer_(writer),
      run_queues_(writer.get_context().get_loop(), [this] { run_queues(); }),
      send_claims_(writer.get_batch_timer(), [this] { send_claims(); }),
      last_claim_id_(writer.get_context().get_loop().generate_random() >> 32U) {}

Priority ContentionScheduler::make_priority() {
  const auto now = writer_.get_context().get_loop().get_wall_time().time_since_epoch().count();
  std::uint64_t last_time = last_priority_time_;
  while (true) {
    const bool has_stepped_back = std::cmp_greater(last_time, now + kMaxPriorityLead.count());
    const std::uint64_t time = std::max<std::uint64_t>(has_stepped_back ? 0 : last_time + 1, now);
    if (last_priority_time_.compare_exchange_weak(last_time, time)) {
      return time * kSlotCount + writer_.get_slot();
    }
  }
}

std::unique_ptr<ContentionScheduler::Ticket> ContentionScheduler::enqueue(Request request) {
  PROBE("contention.queued");
  std::unique_ptr<Ticket> ticket(new Ticket(*this));
  ticket->priority_ = request.priority;
  ticket->kind_ = request.kind;
  ticket->pages_ = std::move(request.pages);
  ticket->validated_pages_ = std::move(request.validated_pages);
  ticket->reserved_pages_ = std::move(request.reserved_pages);
  // A placement that has survived a later version, such as a split, must not be woken by it again.
  if (request.required_version && !has_later_version(*request.required_version)) {
    ticket->required_version_ = request.required_version;
  }
  ticket->turn_duration_ = request.turn_duration;
  // A large ticket takes half of this time only to place its claims.
  const Duration claim_duration =
      2 * kTickInterval * static_cast<int>(ticket->pages_.size() / kClaimsPerTick);
  ticket->deadline_ = writer_.get_context().get_time() + request.wait_timeout + claim_duration;
  CHECK(tickets_.emplace(request.priority, ticket.get()).second);
  ticket->is_small_retry_ = request.is_small_retry;
  count_small_retry(*ticket, 1);
  join_queues(*ticket, ticket->pages_);
  return ticket;
}

void ContentionScheduler::extend_ticket(Ticket& ticket, std::span<const PageId> pages,
                                        Duration wait_timeout) {
  if (!ticket.has_exclusive_turn()) return;
  PROBE("contention.extended_ticket");
  count_small_retry(ticket, -1);
  ticket.is_small_retry_ = false;
  for (const PageId page : ticket.pages_) {
    PageQueue& queue = queues_.at(page);
    --queue.granted_count;
    queue.holders.erase(ticket.priority_);
  }
  ticket.state_ = Ticket::State::kWaiting;
  ticket.deadline_ = writer_.get_context().get_time() + wait_timeout + ticket.turn_duration_;
  std::ranges::copy(pages, std::back_inserter(ticket.pages_));
  join_queues(ticket, pages);
}

void ContentionScheduler::join_queues(const Ticket& ticket, std::span<const PageId> pages) {
  const std::uint64_t now = writer_.get_context().get_tick_count();
  const std::size_t interval_ticks = (pages.size() + kClaimsPerTick - 1) / kClaimsPerTick;
  const bool is_bulk = std::ranges::any_of(pages, is_turn_page);
  for (std::size_t index = 0; index < pages.size(); ++index) {
    const PageId page = pages[index];
    PageQueue& queue = queues_[page];
    const bool was_unclaimed = queue.priorities.empty();
    queue.is_bulk_leaf = is_bulk && !is_turn_page(page) && (was_unclaimed || queue.is_bulk_leaf);
    // During a turn, the replicas may have passed the page on to an older claim.
    const bool is_first_write =
        !std::ranges::binary_search(ticket.validated_pages_, page) && queue.write_count++ == 0;
    if (queue.priorities.empty() || queue.granted_count > 0 || is_first_write)
      replace_claim(page, queue);
    if (!queue.pin || !queue.pin->has_pages()) {
      queue.pin.emplace(writer_.get_reader().create_pins()).pin_page(page);
    }
    if (queue.priorities.insert(ticket.priority_).first == queue.priorities.begin()) {
      changed_claims_.insert(page);
    }
    if (ticket.is_exclusive_on(page)) queue.exclusive_priorities.insert(ticket.priority_);
    if (was_unclaimed || interval_ticks < queue.visit_interval_ticks) {
      queue.visit_interval_ticks = interval_ticks;
      const std::size_t delay_ticks = index / kClaimsPerTick;
      if (delay_ticks > 0) changed_claims_.erase(page);
      schedule_visit(page, queue, now + (delay_ticks > 0 ? delay_ticks : interval_ticks));
    }
  }
  run_queues_.request();
}

bool ContentionScheduler::restart_turn(Ticket& ticket) {
  if (ticket.state_ == Ticket::State::kGranted) {
    ticket.deadline_ = writer_.get_context().get_time() + ticket.turn_duration_;
  }
  return !ticket.has_expired();
}

bool ContentionScheduler::share_turn(Ticket& ticket, AttemptRef attempt) {
  if (ticket.state_ != Ticket::State::kGranted) return false;
  count_small_retry(ticket, -1);
  ticket.is_small_retry_ = false;
  ticket.kind_ = TurnKind::kShared;
  ticket.reserved_pages_.clear();
  ticket.attempt_ = std::move(attempt);
  for (const PageId page : ticket.pages_) {
    PageQueue& queue = queues_.at(page);
    queue.exclusive_priorities.erase(ticket.priority_);
    queue.holders.erase(ticket.priority_);
    if (queue.downgrade_priority == ticket.priority_) queue.downgrade_priority.reset();
  }
  run_queues_.request();
  return true;
}

void ContentionScheduler::record_lost_vote(PageId page) {
  const std::uint64_t next_tick = writer_.get_context().get_tick_count() + 1;
  PageQueue& queue = queues_[page];
  queue.contention_end_tick = std::max(queue.contention_end_tick, next_tick);
  schedule_visit(page, queue, next_tick);
}

void ContentionScheduler::schedule_visit(PageId page, PageQueue& queue, std::uint64_t tick) {
  if (tick == queue.visit_tick) return;
  visits_.erase({std::exchange(queue.visit_tick, tick), page});
  visits_.emplace(tick, page);
}

void ContentionScheduler::remove(Ticket& ticket) {
  if (ticket.state_ > Ticket::State::kGranted) return;
  const bool was_granted = ticket.state_ == Ticket::State::kGranted;
  ticket.state_ = was_granted ? Ticket::State::kExpired : Ticket::State::kTimedOut;
  tickets_.erase(ticket.priority_);
  count_small_retry(ticket, -1);
  for (const PageId page : ticket.pages_) {
    PageQueue& queue = queues_.at(page);
    const bool was_oldest = *queue.priorities.begin() == ticket.priority_;
    queue.priorities.erase(ticket.priority_);
    queue.exclusive_priorities.erase(ticket.priority_);
    if (queue.downgrade_priority == ticket.priority_) queue.downgrade_priority.reset();
    if (!std::ranges::binary_search(ticket.validated_pages_, page)) --queue.write_count;
    if (was_granted) {
      has_ended_contended_turn_ |= ticket.is_contended_;
      --queue.granted_count;
      queue.holders.erase(ticket.priority_);
    }
    // The turn has ended, and whoever is left needs a new one.
    if (queue.granted_count == 0 && (was_granted || was_oldest)) replace_claim(page, queue);
  }
  run_queues_.request();
}

void ContentionScheduler::replace_claim(PageId page, PageQueue& queue) {
  queue.claim_id = ++last_claim_id_;
  queue.notices = {};
  queue.first_notice_tick.reset();
  changed_claims_.insert(page);
}

std::vector<PageId> ContentionScheduler::find_blocked_pages(const WriteSet& write_set,
                                                            const Ticket* ticket) const {
  // A lost vote costs the holder of a reservation no more than a turn on another page would.
  const bool avoids_rivals = ticket == nullptr || !ticket->is_small_retry_;
  std::vector<PageId> pages;
  for (const PageAccess& access : write_set.pages) {
    const auto queue = queues_.find(access.page);
    if (queue != queues_.end() &&
        is_blocked(queue->second, write_set.priority, access.kind, avoids_rivals)) {
      pages.push_back(access.page);
    }
  }
  if (pages.size() != 1 || write_set.pages.size() > kSmallPageCount ||
      queues_.at(pages.front()).priorities.size() < kLongQueueLength) {
    return pages;
  }
  for (const PageAccess& access : write_set.pages) {
    if (access.kind == RecordKind::kWrite && !access.is_private && access.page != pages.front()) {
      pages.push_back(access.page);
    }
  }
  return pages;
}

bool ContentionScheduler::has_reservation(PageId page) const {
  const auto queue = queues_.find(page);
  return queue != queues_.end() &&
         (!queue->second.exclusive_priorities.empty() ||
          writer_.get_context().get_tick_count() < queue->second.contention_end_tick);
}

bool ContentionScheduler::is_hot_page(PageId page) const {
  const PageVersion version = expected_versions_.get_version(page);
  return has_reservation(page) || (version > 0 && !has_later_version({page, version}));
}

void ContentionScheduler::count_small_retry(const Ticket& ticket, int increment) {
  if (!ticket.is_small_retry_) return;
  small_retry_count_ += increment;
  for (const PageId page : ticket.pages_) {
    if (std::ranges::binary_search(ticket.validated_pages_, page)) continue;
    RetriedPage& entry = retried_pages_.at(get_retried_page_index(page));
    if (entry.retry_count == 0 && increment > 0) entry.page = page;
    if (entry.page != page) continue;
    entry.retry_count += increment;
    if (entry.retry_count == 0) entry.page = PageId::kNone;
  }
}

std::size_t ContentionScheduler::get_retried_page_index(PageId page) const {
  return (hash_page(page) >> 32U) % retried_pages_.size();
}

bool ContentionScheduler::has_small_retry(PageId page) const {
  return retried_pages_.at(get_retried_page_index(page)).page == page;
}

bool ContentionScheduler::has_later_version(PageRead read) const {
  const CommittedPage* const newest = writer_.get_reader().find_version(read.page);
  return newest != nullptr && newest->version > read.version;
}

bool ContentionScheduler::has_held_page(const WriteSet& write_set) const {
  return std::ranges::any_of(write_set.pages, [&](const PageAccess& access) {
    const auto queue = queues_.find(access.page);
    return access.kind != RecordKind::kRead && queue != queues_.end() &&
           queue->second.has_other_holder(write_set.priority);
  });
}

bool ContentionScheduler::is_blocked(const PageQueue& queue, Priority priority, RecordKind kind,
                                     bool avoids_rivals) const {
  // A validation on the holder's writer costs it nothing, and may be its own lock request.
  if (!queue.holders.empty()) return queue.has_other_holder(priority) && kind != RecordKind::kRead;
  if (queue.granted_count > 0) return false;
  // A transaction that passes a waiting shared one costs it nothing, because they form a chain. If
  // it queued instead, the queue of a busy page would never empty.
  const auto& older = queue.exclusive_priorities;
  if (kind != RecordKind::kRead && !older.empty() && *older.begin() < priority) return true;
  return avoids_rivals && writer_.get_context().get_tick_count() < queue.contention_end_tick;
}

void ContentionScheduler::handle(NodeId sender, const TurnNotice& notice) {
  if (notice.claim_id == kNoClaim)
    return expected_versions_.record_version(
        notice.page, notice.version, notice.is_contended ? notice.author : writer_.get_slot());
  const auto entry = queues_.find(notice.page);
  if (entry == queues_.end() || entry->second.claim_id != notice.claim_id) return;
  const NodeContext& context = writer_.get_context();
  const auto replica_index =
      find_replica_index(context.get_placement().get_page_replicas(notice.page), sender);
  if (!replica_index) return;
  PageQueue& queue = entry->second;
  if (notice.is_contended && !queue.is_bulk_leaf) {
    queue.contention_end_tick = context.get_tick_count() + kContentionTicks;
  }
  queue.notices.at(*replica_index) = notice;
  if (!queue.first_notice_tick) queue.first_notice_tick = context.get_tick_count();
  if (!queue.exclusive_priorities.empty() &&
      queue.downgrade_priority != queue.get_first_priority() &&
      queue.exclusive_priorities.contains(queue.get_first_priority())) {
    schedule_downgrade(notice.page, queue);
  }
  run_queues_.request();
}

void ContentionScheduler::schedule_downgrade(PageId page, PageQueue& queue) {
  queue.downgrade_priority = queue.get_first_priority();
  queue.downgrade_tick = writer_.get_context().get_tick_count() + kDowngradeTicks;
  if (queue.is_downgraded) changed_claims_.insert(page);
  schedule_visit(page, queue, std::min(queue.visit_tick, queue.downgrade_tick));
}

bool ContentionScheduler::admits_validations(PageId page, const PageQueue& queue) const {
  const Priority priority = queue.get_first_priority();
  return queue.downgrade_priority == priority && !tickets_.at(priority)->excludes_validations_ &&
         writer_.get_context().get_tick_count() >= queue.downgrade_tick &&
         (!queue.holders.empty() || has_page_turn(page, queue));
}

void ContentionScheduler::exclude_validations(Ticket& ticket) {
  if (!ticket.has_exclusive_turn() || std::exchange(ticket.excludes_validations_, true)) return;
  std::ranges::copy_if(ticket.pages_, std::back_inserter(ticket.downgraded_pages_),
                       [&](PageId page) { return queues_.at(page).is_downgraded; });
  if (!ticket.is_upgrading()) return;
  PROBE("contention.upgraded_ticket");
  ticket.deadline_ =
      std::max(ticket.deadline_, writer_.get_context().get_time() + kMinUpgradeTimeout);
  run_queues_.request();
}

// A replica answers a claim to write only once the validations of other writers have ended.
void ContentionScheduler::continue_upgrade(Ticket& ticket) {
  std::vector<PageId>& pages = ticket.downgraded_pages_;
  for (; ticket.requested_upgrade_count_ > 0; --ticket.requested_upgrade_count_) {
    if (!has_page_turn(pages.back(), queues_.at(pages.back()))) return;
    pages.pop_back();
  }
  ticket.requested_upgrade_count_ = std::min(pages.size(), kUpgradesPerRoundTrip);
  for (const PageId page : std::span(pages).last(ticket.requested_upgrade_count_)) {
    replace_claim(page, queues_.at(page));
  }
  if (pages.empty()) ticket.waiters_.notify_all();
}

void ContentionScheduler::handle_page_changes() {
  expected_versions_.wake_waiters();
  if (!tickets_.empty()) run_queues_.request();
}

// A retry can win only if a quorum would accept it. No single notice tells: a replica that lags
// names too low a version, and one that missed an abort notice names a version that will never
// exist.
bool ContentionScheduler::has_page_turn(PageId page, const PageQueue& queue) const {
  const CommittedPage* const newest = writer_.get_reader().find_version(page);
  if (newest == nullptr) {
    // There is no version to compare, so retries are paced by ticks.
    return queue.first_notice_tick &&
           writer_.get_context().get_tick_count() > *queue.first_notice_tick;
  }
  const PageVersion version =
      writer_.get_pipeline().get_speculations().find_version(page).value_or(newest->version);
  const auto is_satisfied = [&](const std::optional<TurnNotice>& notice) {
    return notice && notice->version <= version;
  };
  return std::cmp_greater_equal(std::ranges::count_if(queue.notices, is_satisfied), kQuorum);
}

bool ContentionScheduler::prepare_turn(Ticket& ticket) {
  const bool may_speculate =
      ticket.kind_ == TurnKind::kShared && ticket.pages_.size() <= kMaxSpeculatedPageCount;
  const UndecidedPages& undecided = writer_.get_pipeline().get_undecided();
  const auto is_ready = [&](PageId page) {
    const PageQueue& queue = queues_.at(page);
    if (!queue.first_notice_tick) return false;
    if (may_speculate && *queue.priorities.begin() == ticket.priority_) speculate(page);
    // Tickets that only validate a page do not exclude each other.
    const bool has_writer = queue.write_count > 0;
    if ((has_writer && !queue.holders.empty()) || !has_page_turn(page, queue)) return false;
    const UndecidedPages::Access* const newest_write = undecided.find_newest_write(page);
    if (ticket.is_exclusive_on(page)) {
      return (!has_writer ||
              (*queue.priorities.begin() == ticket.priority_ && queue.granted_count == 0)) &&
             (newest_write == nullptr || newest_write->attempt->is_awaitable);
    }
    return newest_write == undecided.find_readable_write(page) &&
           (!has_writer || queue.granted_count > 0 || queue.exclusive_priorities.empty() ||
            *queue.exclusive_priorities.begin() > ticket.priority_);
  };
  for (std::size_t count = 0; count < ticket.pages_.size(); ++count) {
    if (!is_ready(ticket.pages_[ticket.blocking_index_])) return false;
    ticket.blocking_index_ = (ticket.blocking_index_ + 1) % ticket.pages_.size();
  }
  return true;
}

void ContentionScheduler::grant(Ticket& ticket) {
  ticket.state_ = Ticket::State::kGranted;
  std::size_t earlier_count = 0;
  for (const PageId page : ticket.pages_) {
    PageQueue& queue = queues_.at(page);
    earlier_count = std::max(earlier_count, queue.granted_count++);
    ticket.is_contended_ |= writer_.get_context().get_tick_count() < queue.contention_end_tick;
    if (!ticket.is_exclusive_on(page)) continue;
    queue.holders.insert(ticket.priority_);
    if (ticket.is_small_retry_) changed_claims_.insert(page);
    // A short turn then needs no upgrade.
    if (ticket.pages_.size() <= kClaimsPerTick) schedule_downgrade(page, queue);
  }
  ticket.deadline_ = writer_.get_context().get_time() + ticket.turn_duration_ +
                     kTurnDurationPerTicket * static_cast<int>(earlier_count);
  ticket.waiters_.notify_all();
}

// A version that a quorum of replicas has voted for will very likely commit.
void ContentionScheduler::speculate(PageId page) {
  const PageQueue& queue = queues_.at(page);
  // The rival of a bulk placement also writes leaves whose redo is not announced.
  if (is_turn_page(page) || queue.is_bulk_leaf) return;
  if (!queue.exclusive_priorities.empty() || has_page_turn(page, queue)) return;
  for (const std::optional<TurnNotice>& notice : queue.notices) {
    const auto agrees = [&](const std::optional<TurnNotice>& other) {
      return other && other->version == notice->version;
    };
    if (notice && notice->redo_base_version &&
        std::cmp_greater_equal(std::ranges::count_if(queue.notices, agrees), kQuorum)) {
      writer_.get_pipeline().get_speculations().start(*notice);
      return;
    }
  }
}

void ContentionScheduler::run_queues() {
  std::vector<Ticket*> finished_tickets;
  for (const auto& [priority, ticket] : tickets_) {
    if (ticket->attempt_ && ticket->attempt_->has_won_votes()) finished_tickets.push_back(ticket);
  }
  for (Ticket* const ticket : finished_tickets) {
    remove(*ticket);
  }
  std::vector<Ticket*> outdated_tickets;
  for (const auto& [priority, ticket] : tickets_) {
    if (ticket->is_upgrading()) continue_upgrade(*ticket);
    if (!ticket->is_waiting()) continue;
    if (ticket->required_version_ && has_later_version(*ticket->required_version_)) {
      outdated_tickets.push_back(ticket);
    } else if (prepare_turn(*ticket)) {
      grant(*ticket);
    }
  }
  for (Ticket* const ticket : outdated_tickets) {
    PROBE("contention.ticket_outdated");
    remove(*ticket);
    ticket->state_ = Ticket::State::kOutdated;
    ticket->waiters_.notify_all();
  }
  if (!changed_claims_.empty()) {
    send_claims_.request(std::exchange(has_ended_contended_turn_, false));
  }
}

// An older claim would start a second turn on the page, and one of the two would be lost.
Priority ContentionScheduler::get_claim_priority(const PageQueue& queue) const {
  const Priority oldest = *queue.priorities.begin();
  if (queue.holders.empty() || !tickets_.at(*queue.holders.begin())->is_small_retry_) return oldest;
  return std::min(oldest, *queue.holders.begin() - kHolderSeniority);
}

ClaimPurpose ContentionScheduler::get_claim_purpose(PageId page, const PageQueue& queue) const {
  const Ticket& ticket = *tickets_.at(queue.get_first_priority());
  if (ticket.is_small_retry_ && !std::ranges::binary_search(ticket.validated_pages_, page)) {
    return ClaimPurpose::kReservation;
  }
  return ticket.required_version_ && ticket.required_version_->page == page
             ? ClaimPurpose::kInteractiveCommit
             : ClaimPurpose::kOther;
}

void ContentionScheduler::send_claims() {
  if (changed_claims_.empty()) return;
  // The records of a turn must reach the replicas before the release of its claim.
  writer_.get_pipeline().flush_votes();
  NodeContext& context = writer_.get_context();
  for (const std::vector<NodeId>& nodes : context.get_placement().get_node_classes()) {
    ClaimUpdate update{.slot = writer_.get_slot()};
    for (const PageId page : changed_claims_) {
      if (!context.get_placement().stores_page(nodes.front(), page)) continue;
      const auto entry = queues_.find(page);
      if (entry == queues_.end() || entry->second.priorities.empty()) {
        update.releases.push_back(page);
        continue;
      }
      PageQueue& queue = entry->second;
      queue.is_downgraded = admits_validations(page, queue);
      update.claims.push_back(
          {page, queue.claim_id, get_claim_priority(queue),
           queue.write_count > 0 && !queue.is_downgraded ? RecordKind::kWrite : RecordKind::kRead,
           std::max(queue.visit_interval_ticks, kRenewalTicks), get_claim_purpose(page, queue)});
    }
    // A large ticket may also have claims at nodes that store none of this tick's pages.
    if (!update.releases.empty() || !update.claims.empty() ||
        changed_claims_.size() >= kClaimsPerTick)
      context.send(nodes, std::move(update));
  }
  changed_claims_.clear();
}

void ContentionScheduler::tick() {
  expected_versions_.wake_waiters();
  expire_tickets();
  maintain_queues();
  if (!changed_claims_.empty() || !tickets_.empty()) run_queues_.request();
}

bool ContentionScheduler::awaits_lost_quorum(const Ticket& ticket) const {
  const WriterHealth& health = writer_.get_health();
  if (health.has_all_quorums() || (!ticket.is_waiting() && !ticket.is_upgrading())) return false;
  const auto awaits_stalled_log = [&](const std::optional<TurnNotice>& notice) {
    return notice && notice->attempt && !health.has_log_quorum(notice->author);
  };
  return std::ranges::any_of(ticket.pages_, [&](PageId page) {
    return !health.can_commit_to(get_segment(page)) ||
           std::ranges::any_of(queues_.at(page).notices, awaits_stalled_log);
  });
}

void ContentionScheduler::expire_tickets() {
  const MonotonicTime now = writer_.get_context().get_time();
  const bool is_available = writer_.is_available();
  std::vector<Ticket*> expired;
  for (const auto& [priority, ticket] : tickets_) {
    if (ticket->is_placing_ && ticket->has_exclusive_turn()) {
      ticket->deadline_ = std::max(ticket->deadline_, now + 2 * kTickInterval);
    }
    if (now >= ticket->deadline_ || !is_available || awaits_lost_quorum(*ticket)) {
      expired.push_back(ticket);
    }
  }
  for (Ticket* const ticket : expired) {
    PROBE("contention.ticket_expired");
    remove(*ticket);
    ticket->waiters_.notify_all();
  }
}

void ContentionScheduler::maintain_queues() {
  const std::uint64_t now = writer_.get_context().get_tick_count();
  while (!visits_.empty() && visits_.begin()->first <= now) {
    const PageId page = visits_.begin()->second;
    PageQueue& queue = queues_.at(page);
    if (queue.priorities.empty() && now >= queue.contention_end_tick) {
      queues_.erase(page);
      visits_.erase(visits_.begin());
      continue;
    }
    if (!queue.priorities.empty() && (queue.visit_interval_ticks > 1 || now % kRenewalTicks == 0)) {
      changed_claims_.insert(page);
    }
    if (!has_page_turn(page, queue)) {
      for (const std::optional<TurnNotice>& notice : queue.notices) {
        if (notice) writer_.get_applier().get_fetcher().poll(notice->author);
      }
    }
    schedule_visit(page, queue, now + queue.visit_interval_ticks);
  }
}

}  // namespace quorate
