#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <atomic>
#include <optional>
#include <vector>

#include "txn/client_fiber.h"

namespace quorate {

// The leaves and rows of contended trees that this writer's open transactions have written. Of two
// that write the same, one must lose, so the second waits briefly instead of doing work that would
// be discarded. No commit waits, and safety depends on none of this. See journal/open-writes.md.
class OpenWrites {
 public:
  struct Target {
    TreeId tree = PageId::kNone;
    // The id of a leaf, or the hash of a key.
    std::uint64_t id = 0;

    auto operator<=>(const Target&) const = default;
  };

  // One client's transaction.
  class Holder {
   public:
    // These do not need the writer's lock on the client's own thread.
    [[nodiscard]] bool is_empty() const { return targets_.empty(); }
    void record_activity() { is_active_.store(true, std::memory_order_relaxed); }

   private:
    friend class OpenWrites;

    // Includes those that it waits for, or has lost to a timeout.
    std::vector<Target> targets_;
    std::optional<Target> awaited_target_;
    std::uint64_t timeout_tick_ = 0;
    WaitList waiters_;
    // Since the last tick.
    std::atomic<bool> is_active_ = false;
    std::uint64_t last_active_tick_ = 0;
  };

  enum class OnRival : std::uint8_t { kWait, kReplace };

  // A tree is contended after about min_conflict_count conflicts in close succession.
  OpenWrites(const NodeContext& context, int min_conflict_count);

  // Records that an interactive transaction has lost on tree.
  void record_conflict(TreeId tree);

  // Returns whether conflicts on tree are frequent enough to track its writes. Thread-safe.
  [[nodiscard]] bool is_contended(TreeId tree) const;

  // Makes later transactions wait for holder before they write target. Gives up without an error
  // after a timeout, or if the wait would be a deadlock.
  Result<void> add_write(Holder& holder, ClientFiber& fiber, Target target, OnRival on_rival);

  void remove_writes(Holder& holder);

  void tick();

 private:
  // The others wait for the first.
  using Queue = absl::InlinedVector<Holder*, 2>;

  static constexpr std::size_t kCreditCount = 509;

  static std::size_t get_credit_index(TreeId tree) {
    return static_cast<std::uint64_t>(tree) % kCreditCount;
  }
  void add_credit(std::size_t credit_index, int amount);
  [[nodiscard]] bool is_waiting_for(const Holder& waiter, const Holder& holder) const;
  void remove_holder(Target target, Holder& holder);
  static void end_wait(Holder& holder);

  const NodeContext& context_;
  int contended_credit_;
  absl::btree_map<Target, Queue> queues_;
  // Conflicts raise the credit of a tree, and its transactions and time lower it.
  std::array<std::atomic<int>, kCreditCount> credits_{};
};

}  // namespace quorate
