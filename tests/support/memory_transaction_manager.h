#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "txn/transaction_manager.h"

namespace quorate {

// The committed data that several MemoryTransactionManagers share.
struct MemoryVolume;

// Snapshot isolation in memory, for tests of the SQL layer. It detects conflicts by key where the
// real layer does so by page, so code that relies on a conflict must really ask for it. It never
// suspends, except in hooks.
class MemoryTransactionManager final : public TransactionManager {
 public:
  // Creates the first writer of a new volume.
  MemoryTransactionManager();
  // Creates another writer of the volume of peer.
  MemoryTransactionManager(const MemoryTransactionManager& peer, std::uint8_t slot);

  std::unique_ptr<TransactionRunner> create_runner() override;
  [[nodiscard]] bool is_available() const override { return !is_unavailable; }
  [[nodiscard]] WriterTenure get_tenure() const override { return tenure_; }
  [[nodiscard]] bool has_ended(WriterTenure tenure) const override;
  [[nodiscard]] std::vector<HotPage> get_hot_pages(std::size_t /*max_count*/) const override {
    return hot_pages;
  }
  [[nodiscard]] std::chrono::microseconds get_cache_lag() const override { return {}; }
  void set_tree_describer(std::function<std::string(TreeId)> describe) override;

  // Starts the next epoch, as recovery does. Transactions that are open can no longer commit.
  void end_tenure();

  // Returns the number of entries in all trees that have not been dropped.
  [[nodiscard]] std::size_t count_entries() const;

  // Makes transactions fail to start, with kUnavailable.
  bool is_unavailable = false;
  std::vector<HotPage> hot_pages;
  // The number of coming commits with writes that lose a conflict.
  std::uint32_t forced_conflict_count = 0;
  // Makes every one-shot body run twice, the first time without effect.
  bool repeats_one_shot_bodies = false;
  // Called before each commit with writes is validated. It may run other transactions.
  std::function<void()> before_commit;
  // Called by Transaction::check_for_interrupt. It may suspend.
  std::function<void()> on_interrupt_check;

  // The numbers of calls of run_one_shot, of calls of begin, and of keys in committed writes.
  std::uint64_t one_shot_count = 0;
  std::uint64_t interactive_count = 0;
  std::uint64_t written_key_count = 0;

 private:
  friend class MemoryRunner;

  std::shared_ptr<MemoryVolume> volume_;
  WriterTenure tenure_;
  std::function<std::string(TreeId)> describe_tree_;
};

}  // namespace quorate
