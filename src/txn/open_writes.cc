#include "txn/open_writes.h"

#include <algorithm>

#include "base/probe.h"

namespace quorate {
namespace {

// Each transaction costs 1, so a tree stays contended while one in this many has a conflict.
constexpr int kCreditPerConflict = 64;
constexpr int kCostPerTick = 2;
// Waits do not help behind idle clients, so this many expiries in a row use up any credit.
constexpr int kMaxExpiryCount = 4;

constexpr std::uint64_t kMaxIdleTicks = 5;
constexpr std::uint64_t kWaitTicks = 50;
constexpr std::size_t kMaxTargetsPerHolder = 256;

}  // namespace

OpenWrites::OpenWrites(const NodeContext& context, int min_conflict_count)
    : context_(context), contended_credit_(min_conflict_count * kCreditPerConflict) {}

void OpenWrites::add_credit(std::size_t credit_index, int amount) {
  std::atomic<int>& credit = credits_.at(credit_index);
  credit.store(std::clamp(credit + amount, 0, kMaxExpiryCount * contended_credit_),
               std::memory_order_relaxed);
}

void OpenWrites::record_conflict(TreeId tree) {
  add_credit(get_credit_index(tree), kCreditPerConflict);
}

bool OpenWrites::is_contended(TreeId tree) const {
  return credits_.at(get_credit_index(tree)) >= contended_credit_;
}

Result<void> OpenWrites::add_write(Holder& holder, ClientFiber& fiber, Target target,
                                   OnRival on_rival) {
  std::vector<Target>& targets = holder.targets_;
  if (targets.size() == kMaxTargetsPerHolder || std::ranges::count(targets, target) > 0) return {};
  if (std::ranges::count(targets, target.tree, &Target::tree) == 0) {
    add_credit(get_credit_index(target.tree), -1);
  }
  targets.push_back(target);
  holder.record_activity();
  Queue& queue = queues_[target];
  if (queue.empty() || on_rival == OnRival::kReplace) {
    (queue.empty() ? queue.emplace_back() : queue.front()) = &holder;
    return {};
  }
  if (is_waiting_for(*queue.front(), holder)) {
    PROBE("open_writes.avoided_deadlock");
    return {};
  }
  PROBE("open_writes.waited");
  record_conflict(target.tree);
  queue.push_back(&holder);
  holder.awaited_target_ = target;
  holder.timeout_tick_ = context_.get_tick_count() + kWaitTicks;
  Result<void> result =
      fiber.wait_interruptibly(holder.waiters_, [&] { return !holder.awaited_target_; });
  if (holder.awaited_target_) remove_holder(target, holder);
  return result;
}

bool OpenWrites::is_waiting_for(const Holder& waiter, const Holder& holder) const {
  const Holder* last = &waiter;
  while (last->awaited_target_) {
    last = queues_.at(*last->awaited_target_).front();
  }
  return last == &holder;
}

void OpenWrites::remove_writes(Holder& holder) {
  for (const Target target : holder.targets_) {
    remove_holder(target, holder);
  }
  holder.targets_.clear();
}

void OpenWrites::remove_holder(Target target, Holder& holder) {
  const auto entry = queues_.find(target);
  if (entry == queues_.end()) return;
  Queue& queue = entry->second;
  const auto* const position = std::ranges::find(queue, &holder);
  if (position == queue.end()) return;
  const bool was_first = position == queue.begin();
  queue.erase(position);
  if (!was_first) {
    end_wait(holder);
  } else if (queue.empty()) {
    queues_.erase(entry);
  } else {
    end_wait(*queue.front());
  }
}

void OpenWrites::end_wait(Holder& holder) {
  holder.awaited_target_.reset();
  holder.record_activity();
  holder.waiters_.notify_all();
}

void OpenWrites::tick() {
  for (std::size_t credit_index = 0; credit_index < kCreditCount; ++credit_index) {
    if (credits_.at(credit_index) > 0) add_credit(credit_index, -kCostPerTick);
  }
  const std::uint64_t now = context_.get_tick_count();
  std::vector<std::pair<Target, Holder*>> expired;
  for (const auto& [target, queue] : queues_) {
    for (Holder* const waiter : std::span(queue).subspan(1)) {
      if (now >= waiter->timeout_tick_) expired.emplace_back(target, waiter);
    }
    Holder& first = *queue.front();
    if (first.is_active_.exchange(false) || first.awaited_target_) first.last_active_tick_ = now;
    if (now + 1 < first.last_active_tick_ + kMaxIdleTicks) continue;
    expired.emplace_back(target, &first);
    if (queue.size() == 1) continue;
    PROBE("open_writes.expired");
    add_credit(get_credit_index(target.tree), -contended_credit_);
  }
  for (const auto& [target, holder] : expired) {
    remove_holder(target, *holder);
  }
}

}  // namespace quorate
